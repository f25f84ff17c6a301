#pragma once

#include <algorithm>
#include <map>

#include "base/mutex.h"

namespace tine::engine {

class Attempt;

// Which of a run's attempts on this node have logged values to commit, and whether an abort is waiting for that.
// Thread-safe.
class LastCommits {
 public:
  // Returns whether it is to commit them now.
  bool NoteUncommitted(const Attempt* attempt) {
    const MutexLock lock(mutex_);
    return is_asked_[attempt];
  }
  void Forget(const Attempt* attempt) {
    const MutexLock lock(mutex_);
    is_asked_.erase(attempt);
  }

  void Ask() {
    const MutexLock lock(mutex_);
    for (auto& [attempt, is_asked] : is_asked_) is_asked = true;
  }
  bool are_owed() const {
    const MutexLock lock(mutex_);
    return std::ranges::any_of(is_asked_, [](const auto& attempt) { return attempt.second; });
  }

 private:
  mutable Mutex mutex_;
  std::map<const Attempt*, bool> is_asked_ GUARDED_BY(mutex_);
};

}  // namespace tine::engine
