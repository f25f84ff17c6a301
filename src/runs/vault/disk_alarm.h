#pragma once

#include <atomic>
#include <cerrno>
#include <optional>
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

  // Some of the index could not be read, which says nothing about its bytes.
  void NoteFailedRead() { has_failed_read_ = true; }
  bool has_failed_read() const { return has_failed_read_; }

 private:
  const bool is_watched_;
  std::atomic<bool> raised_ = false;
  std::atomic<bool> has_failed_read_ = false;
  mutable Mutex mutex_;
  std::optional<std::string> why_ GUARDED_BY(mutex_);
};

}  // namespace tine
