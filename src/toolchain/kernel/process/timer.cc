#include "toolchain/kernel/process/timer.h"

#include <algorithm>
#include <vector>

namespace tine::kernel {
namespace {

constinit std::vector<Timer*> set_timers;

}  // namespace

Timer::Setting Timer::Get() const {
  return {expiry_ == kNever ? 0 : expiry_ > clock_ ? expiry_ - clock_ : 1, interval_};
}

Timer::Setting Timer::Set(Setting setting) {
  const Setting old = Get();
  if (expiry_ != kNever) std::erase(set_timers, this);
  expiry_ = setting.left == 0 ? kNever : Later(clock_, setting.left);
  interval_ = setting.interval;
  if (expiry_ != kNever) set_timers.push_back(this);
  return old;
}

bool Timer::AnyIsSet() { return !set_timers.empty(); }

Nanoseconds Timer::NextExpiry() {
  Nanoseconds next = kNever;
  for (const Timer* timer : set_timers) {
    if (timer->GoesBy(test_clock.now)) next = std::min(next, timer->expiry_);
  }
  return next;
}

void Timer::FireThoseDue() {
  for (Timer* timer : set_timers) {
    if (timer->clock_ < timer->expiry_) continue;
    const std::uint64_t count = timer->interval_ == 0 ? 1 : (timer->clock_ - timer->expiry_) / timer->interval_ + 1;
    timer->expiry_ = timer->interval_ == 0 ? kNever : Later(timer->expiry_, count * timer->interval_);
    timer->on_expiry_(count);
  }
  std::erase_if(set_timers, [](const Timer* timer) { return timer->expiry_ == kNever; });
}

}  // namespace tine::kernel
