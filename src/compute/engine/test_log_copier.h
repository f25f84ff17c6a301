#pragma once

#include "base/mutex.h"
#include "compute/engine/engine.h"
#include "runs/run/test_logs.h"

namespace tine {

// While a list's run is going on: copies the text of a test that somebody asks for to where they can read it, once.
// Thread-safe.
class TestLogCopier {
 public:
  TestLogCopier(LedRun& run, BlobSink& sink) : run_(run), sink_(sink) {}

  // Nothing, if test 0.`number` has not ended. kUnavailable is worth another try, as when another call is copying it.
  // All copies together take no more than a quarter of `free_bytes`, since reading a run must not fill its disk.
  Result<std::optional<TestLogs>> Copy(std::uint32_t number, std::uint64_t free_bytes, const std::stop_token& stop);

 private:
  Result<> Begin(std::uint32_t number, std::uint64_t bytes, std::uint64_t free_bytes);

  LedRun& run_;
  BlobSink& sink_;

  Mutex mutex_;  // Never held for I/O.
  std::map<std::uint32_t, TestLogs> copied_ GUARDED_BY(mutex_);
  std::set<std::uint32_t> copying_ GUARDED_BY(mutex_);
  std::uint64_t bytes_ GUARDED_BY(mutex_) = 0;  // Of both.
};

}  // namespace tine
