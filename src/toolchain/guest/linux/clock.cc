#include "toolchain/guest/linux/clock.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>

#include <algorithm>
#include <cerrno>

#include "toolchain/guest/linux/system_call.h"

namespace tine::guest {
namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;

constinit nanoseconds first_logged{};
constinit nanoseconds last_logged{};
constinit nanoseconds slept{};

nanoseconds LoggedTime() {
  last_logged = std::max(last_logged, nanoseconds(CallNode(Call::kNow)));
  if (first_logged == 0ns) first_logged = last_logged;
  return last_logged;
}

// Real processor time is not logged, so this is the time since the first look at any clock.
nanoseconds ProcessorTime() {
  const nanoseconds now = LoggedTime();
  return now - first_logged;
}

timeval TimevalOf(nanoseconds time) { return {time / 1s, time % 1s / 1us}; }

long ClockGetTime(clockid_t clock, timespec* result) {
  if (clock > CLOCK_TAI) return -EINVAL;
  const bool processor = clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
  const nanoseconds time = processor ? ProcessorTime() : Now();
  return Fill(result, {time / 1s, time % 1s / 1ns});
}

long ClockGetResolution(clockid_t, timespec* result) { return Fill(result, {0, 1}); }

long GetTimeOfDay(timeval* result, struct timezone* zone) {
  Fill(zone, {});
  return Fill(result, TimevalOf(Now()));
}

long Time(time_t* result) {
  const time_t seconds = Now() / 1s;
  Fill(result, seconds);
  return seconds;
}

long Times(tms* result) {
  const clock_t hundredths = ProcessorTime() / 10ms;
  Fill(result, {.tms_utime = hundredths});
  return hundredths;
}

long GetUsage(int, rusage* result) { return Fill(result, {.ru_utime = TimevalOf(ProcessorTime())}); }

long ClockSleep(clockid_t, int flags, const timespec* time) {
  if (time->tv_sec < 0 || time->tv_nsec < 0 || nanoseconds(time->tv_nsec) >= 1s) return -EINVAL;
  Sleep(*time, (flags & TIMER_ABSTIME) != 0);
  return 0;
}

long NanoSleep(const timespec* time) { return ClockSleep(CLOCK_MONOTONIC, 0, time); }

}  // namespace

nanoseconds Now() { return LoggedTime() + slept; }

void Sleep(const timespec& time, bool absolute) {
  // These keep the clock within 64 bits of nanoseconds.
  constexpr std::chrono::seconds kLongest = std::chrono::years(140);
  const nanoseconds length = std::min(std::chrono::seconds(time.tv_sec), kLongest) + nanoseconds(time.tv_nsec);
  slept = std::clamp<nanoseconds>(absolute ? length - LoggedTime() : slept + length, slept, kLongest);
}

Answer AnswerClockCall(const SystemCall& call) {
  switch (call.number) {
    case SYS_clock_gettime:
      return call(ClockGetTime);
    case SYS_clock_getres:
      return call(ClockGetResolution);
    case SYS_gettimeofday:
      return call(GetTimeOfDay);
    case SYS_time:
      return call(Time);
    case SYS_times:
      return call(Times);
    case SYS_getrusage:
      return call(GetUsage);
    case SYS_clock_nanosleep:
      return call(ClockSleep);
    case SYS_nanosleep:
      return call(NanoSleep);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
