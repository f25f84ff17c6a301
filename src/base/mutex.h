// A mutex whose use the compiler checks. The standard library's types carry no annotations, so these wrap them.
//
//   Mutex mutex_;
//   std::deque<Item> items_ GUARDED_BY(mutex_);
//   void TakeOne() REQUIRES(mutex_);
#pragma once

#include <mutex>

#pragma clang diagnostic error "-Wthread-safety"

#define GUARDED_BY(mutex) __attribute__((guarded_by(mutex)))
#define REQUIRES(...) __attribute__((requires_capability(__VA_ARGS__)))
#define EXCLUDES(...) __attribute__((locks_excluded(__VA_ARGS__)))

namespace tine {

// To wait, hold a MutexLock and give the Mutex itself to a std::condition_variable_any. A predicate that reads guarded
// fields is written `[&]() REQUIRES(mutex_) { ... }`.
class __attribute__((capability("mutex"))) Mutex {
 public:
  void lock() __attribute__((acquire_capability())) { mutex_.lock(); }
  void unlock() __attribute__((release_capability())) { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

class __attribute__((scoped_lockable)) MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) __attribute__((acquire_capability(mutex))) : mutex_(mutex) { mutex_.lock(); }
  ~MutexLock() __attribute__((release_capability())) { mutex_.unlock(); }
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;

 private:
  Mutex& mutex_;
};

}  // namespace tine
