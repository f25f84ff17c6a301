#pragma once

#include <atomic>
#include <cerrno>
#include <chrono>
#include <optional>
#include <set>
#include <string>

#include "base/error.h"
#include "base/mutex.h"

namespace tine {

// Whether this errno says that the disk has failed, rather than that it is full, or the process short of something.
inline bool IsDiskFault(int number) {
  return number != ENOSPC && number != EDQUOT && number != EFBIG && number != EMFILE && number != ENFILE &&
         number != ENOMEM && number != ENOBUFS && number != EINTR && number != EAGAIN;
}

// The first sign that an open vault's files cannot be trusted. It is never lowered: after a failed sync, the next one
// may succeed without having written anything. Thread-safe, and never waits for the disk.
class DiskAlarm {
 public:
  // Damage that has been corrected in memory is worth an alarm only if somebody will rebuild the vault.
  explicit DiskAlarm(bool is_watched = false) : is_watched_(is_watched) {}
  bool is_watched() const { return is_watched_; }

  // Returns what Check now does.
  std::unexpected<Error> Raise(std::string why) {
    const MutexLock lock(mutex_);
    if (!why_) why_ = std::move(why);
    raised_ = true;
    return Fail(ErrorKind::kUnavailable, "{}", *why_);
  }

  // kUnavailable once it has been raised.
  Result<> Check() const {
    if (!raised_) return {};
    const MutexLock lock(mutex_);
    return Fail(ErrorKind::kUnavailable, "{}", *why_);
  }

  // Returns what `read` does, and keeps its errno. A read of one bad place may hang while the rest of the disk works.
  auto Timed(const auto& read) {
    const auto began = BeginRead();
    auto result = read();
    const int number = errno;
    EndRead(began);
    errno = number;
    return result;
  }
  // For how long the oldest of those has been going on.
  std::chrono::nanoseconds LongestRead() const {
    const MutexLock lock(mutex_);
    return reads_.empty() ? std::chrono::nanoseconds() : std::chrono::steady_clock::now() - *reads_.begin();
  }

 private:
  using Reads = std::multiset<std::chrono::steady_clock::time_point>;

  Reads::iterator BeginRead() {
    const MutexLock lock(mutex_);
    return reads_.insert(std::chrono::steady_clock::now());
  }
  void EndRead(Reads::iterator began) {
    const MutexLock lock(mutex_);
    reads_.erase(began);
  }

  const bool is_watched_;
  std::atomic<bool> raised_ = false;
  mutable Mutex mutex_;
  std::optional<std::string> why_ GUARDED_BY(mutex_);
  Reads reads_ GUARDED_BY(mutex_);
};

}  // namespace tine
