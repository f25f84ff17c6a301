// The clocks that a command can name.
#pragma once

#include "toolchain/kernel/process/timer.h"

namespace tine::kernel {

// EINVAL if there is no such clock.
Result<Nanoseconds> ReadClock(int clock);
// Zero if it has passed.
Result<Nanoseconds> TimeUntil(int clock, Nanoseconds time);

// `wanted` has the time at which to expire if `is_absolute`, and otherwise the time until then.
Result<Timer::Setting> ToSetting(const itimerspec& wanted, int clock, bool is_absolute);
constexpr itimerspec ToItimerspec(Timer::Setting setting) {
  return {ToTimespec(setting.interval), ToTimespec(setting.left)};
}

}  // namespace tine::kernel
