#pragma once

#include <chrono>
#include <condition_variable>
#include <map>
#include <stop_token>

#include "base/worker_pool.h"
#include "runs/vault/vault.h"

namespace tine {

// Proves that files are whole by reading them back from the disk. Hundreds of runs may share 200 GB, so one reading
// serves all who asked before it began, and can be made while their jobs run. Thread-safe.
//
// An earlier reading is relied on only while Vault::IsUntouched says so. All that it can have missed is rot below the
// file system, and Freshness bounds how old that can be.
class Proofs {
 public:
  using Time = std::chrono::steady_clock::time_point;
  struct Freshness {
    Time begun_since = Time::min();
    // The reading ended no longer ago than this takes for the file: a second for each 32 MiB.
    bool is_recent = true;
  };
  // Smaller files are read every time.
  static constexpr std::uint64_t kLeastRememberedBytes = 1 << 20;

  explicit Proofs(Vault& vault) : vault_(vault) {}
  ~Proofs() { Cancel(); }

  // False if it is not whole. It may wait for one reading to end, and then for another.
  Result<bool> Prove(const FileRef& file, const Freshness& freshness);
  // Starts what Prove would, in the background.
  void Prepare(const FileRef& file, const Freshness& freshness);
  // Readings fail, now and from now on.
  void Cancel() { stop_.request_stop(); }

  std::uint64_t bytes_read() const { return bytes_read_; }

 private:
  struct Known {
    std::shared_ptr<const Vault::Reading> reading;  // The last, if it found the file whole.
    Time began;
    Time ended;
    bool is_being_read = false;
  };
  using Key = std::pair<Hash, std::uint64_t>;

  // A reading that is fresh enough, and is not `outdated`. If null, it is the caller's turn to read.
  std::shared_ptr<const Vault::Reading> AwaitReadingOrTurn(const FileRef& file, Time begun_since, Time ended_since,
                                                           const Vault::Reading* outdated);
  Result<std::shared_ptr<const Vault::Reading>> Read(const FileRef& file);

  Vault& vault_;
  std::stop_source stop_;
  std::atomic<std::uint64_t> bytes_read_ = 0;

  Mutex mutex_;
  std::condition_variable_any reading_ended_;
  std::map<Key, Known> known_ GUARDED_BY(mutex_);

  WorkerPool background_{/*max_threads=*/4, /*max_queued=*/4096};
};

}  // namespace tine
