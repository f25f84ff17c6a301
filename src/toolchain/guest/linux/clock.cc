#include "toolchain/guest/linux/clock.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>

#include <algorithm>
#include <cerrno>

#include "abi/clock_lease.h"
#include "toolchain/guest/linux/system_call.h"

namespace tine::guest {
namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;

// This keeps the clock within 64 bits of nanoseconds.
constexpr std::chrono::seconds kLongest = std::chrono::years(100);

// A lease is in a block of its own, which costs about as much as this many calls.
constexpr int kReadingsBeforeLeasing = 6;

constinit int unleased_readings = 0;
constinit nanoseconds last_logged{};
constinit nanoseconds slept{};

struct ProcessorClock {
  nanoseconds logged{};
  nanoseconds shown{};     // A few nanoseconds more, if a reading has been repeated.
  bool is_recent = false;  // It was read since the node last gave the real time.
};
constinit ProcessorClock processor;

nanoseconds LoggedTime(Call call = Call::kNow) {
  last_logged = std::max(last_logged, nanoseconds(CallNode(call)));
  processor.is_recent = false;
  return last_logged;
}

// In assembly, so that the count is stored before it is compared, and no register or flag keeps a trace of the limit.
bool MayRepeatReading() {
  auto& lease = *reinterpret_cast<abi::ClockLease*>(abi::kClockLease);
  std::uint64_t count = lease.readings + 1;
  asm volatile("mov %0, %1; cmp %2, %0; setbe %b0; and $1, %0"
               : "+r"(count), "=m"(lease.readings)
               : "m"(lease.last_allowed)
               : "cc");
  return count != 0;
}

// Each reading takes over a nanosecond, so this is never ahead. And no program finds that no time has passed.
nanoseconds RecentLoggedTime() {
  if (unleased_readings == kReadingsBeforeLeasing) {
    return MayRepeatReading() ? ++last_logged : LoggedTime(Call::kLeaseClock);
  }
  ++unleased_readings;
  return LoggedTime();
}

// A reading is repeated for as long as one of the real time is.
nanoseconds ProcessorTime() {
  RecentLoggedTime();
  ++processor.shown;
  if (!processor.is_recent) ReadProcessorClock();
  return processor.shown;
}

long ClockGetTime(clockid_t clock, timespec* result) {
  if (clock > CLOCK_TAI) return -EINVAL;
  return Fill(result, TimespecOf(IsProcessorClock(clock) ? ProcessorTime() : RecentTime()));
}

long ClockGetResolution(clockid_t clock, timespec* result) {
  return clock > CLOCK_TAI ? -EINVAL : Fill(result, {0, 1});
}

long GetTimeOfDay(timeval* result, struct timezone* zone) {
  Fill(zone, {});
  return Fill(result, TimevalOf(RecentTime()));
}

long Time(time_t* result) {
  const time_t seconds = RecentTime() / 1s;
  Fill(result, seconds);
  return seconds;
}

long Times(tms* result) {
  Fill(result, {.tms_utime = ProcessorTime() / 10ms});
  return LastReading(/*is_processors=*/false) / 10ms;
}

long GetUsage(int whose, rusage* result) {
  return Fill(result, {.ru_utime = TimevalOf(whose == RUSAGE_CHILDREN ? 0ns : ProcessorTime())});
}

}  // namespace

nanoseconds Now() { return LoggedTime() + slept; }
nanoseconds RecentTime() { return RecentLoggedTime() + slept; }
void ForgetClockLease() { unleased_readings = 0; }

void ReadProcessorClock() {
  processor.logged += nanoseconds(CallNode(Call::kTakeProcessorTime));
  processor.shown = std::max(processor.shown, processor.logged);
  processor.is_recent = true;
}

nanoseconds LastLoggedTime() { return last_logged; }
nanoseconds LastReading(bool is_processors) { return is_processors ? processor.logged : last_logged + slept; }
void Sleep(nanoseconds length) { slept = std::min<nanoseconds>(slept + length, kLongest); }

std::optional<nanoseconds> LengthOf(const timespec& time) {
  if (time.tv_sec < 0 || time.tv_nsec < 0 || nanoseconds(time.tv_nsec) >= 1s) return std::nullopt;
  return std::min(std::chrono::seconds(time.tv_sec), kLongest) + nanoseconds(time.tv_nsec);
}

timespec TimespecOf(nanoseconds time) { return {time / 1s, time % 1s / 1ns}; }
timeval TimevalOf(nanoseconds time) { return {time / 1s, time % 1s / 1us}; }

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
    case SYS_clock_settime:
    case SYS_settimeofday:
      return -EPERM;
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
