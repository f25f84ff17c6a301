#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <thread>

#include "base/mutex.h"

namespace tine {

// Calls `ring`, on a thread of its own, once a time is up; and then less and less often, until it is cancelled.
class InsistentTimer {
 public:
  // About the least that it can time.
  static constexpr std::chrono::microseconds kShortest{20};

  explicit InsistentTimer(std::function<void()> ring) : ring_(std::move(ring)) {}

  void Set(std::chrono::nanoseconds time);
  void Cancel();
  bool is_ringing() const { return is_ringing_; }

 private:
  using Clock = std::chrono::steady_clock;

  void Work(const std::stop_token& stop);

  const std::function<void()> ring_;
  std::atomic<bool> is_ringing_ = false;
  Mutex mutex_;
  std::condition_variable_any changed_;
  Clock::time_point due_ GUARDED_BY(mutex_) = Clock::time_point::max();
  Clock::time_point asleep_until_ GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace tine
