#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "net/deadline.h"

namespace tine::etcd {

// While etcd is slow, a node lets only a few of its users' calls at it at once, in the order of their coming. The rest
// wait here, where waiting costs etcd nothing and no timeout runs. Thread-safe.
class Turnstile {
 public:
  static constexpr std::uint64_t kMostWhileSlow = 2;

  // Blocks until it is this thread's turn.
  class Turn {
   public:
    explicit Turn(Turnstile& turnstile) : turnstile_(turnstile) {
      std::unique_lock lock(turnstile_.mutex_);
      const std::uint64_t ticket = turnstile_.come_++;
      turnstile_.moved_.wait(
          lock, [&] { return ticket < turnstile_.gone_ + kMostWhileSlow || Passed(turnstile_.slow_until_); });
    }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      const std::lock_guard lock(turnstile_.mutex_);
      ++turnstile_.gone_;
      turnstile_.moved_.notify_all();
    }

   private:
    Turnstile& turnstile_;
  };

  // For each answer.
  void NoteAnswer(Deadline::duration took) {
    constexpr std::chrono::milliseconds kSlow{400};
    constexpr std::chrono::seconds kMemory{10};
    const std::lock_guard lock(mutex_);
    if (took > kSlow) slow_until_ = After(kMemory);
  }

 private:
  std::mutex mutex_;
  std::condition_variable moved_;
  std::uint64_t come_ = 0;
  std::uint64_t gone_ = 0;
  Deadline slow_until_;
};

}  // namespace tine::etcd
