#include "tools/debug/insistent_timer.h"

#include <sys/prctl.h>

#include "base/threads.h"

namespace tine {

void InsistentTimer::Set(std::chrono::nanoseconds time) {
  if (!thread_.joinable()) thread_ = StartThread([this](const std::stop_token& stop) { Work(stop); });
  const MutexLock lock(mutex_);
  due_ = Clock::now() + time;
  if (due_ < asleep_until_) changed_.notify_all();
}

void InsistentTimer::Cancel() {
  const MutexLock lock(mutex_);
  due_ = Clock::time_point::max();
  is_ringing_ = false;
}

void InsistentTimer::Work(const std::stop_token& stop) {
  prctl(PR_SET_TIMERSLACK, 1UL);
  const MutexLock lock(mutex_);
  while (!stop.stop_requested()) {
    const Clock::time_point now = Clock::now();
    const Clock::time_point due = due_;
    is_ringing_ = now >= due;
    if (is_ringing_) ring_();
    asleep_until_ = is_ringing_ ? now + kShortest + (now - due) / 8 : std::min(due, now + std::chrono::hours(1));
    changed_.wait_until(mutex_, stop, Clock::time_point(asleep_until_), [&]() REQUIRES(mutex_) { return due_ != due; });
  }
}

}  // namespace tine
