#include "toolchain/kernel/process/clocks.h"

#include <sys/time.h>
#include <sys/times.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/stopwatch.h"

namespace tine::kernel {
namespace {

constexpr Nanoseconds kTimePerClockTick = kSecond / 100;

// The counter behind a clock. It is the test's, unless the clock tells how long something has run.
Result<const Nanoseconds*> CounterOf(int clock) {
  constexpr int kOfThread = 4;  // In the id of another's clock.
  if (clock < 0 && (clock & 3) != 3) {
    const auto thread = FindThread(~(clock >> 3));
    const auto process = FindProcess(~(clock >> 3));
    if ((clock & kOfThread) != 0 ? !thread : !process) return Error(EINVAL);
    return (clock & kOfThread) != 0 ? &(*thread)->run_time : &(*process)->run_time;
  }
  if (clock == CLOCK_PROCESS_CPUTIME_ID) return &ThisProcess().run_time;
  if (clock == CLOCK_THREAD_CPUTIME_ID) return &ThisThread().run_time;
  if (clock < 0 || (clock > CLOCK_BOOTTIME_ALARM && clock != CLOCK_TAI)) return Error(EINVAL);
  return &test_clock.now;
}

bool IsCalendar(int clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_REALTIME_ALARM ||
         clock == CLOCK_TAI;
}

Nanoseconds TellCalendar() {
  test_clock.has_told_calendar = true;
  NoteReadingOfClock();
  return ThisProcess().last_read_calendar = Today();
}

CallResult ClockGettime(int clock, User<timespec> time) {
  if (IsCalendar(clock)) return time.Store(ToTimespec(TellCalendar()));
  NoteReadingOfClock();
  return time.Store(ToTimespec(TRY(ReadClock(clock))));
}

CallResult ClockGetres(int clock, User<timespec> resolution) {
  TRY(CounterOf(clock));
  return resolution.StoreUnlessNull({0, 1});
}

CallResult Gettimeofday(User<timeval> time, User<std::uint64_t> zone) {
  TRY(zone.StoreUnlessNull(0));
  return time.StoreUnlessNull(ToTimeval(TellCalendar()));
}

CallResult Time(User<std::uint64_t> time) {
  const std::uint64_t seconds = TellCalendar() / kSecond;
  TRY(time.StoreUnlessNull(seconds));
  return seconds;
}

CallResult Times(User<tms> times) {
  NoteReadingOfClock();
  TRY(times.StoreUnlessNull(
      {.tms_utime = static_cast<clock_t>(ThisProcess().run_time / kTimePerClockTick),
       .tms_cutime = static_cast<clock_t>(ThisProcess().childrens_run_time / kTimePerClockTick)}));
  return (Now() - test_clock.boot) / kTimePerClockTick;
}

CallResult ClockNanosleep(int clock, int flags, User<timespec> time, User<timespec> left) {
  if (clock == CLOCK_THREAD_CPUTIME_ID) return Error(ENOTSUP);
  if (TRY(CounterOf(clock)) != &test_clock.now) FailAsUnsupported("slept on a clock of processor time");
  const bool is_absolute = (flags & TIMER_ABSTIME) != 0;
  const Nanoseconds given = TRY(ToNanoseconds(TRY(time.Load())));
  SetDeadline(is_absolute ? TRY(TimeUntil(clock, given)) : given);
  if (IsPastDeadline()) return 0;
  if (!is_absolute && NextHandledSignal(ThisThread()) != 0) TRY(left.StoreUnlessNull(ToTimespec(TimeToDeadline())));
  return WaitUntil(nullptr, OnSignal::kFails);
}

CallResult Nanosleep(User<timespec> time, User<timespec> left) {
  return ClockNanosleep(CLOCK_MONOTONIC, 0, time, left);
}

Result<Timer*> IntervalTimer(int which) {
  if (which < ITIMER_REAL || which > ITIMER_PROF) return Error(EINVAL);
  Process& process = ThisProcess();
  std::unique_ptr<Timer>& timer = process.interval_timers[which];
  if (!timer) {
    const int signal = std::array{SIGALRM, SIGVTALRM, SIGPROF}[which];
    timer = std::make_unique<Timer>([&process, signal](std::uint64_t) { SendSignal(process, KernelSignal(signal)); },
                                    which == ITIMER_REAL ? test_clock.now : process.run_time);
  }
  return timer.get();
}

itimerval ToItimerval(Timer::Setting setting) { return {ToTimeval(setting.interval), ToTimeval(setting.left + 999)}; }

CallResult Getitimer(int which, User<itimerval> value) {
  return value.Store(ToItimerval(TRY(IntervalTimer(which))->Get()));
}

CallResult Setitimer(int which, User<itimerval> value, User<itimerval> old) {
  const itimerval wanted = value ? TRY(value.Load()) : itimerval{};
  const Timer::Setting setting = {TRY(ToNanoseconds(wanted.it_value)), TRY(ToNanoseconds(wanted.it_interval))};
  return old.StoreUnlessNull(ToItimerval(TRY(IntervalTimer(which))->Set(setting)));
}

CallResult Alarm(std::uint32_t seconds) {
  const Nanoseconds left = TRY(IntervalTimer(ITIMER_REAL))->Set({.left = seconds * kSecond}).left;
  return left == 0 ? 0 : std::max<Nanoseconds>((left + kSecond / 2) / kSecond, 1);
}

void OnPosixTimer(Process& process, int id, const sigevent& event, std::uint64_t count) {
  if (event.sigev_notify == SIGEV_NONE) return;
  const Result<Thread*> thread = event.sigev_notify == SIGEV_THREAD_ID ? FindThread(event._sigev_un._tid) : nullptr;
  if (!thread) return;
  int& overruns = process.posix_timers[id].overruns;
  const bool is_pending = ((*thread != nullptr ? (*thread)->pending : process.pending).HasTimer(id));
  overruns = std::min<std::uint64_t>(is_pending ? overruns + count : count - 1, INT32_MAX);
  if (is_pending) return;
  siginfo_t info = KernelSignal(event.sigev_signo);
  info.si_code = SI_TIMER;
  info.si_timerid = id;
  info.si_overrun = overruns;
  info.si_value = event.sigev_value;
  SendSignal(process, info, *thread);
}

CallResult TimerCreate(int clock, User<sigevent> wanted, User<int> result) {
  Process& process = ThisProcess();
  const Nanoseconds* const counter = TRY(CounterOf(clock));
  const auto is_of = [counter](const Thread* thread) { return counter == &thread->run_time; };
  if (counter != &test_clock.now && counter != &process.run_time && std::ranges::none_of(process.threads, is_of)) {
    FailAsUnsupported("made a timer on the processor time of another process");
  }
  const int id = process.posix_timers.empty() ? 0 : process.posix_timers.rbegin()->first + 1;
  const sigevent event = wanted ? TRY(wanted.Load()) : sigevent{.sigev_value = {id}, .sigev_signo = SIGALRM};
  if (event.sigev_notify != SIGEV_NONE && (event.sigev_signo <= 0 || event.sigev_signo > kLastSignal))
    return Error(EINVAL);
  if (event.sigev_notify == SIGEV_THREAD_ID &&
      std::ranges::count(process.threads, event._sigev_un._tid, &Thread::id) == 0) {
    return Error(EINVAL);
  }
  TRY(result.Store(id));
  const auto on_expiry = [&process, id, event](std::uint64_t count) { OnPosixTimer(process, id, event, count); };
  process.posix_timers[id] = {clock, std::make_unique<Timer>(on_expiry, *counter)};
  return 0;
}

Result<PosixTimer*> FindTimer(int id) {
  const auto found = ThisProcess().posix_timers.find(id);
  if (found == ThisProcess().posix_timers.end()) return Error(EINVAL);
  return &found->second;
}

CallResult TimerSettime(int id, int flags, User<itimerspec> value, User<itimerspec> old) {
  const PosixTimer& timer = *TRY(FindTimer(id));
  const Timer::Setting setting = TRY(ToSetting(TRY(value.Load()), timer.clock, (flags & TIMER_ABSTIME) != 0));
  return old.StoreUnlessNull(ToItimerspec(timer.timer->Set(setting)));
}

CallResult TimerGettime(int id, User<itimerspec> value) {
  return value.Store(ToItimerspec(TRY(FindTimer(id))->timer->Get()));
}
CallResult TimerGetoverrun(int id) { return TRY(FindTimer(id))->overruns; }
CallResult TimerDelete(int id) { return ThisProcess().posix_timers.erase(id) != 0 ? CallResult(0) : Error(EINVAL); }

}  // namespace

Result<Nanoseconds> ReadClock(int clock) {
  if (IsCalendar(clock)) return Today();
  const Nanoseconds* const counter = TRY(CounterOf(clock));
  return *counter - (counter == &test_clock.now ? test_clock.boot : 0);
}

Result<Nanoseconds> TimeUntil(int clock, Nanoseconds time) {
  return time == kNever ? kNever : time - std::min(time, TRY(ReadClock(clock)));
}

Result<Timer::Setting> ToSetting(const itimerspec& wanted, int clock, bool is_absolute) {
  Timer::Setting setting = {TRY(ToNanoseconds(wanted.it_value)), TRY(ToNanoseconds(wanted.it_interval))};
  if (is_absolute && setting.left != 0) setting.left = std::max<Nanoseconds>(TRY(TimeUntil(clock, setting.left)), 1);
  return setting;
}

void AddTimeCalls(CallTable& table) {
  table.Add<ClockGettime>(SYS_clock_gettime);
  table.Add<ClockGetres>(SYS_clock_getres);
  table.Add<Gettimeofday>(SYS_gettimeofday);
  table.Add<Time>(SYS_time);
  table.Add<Times>(SYS_times);
  table.Add<ClockNanosleep>(SYS_clock_nanosleep);
  table.Add<Nanosleep>(SYS_nanosleep);
  table.Add<Getitimer>(SYS_getitimer);
  table.Add<Setitimer>(SYS_setitimer);
  table.Add<Alarm>(SYS_alarm);
  table.Add<TimerCreate>(SYS_timer_create);
  table.Add<TimerSettime>(SYS_timer_settime);
  table.Add<TimerGettime>(SYS_timer_gettime);
  table.Add<TimerGetoverrun>(SYS_timer_getoverrun);
  table.Add<TimerDelete>(SYS_timer_delete);
  for (const int number : {SYS_clock_settime, SYS_settimeofday, SYS_adjtimex, SYS_clock_adjtime})
    table.Add<Refuse<EPERM>>(number);
}

}  // namespace tine::kernel
