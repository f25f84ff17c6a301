#pragma once

#include <sys/time.h>

#include <chrono>
#include <ctime>
#include <optional>

namespace tine::guest {

// The logged time since 1970, plus all the sleeps that were skipped. It never goes back.
std::chrono::nanoseconds Now();
// The same, but it may be a few milliseconds behind if it is called very often. It is what the program reads.
std::chrono::nanoseconds RecentTime();
// As a child starts.
void ForgetClockLease();

// Looks at the logged processor time. It counts from the task's first look, on top of what its parent had last seen.
void ReadProcessorClock();

// These do not look at a clock again.
std::chrono::nanoseconds LastLoggedTime();
std::chrono::nanoseconds LastReading(bool is_processors);
inline bool IsProcessorClock(clockid_t clock) {
  return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
}

// Returns at once, with the clock moved on.
void Sleep(std::chrono::nanoseconds length);

// Nothing if a system call would refuse it.
std::optional<std::chrono::nanoseconds> LengthOf(const timespec& time);
timespec TimespecOf(std::chrono::nanoseconds time);
inline timespec TimespecOf(const timeval& time) { return {time.tv_sec, time.tv_usec * 1000}; }
timeval TimevalOf(std::chrono::nanoseconds time);

}  // namespace tine::guest
