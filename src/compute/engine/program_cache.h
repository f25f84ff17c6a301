#pragma once

#include <condition_variable>
#include <list>
#include <map>

#include "base/mutex.h"
#include "data/store/file.h"
#include "execute/program/program.h"

namespace tine::engine {

// The programs that are loaded on a node. Each is read and scanned once for all the runs that use it at one time, and a
// few are kept for later runs. Thread-safe.
class ProgramCache {
 public:
  // If another thread is loading it, this waits, unless that one's source has stalled. Of the programs that no run is
  // using, it then keeps the latest `most_kept`.
  Result<std::shared_ptr<const Program>> Get(const FileRef& file, BlobSource& source, std::size_t most_kept,
                                             const std::stop_token& stop);
  // Frees those that no run is using.
  void ForgetUnused();

 private:
  using Clock = std::chrono::steady_clock;
  struct Known {
    std::weak_ptr<const Program> program;
    // While it is being loaded: when its loader will count as stalled.
    std::weak_ptr<std::atomic<Clock::time_point>> loading;
  };
  class WatchedSource;

  Mutex mutex_;
  std::condition_variable_any load_ended_;
  std::map<FileRef, Known> known_ GUARDED_BY(mutex_);
  std::list<std::shared_ptr<const Program>> kept_ GUARDED_BY(mutex_);  // The most recently used first.
};

}  // namespace tine::engine
