#include "toolchain/guest/linux/timers.h"

#include <sys/syscall.h>
#include <sys/time.h>

#include <algorithm>
#include <cerrno>

#include "toolchain/guest/linux/clock.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/tools.h"
#include "toolchain/guest/ticks.h"
#include "toolchain/guest/timeout.h"

namespace tine::guest {
namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;

struct Timer {
  int signal = 0;  // None, for SIGEV_NONE.
  sigval value = {};
  bool is_processors = false;      // It stands still while the task does.
  std::optional<nanoseconds> due;  // By that clock.
  nanoseconds interval{};
  int overruns = 0;

  nanoseconds left() const { return *due - LastReading(is_processors); }
  bool is_real_and_set() const { return due && !is_processors; }
};

// Those of setitimer have the negative ids.
struct Timers {
  PrivateMap<int, Timer> by_id = {{~ITIMER_REAL, {SIGALRM}},
                                  {~ITIMER_VIRTUAL, {.signal = SIGVTALRM, .is_processors = true}},
                                  {~ITIMER_PROF, {.signal = SIGPROF, .is_processors = true}}};
  int next_id = 0;
  std::uint64_t slice_work = abi::kShortestSlice;
};
constinit Lazy<Timers> timers;

struct Paused {
  Timers timers;
  PrivateMap<int, itimerspec> settings;
  PrivateVector<siginfo_t> signals;
};
constinit Lazy<Paused> paused;

Timer* Find(int id) { return timers->by_id.contains(id) ? &timers->by_id[id] : nullptr; }

// A watchdog must not fire because Tine has held the task.
void LeaveOutHeldTime() {
  if (!HasStartedTools()) return;
  const nanoseconds held(static_cast<std::int64_t>(CallNode(Call::kTakeHeldTime)));
  for (auto& [id, timer] : timers->by_id) {
    if (timer.is_real_and_set()) *timer.due += held;
  }
}

void ReadClock(bool is_processors) {
  if (is_processors) return ReadProcessorClock();
  Now();
  LeaveOutHeldTime();
}

// Sends what is due by the clock's last reading. Returns the time to the next of those that `counts`.
std::optional<nanoseconds> Expire(auto counts) {
  const auto seems_due = [](const auto& entry) { return entry.second.is_real_and_set() && entry.second.left() <= 0ns; };
  if (std::ranges::any_of(timers->by_id, seems_due)) LeaveOutHeldTime();
  std::optional<nanoseconds> soonest;
  for (auto& [id, timer] : timers->by_id) {
    if (timer.due && timer.left() <= 0ns) {
      const std::int64_t overruns = timer.interval == 0ns ? 0 : -timer.left() / timer.interval;
      timer.due = timer.interval == 0ns ? std::nullopt : std::optional(*timer.due + (overruns + 1) * timer.interval);
      siginfo_t info = {.si_signo = timer.signal, .si_code = id < 0 ? SI_KERNEL : SI_TIMER};
      if (id >= 0) info._sifields._timer = {id, static_cast<int>(std::min<long>(overruns, INT32_MAX)), timer.value};
      if (timer.signal != 0) SendSignal(info);
    }
    if (timer.due && timer.signal != 0 && counts(timer))
      soonest = std::min(soonest.value_or(timer.left()), timer.left());
  }
  return soonest;
}

std::optional<nanoseconds> Expire() {
  return Expire([](const Timer&) { return true; });
}

itimerspec SettingOf(const Timer& timer) {
  if (timer.due) ReadClock(timer.is_processors);
  Expire();
  return {TimespecOf(timer.interval), TimespecOf(timer.due ? timer.left() : 0ns)};
}

long Set(Timer* timer, int flags, const itimerspec& wanted, itimerspec* old) {
  const std::optional<nanoseconds> first = LengthOf(wanted.it_value), interval = LengthOf(wanted.it_interval);
  if (timer == nullptr || !first || !interval) return -EINVAL;
  Fill(old, SettingOf(*timer));
  timer->due.reset();
  timer->interval = *first == 0ns ? 0ns : *interval;
  if (*first == 0ns) return 0;
  ReadClock(timer->is_processors);
  timer->due = *first + ((flags & TIMER_ABSTIME) != 0 ? 0ns : LastReading(timer->is_processors));
  CutSlice(timers->slice_work);
  return 0;
}

long Create(clockid_t clock, const sigevent* event, int* result) {
  if (clock > CLOCK_TAI) return -EINVAL;
  Timer timer = {SIGALRM, {.sival_int = timers->next_id}, IsProcessorClock(clock)};
  if (event != nullptr) {
    timer.signal = event->sigev_notify == SIGEV_NONE ? 0 : event->sigev_signo;
    timer.value = event->sigev_value;
    if (event->sigev_notify != SIGEV_NONE && (timer.signal <= 0 || timer.signal >= NSIG)) return -EINVAL;
  }
  timers->by_id[timers->next_id] = timer;
  return Fill(result, timers->next_id++);
}

long SetTime(int id, int flags, const itimerspec* wanted, itimerspec* old) {
  return id < 0 || wanted == nullptr ? -EINVAL : Set(Find(id), flags, *wanted, old);
}
long GetTime(int id, itimerspec* result) { return id < 0 || !Find(id) ? -EINVAL : Fill(result, SettingOf(*Find(id))); }
long GetOverruns(int id) { return id < 0 || !Find(id) ? -EINVAL : Find(id)->overruns; }
long Delete(int id) { return id < 0 || timers->by_id.erase(id) == 0 ? -EINVAL : 0; }

itimerval InMicroseconds(const itimerspec& setting) {
  const auto rounded_up = [](const timespec& time) { return TimevalOf(*LengthOf(time) + 999ns); };
  return {rounded_up(setting.it_interval), rounded_up(setting.it_value)};
}

long SetInterval(int which, const itimerval* wanted, itimerval* old) {
  itimerspec setting = {}, former = {};
  if (wanted != nullptr) setting = {TimespecOf(wanted->it_interval), TimespecOf(wanted->it_value)};
  const long error = which < 0 ? -EINVAL : Set(Find(~which), 0, setting, &former);
  return error != 0 ? error : Fill(old, InMicroseconds(former));
}

long GetInterval(int which, itimerval* result) {
  return which < 0 || !Find(~which) ? -EINVAL : Fill(result, InMicroseconds(SettingOf(*Find(~which))));
}

long Alarm(unsigned seconds) {
  itimerspec former = {};
  Set(Find(~ITIMER_REAL), 0, {.it_value = {seconds}}, &former);
  const nanoseconds left = *LengthOf(former.it_value);
  return left == 0ns ? 0 : std::max(1L, (left + 500ms) / 1s);
}

}  // namespace

void CheckTimers() {
  if (!timers.made()) return CutSlice(WorkLeft());
  const UncountedWork uncounted;
  if (!Expire()) return CutSlice(WorkLeft());
  if (__tine_work_left >= abi::kWorkPerTick) return;
  // Then the slice was cut short to deliver it.
  if ((PendingSignals() & LiveSignals()) != 0) return CutSlice(timers->slice_work);
  const std::optional<nanoseconds> real = Expire([](const Timer& timer) { return !timer.is_processors; });
  const std::optional<nanoseconds> processor = Expire([](const Timer& timer) { return timer.is_processors; });
  const abi::PollTimers poll{{real ? (LastLoggedTime() + *real).count() : INT64_MAX, timers->slice_work},
                             processor ? processor->count() : INT64_MAX};
  if (const std::uint64_t slice_work = CallNode(Call::kPollTimers, poll)) {
    timers->slice_work = slice_work;
  } else {
    if (real) Now();
    if (processor) ReadProcessorClock();
    Expire();
  }
  CutSlice(timers->slice_work);
}

bool HasUsedTimers() { return timers.made(); }

std::optional<nanoseconds> TimeToSignal(SignalSet signals) {
  if (!timers.made() || !Expire()) return std::nullopt;
  ReadClock(/*is_processors=*/false);
  return Expire([&](const Timer& timer) { return !timer.is_processors && (signals & SetOf(timer.signal)) != 0; });
}

void NoteOverruns(int timer, int overruns) {
  if (Find(timer)) Find(timer)->overruns = overruns;
}

void ForgetTimers() {
  timers = {};
  ForgetPendingSignals();
  __tine_work_in_reserve = 0;
}

void PauseTimers() {
  if (timers.made()) {
    for (auto& [id, timer] : timers->by_id) {
      paused->settings[id] = SettingOf(timer);
      timer.due.reset();
    }
    paused->timers = *timers;
  }
  while (PendingSignals() != 0) paused->signals.push_back(TakeSignal(PendingSignals()));
}

void ResumeTimers() {
  if (!paused.made()) return;
  UncutTimeoutSlice();
  *timers = paused->timers;
  for (const auto& [id, setting] : paused->settings) Set(Find(id), 0, setting, nullptr);
  for (const siginfo_t& signal : paused->signals) SendSignal(signal);
  if (!paused->signals.empty()) CutSlice(0);
  CutTimeoutSlice();
}

Answer AnswerTimerCall(const SystemCall& call) {
  switch (call.number) {
    case SYS_alarm:
      return call(Alarm);
    case SYS_setitimer:
      return call(SetInterval);
    case SYS_getitimer:
      return call(GetInterval);
    case SYS_timer_create:
      return call(Create);
    case SYS_timer_settime:
      return call(SetTime);
    case SYS_timer_gettime:
      return call(GetTime);
    case SYS_timer_getoverrun:
      return call(GetOverruns);
    case SYS_timer_delete:
      return call(Delete);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
