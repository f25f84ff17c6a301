// Time is invented. Work moves it, and it jumps when every thread waits.
#pragma once

#include <cstdint>
#include <ctime>
#include "toolchain/kernel/core/result.h"

namespace tine::kernel {

using Nanoseconds = std::uint64_t;
inline constexpr Nanoseconds kSecond = 1'000'000'000;
inline constexpr Nanoseconds kNever = ~Nanoseconds{0};

struct Clock {
  Nanoseconds now = 0;    // Deadlines go by it.
  Nanoseconds boot = 0;   // The zero of the monotonic clocks.
  Nanoseconds steps = 0;  // How far the calendar is ahead of `now`. See CacheSigns.
  bool has_told_calendar = false;
};
inline constinit Clock test_clock;
inline Nanoseconds Now() { return test_clock.now; }
// The calendar: the time since 1970.
inline Nanoseconds Today() { return test_clock.now + test_clock.steps; }

// What is past the year 2262 never comes.
constexpr Nanoseconds Later(Nanoseconds time, Nanoseconds by) {
  return (time | by | (time + by)) >> 63 != 0 ? kNever : time + by;
}

inline Result<Nanoseconds> ToNanoseconds(const timespec& time) {
  if (time.tv_sec < 0 || static_cast<Nanoseconds>(time.tv_nsec) >= kSecond) return Error(EINVAL);
  return static_cast<Nanoseconds>(time.tv_sec) >= kNever / 2 / kSecond ? kNever : time.tv_sec * kSecond + time.tv_nsec;
}
inline Result<Nanoseconds> ToNanoseconds(const timeval& time) {
  if (time.tv_usec < 0 || time.tv_usec >= 1'000'000) return Error(EINVAL);
  return ToNanoseconds(timespec{time.tv_sec, time.tv_usec * 1000});
}
constexpr timespec ToTimespec(Nanoseconds time) {
  return {static_cast<long>(time / kSecond), static_cast<long>(time % kSecond)};
}
constexpr timeval ToTimeval(Nanoseconds time) {
  return {static_cast<long>(time / kSecond), static_cast<long>(time % kSecond / 1000)};
}

}  // namespace tine::kernel
