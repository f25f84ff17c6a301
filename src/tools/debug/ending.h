#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>

#include "base/mutex.h"

namespace tine {

// Lets another thread end the execution that gdb sees. A join cannot be left half done, so to interrupt one is to end
// that execution, and bring another to just before it.
class Ending {
 public:
  std::stop_token Begin() {
    const MutexLock lock(mutex_);
    if (!is_for_good_) stop_ = {};
    join_ = interrupted_join_ = std::nullopt;
    return stop_.get_token();
  }
  void SetJoin(std::optional<std::uint64_t> number) {
    const MutexLock lock(mutex_);
    join_ = number;
  }
  std::optional<std::uint64_t> interrupted_join() {
    const MutexLock lock(mutex_);
    return interrupted_join_;
  }

  void EndAll() {
    const MutexLock lock(mutex_);
    is_for_good_ = true;
    stop_.request_stop();
  }
  void EndThis() {
    const MutexLock lock(mutex_);
    stop_.request_stop();
  }
  void EndIfInJoin() {
    const MutexLock lock(mutex_);
    if (join_ && stop_.request_stop()) interrupted_join_ = join_;
  }

 private:
  Mutex mutex_;
  std::stop_source stop_ GUARDED_BY(mutex_);
  bool is_for_good_ GUARDED_BY(mutex_) = false;
  std::optional<std::uint64_t> join_ GUARDED_BY(mutex_);
  std::optional<std::uint64_t> interrupted_join_ GUARDED_BY(mutex_);
};

}  // namespace tine
