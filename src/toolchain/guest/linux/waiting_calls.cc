// The calls that wait. Only stdin and tools take real time: any other wait moves the clock on to its end, or to a
// timer's signal.
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/clock.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/named_pipes.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/terminals.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/linux/tools.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/text.h"
#include "toolchain/guest/ticks.h"
#include "toolchain/guest/timeout.h"

namespace tine::guest {
namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;
using Timeout = std::optional<nanoseconds>;  // Nothing: for ever.

constexpr nanoseconds kLongestWaitForTool = 1s;  // Timers and the test's timeout are looked at in between.
constexpr nanoseconds kLongestWaitBesideStdin = 10ms;

// See Call::kPollStdin.
std::uint64_t PollStdin(Timeout patience) {
  if (!task.is_root() || IsWithinTest()) return 1;  // It is at its end. A model of a UART asks in every cycle.
  SendText();                                       // A prompt must be seen before its answer is waited for.
  return CallNode(Call::kPollStdin, patience.value_or(nanoseconds::max()).count());
}

bool IsStdin(const OpenFile* open) {
  return open != nullptr && open->file().kind == FileKind::kStdin && (open->flags() & O_ACCMODE) != O_WRONLY;
}

bool IsPipe(const OpenFile* open) { return open != nullptr && open->file().kind == FileKind::kPipe; }

// As poll has them.
int EventsOfPipe(const OpenFile& end) {
  const File& pipe = end.file();
  if (IsTerminal(pipe)) return EventsOfTerminal(pipe);
  int events = 0;
  if (end.can_read()) events |= (BytesIn(pipe) != 0 ? POLLIN | POLLRDNORM : 0) | (HasWriter(pipe) ? 0 : POLLHUP);
  if (end.can_write()) events |= (HasRoomIn(pipe) ? POLLOUT | POLLWRNORM : 0) | (HasReader(pipe) ? 0 : POLLERR);
  return events;
}

struct Awaited {
  const char* name;
  bool input = false;
  SignalSet signals = 0;  // Besides those that interrupt it.
  pid_t tool = 0;
};

void AwaitTool(const Awaited& awaited, Timeout step, Timeout& timeout) {
  const nanoseconds longest = awaited.input ? kLongestWaitBesideStdin : kLongestWaitForTool;
  const nanoseconds start = timeout ? Now() : 0ns;
  ServeTools(awaited.tool, std::min(step.value_or(longest), longest), !step && !awaited.input);
  CheckTimeoutNow();
  if (timeout) timeout = std::max(*timeout - (Now() - start), 0ns);
}

// Returns 1 if stdin is ready or the tool may have news, -EINTR if a signal is pending, or 0 at the timeout. Leaves in
// that what is left of it.
long AwaitEvent(const Awaited& awaited, Timeout& timeout) {
  const SignalSet signals = awaited.signals | LiveSignals();
  for (;;) {
    Timeout step = timeout == 0ns ? std::nullopt : TimeToSignal(signals);
    if ((PendingSignals() & signals) != 0) return -EINTR;
    if (timeout == 0ns) return 0;
    if (IsFailing() && (awaited.tool != 0 || awaited.input)) FailTask("");  // No limit is left to end that wait.
    if (timeout) step = std::min(*timeout, step.value_or(*timeout));
    if (awaited.tool != 0) {
      AwaitTool(awaited, step, timeout);
      return 1;
    }
    if (awaited.input) {
      const nanoseconds start = timeout ? Now() : 0ns;
      if (PollStdin(step) != 0) {
        if (timeout) timeout = std::max(*timeout - (Now() - start), 0ns);
        return 1;
      }
    } else if (step) {
      Sleep(*step);
    } else {
      FailTask(PrivateString("deadlock: waiting ") + awaited.name + ", with no other thread or timer to end the wait");
    }
    if (timeout) *timeout -= *step;
    const CountedWork counted;
    SpendWork(abi::kWorkPerTick);
    CheckTimeout();
  }
}

// `wait` is given the timeout. `left` is set to what it leaves.
long WithTimeout(const timespec* time, bool is_absolute, timespec* left, auto wait) {
  Timeout timeout = time == nullptr ? std::nullopt : LengthOf(*time);
  if (time != nullptr && !timeout) return -EINVAL;
  if (timeout && is_absolute) timeout = std::max(*timeout - Now(), 0ns);
  const long result = wait(timeout);
  if (timeout && !is_absolute) Fill(left, TimespecOf(*timeout));
  return result;
}

long WithMask(const SignalSet* mask, auto wait) {
  if (mask == nullptr) return wait();
  const SignalSet former = SetBlockedSignals(*mask);
  const long result = wait();
  if (result == -EINTR) DeliverSignals();
  SetBlockedSignals(former);
  return result;
}

long ClockSleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if (time == nullptr) return -EFAULT;
  if (clock > CLOCK_TAI) return -EINVAL;
  return WithTimeout(time, (flags & TIMER_ABSTIME) != 0, nullptr, [&](Timeout& timeout) {
    const long result = AwaitEvent({"in a sleep"}, timeout);
    if (result == -EINTR && (flags & TIMER_ABSTIME) == 0) Fill(left, TimespecOf(*timeout));
    return result;
  });
}

long NanoSleep(const timespec* time, timespec* left) { return ClockSleep(CLOCK_MONOTONIC, 0, time, left); }

long Suspend(const SignalSet* mask) {
  Timeout never;
  return WithMask(mask, [&] { return AwaitEvent({"in pause or sigsuspend"}, never); });
}

long AwaitSignal(const SignalSet* signals, siginfo_t* result, const timespec* time) {
  const long error = WithTimeout(
      time, false, nullptr, [&](Timeout& timeout) { return AwaitEvent({"in sigwait", false, *signals}, timeout); });
  if ((PendingSignals() & *signals) == 0) return error == 0 ? -EAGAIN : error;
  const siginfo_t info = TakeSignal(*signals);
  Fill(result, info);
  return info.si_signo;
}

long Futex(const std::uint32_t* word, int operation, std::uint32_t expected, const timespec* time) {
  const int command = operation & FUTEX_CMD_MASK;
  // The C library asks for a lock that inherits priority only once it has found it taken.
  const bool locks = command == FUTEX_LOCK_PI || command == FUTEX_LOCK_PI2;
  if (command == FUTEX_WAKE_OP) FailTask("futex(FUTEX_WAKE_OP) is not supported: a task has one thread", SIGSYS);
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET && !locks) return 0;  // Nobody is waiting.
  for (;;) {
    if (!locks && *word != expected) return -EAGAIN;
    const long error = WithTimeout(time, command != FUTEX_WAIT, nullptr,
                                   [](Timeout& timeout) { return AwaitEvent({"on a lock or condition"}, timeout); });
    // SA_RESTART holds only for a wait with no limit.
    if (error != -EINTR || time != nullptr || !DeliverSignals()) return error == 0 ? -ETIMEDOUT : error;
  }
}

// All but stdin and pipes are always ready. Stdin is at its end both readable and hung up, so as to pass for a file or
// a pipe. Returns how many are ready, and leaves in `awaited` what could ready the others.
long LookAtFiles(std::span<pollfd> files, int unasked_events, Awaited& awaited) {
  constexpr int kIn = POLLIN | POLLRDNORM, kOut = POLLOUT | POLLWRNORM;
  for (pollfd& file : files) {
    const OpenFile* open = file.fd < 0 ? nullptr : FileOf(file.fd);
    int ready = open == nullptr ? 0 : open->file().kind == FileKind::kText ? kOut : kIn | kOut;
    if (IsStdin(open)) {
      const std::uint64_t input = (file.events & kIn) != 0 ? PollStdin(0ns) : 0;
      ready = input == 0 ? 0 : input == 1 ? kIn | POLLHUP : kIn;
      awaited.input |= (file.events & kIn) != 0;
    } else if (IsPipe(open)) {
      ready = EventsOfPipe(*open) & ~(AwaitsFirstWriter(*open) ? POLLHUP : 0);
      awaited.tool = std::max(awaited.tool, UseToolAcross(*open));
    }
    ready &= file.events | unasked_events;
    file.revents = static_cast<short>(open == nullptr && file.fd >= 0 ? POLLNVAL : ready);
  }
  return std::ranges::count_if(files, [](const pollfd& file) { return file.revents != 0; });
}

long PollFiles(std::span<pollfd> files, int unasked_events, Timeout& timeout) {
  for (bool only_looks = timeout == 0ns;; only_looks = false) {
    Awaited awaited{"in poll or select"};
    if (const long count = LookAtFiles(files, unasked_events, awaited); count != 0) return count;
    if (only_looks && awaited.tool != 0) {
      ServeTools();
    } else if (const long result = AwaitEvent(awaited, timeout); result != 1) {
      return result;
    }
  }
}

long AwaitFiles(std::span<pollfd> files, int unasked_events, timespec* time, const SignalSet* mask) {
  return WithTimeout(time, false, time, [&](Timeout& timeout) {
    return WithMask(mask, [&] { return PollFiles(files, unasked_events, timeout); });
  });
}

long PollWithMask(pollfd* files, unsigned count, timespec* time, const SignalSet* mask) {
  return count > kMaxDescriptors ? -EINVAL : AwaitFiles({files, count}, POLLHUP | POLLERR, time, mask);
}

long Poll(pollfd* files, unsigned count, int milliseconds) {
  timespec time = TimespecOf(milliseconds * 1ms);
  return PollWithMask(files, count, milliseconds < 0 ? nullptr : &time, nullptr);
}

long SelectWithMask(int end, fd_set* in, fd_set* out, fd_set* urgent, timespec* time, const SignalSet* const* mask) {
  if (end < 0) return -EINVAL;
  const struct {
    fd_set* members;
    short own_event;
    short events;
  } sets[] = {{in, POLLIN, POLLIN | POLLHUP | POLLERR}, {out, POLLOUT, POLLOUT | POLLERR}, {urgent, POLLPRI, POLLPRI}};
  PrivateVector<pollfd> files;
  for (int descriptor = 0; descriptor < std::min(end, FD_SETSIZE); ++descriptor) {
    short events = 0;
    for (const auto& set : sets) events |= set.members != nullptr && FD_ISSET(descriptor, set.members) ? set.events : 0;
    if (events != 0 && FileOf(descriptor) == nullptr) return -EBADF;
    if (events != 0) files.push_back({descriptor, events});
  }
  long count = AwaitFiles({files.data(), files.size()}, 0, time, mask == nullptr ? nullptr : *mask);
  if (count < 0) return count;
  count = 0;
  for (const pollfd& file : files) {
    for (const auto& set : sets) {
      if ((file.events & set.own_event) == 0) continue;
      count += (file.revents & set.events) != 0;
      if ((file.revents & set.events) == 0) FD_CLR(file.fd, set.members);
    }
  }
  return count;
}

long Select(int end, fd_set* in, fd_set* out, fd_set* urgent, timeval* given) {
  timespec time = given == nullptr ? timespec{} : TimespecOf(*given);
  const long result = SelectWithMask(end, in, out, urgent, given == nullptr ? nullptr : &time, nullptr);
  if (result != -EINVAL) Fill(given, TimevalOf(*LengthOf(time)));
  return result;
}

// Nothing, once the read can go ahead.
Answer BeforeReading(int descriptor) {
  for (Timeout never; IsStdin(FileOf(descriptor));) {
    if ((FileOf(descriptor)->flags() & O_NONBLOCK) != 0) return PollStdin(0ns) == 0 ? Answer(-EAGAIN) : std::nullopt;
    const bool may_be_interrupted = TimeToSignal(LiveSignals()) || (PendingSignals() & LiveSignals()) != 0;
    if (!may_be_interrupted || PollStdin(0ns) != 0 || AwaitEvent({"for stdin", true}, never) == 1) break;
    if (!DeliverSignals()) return -EINTR;
  }
  return std::nullopt;
}

// Likewise.
Answer BeforeUsingPipe(int descriptor, bool (OpenFile::*can)() const) {
  for (Timeout never;;) {
    const OpenFile* end = FileOf(descriptor);
    if (!IsPipe(end) || !(end->*can)()) return std::nullopt;
    const pid_t tool = UseToolAcross(*end);
    const int awaited = can == &OpenFile::can_read ? POLLIN | POLLHUP : POLLOUT | POLLERR;
    const int events = EventsOfPipe(*end) & awaited;
    if (events != 0) return events == POLLHUP && IsTerminal(end->file()) ? Answer(-EIO) : std::nullopt;
    if ((end->flags() & O_NONBLOCK) != 0) {
      ServeTools();
      return (EventsOfPipe(*end) & awaited) == 0 ? Answer(-EAGAIN) : std::nullopt;
    }
    if (AwaitEvent({.name = "on a pipe", .tool = tool}, never) == -EINTR && !DeliverSignals()) return -EINTR;
  }
}

Answer ControlWaiting(int descriptor, unsigned request, int* value) {
  OpenFile* open = FileOf(descriptor);
  if (request == FIONREAD && IsStdin(open)) return Fill(value, std::max<int>(PollStdin(0ns), 1) - 1);
  if (request != FIONREAD || !IsPipe(open)) return std::nullopt;
  UseToolAcross(*open);
  ServeTools();
  return Fill(value, static_cast<int>(BytesIn(open->file())));
}

// Returns a tool that has ended, 0 for none yet, or an error.
long AwaitEndOfTool(pid_t process, int options) {
  if ((options & WNOHANG) != 0) ServeTools(FindTool(process));
  for (Timeout never;;) {
    const pid_t tool = FindTool(process);
    if (tool == 0) return -ECHILD;
    if (StatusOfTool(tool)) return tool;
    if ((options & WNOHANG) != 0) return 0;
    if (AwaitEvent({.name = "for a tool", .tool = tool}, never) == -EINTR && !DeliverSignals()) return -EINTR;
  }
}

long Wait(pid_t process, int* status, int options, rusage* usage) {
  const auto tool = static_cast<pid_t>(AwaitEndOfTool(process, options));
  if (tool <= 0) return tool;
  Fill(status, *StatusOfTool(tool));
  Fill(usage, {});
  ReapTool(tool);
  return tool;
}

long WaitById(idtype_t type, pid_t process, siginfo_t* result, int options) {
  const auto tool = static_cast<pid_t>(AwaitEndOfTool(type == P_PID ? process : -1, options));
  if (tool <= 0) return tool == 0 ? Fill(result, {}) : tool;
  Fill(result, EndOfTool(tool));
  if ((options & WNOWAIT) == 0) ReapTool(tool);
  return 0;
}

}  // namespace

Answer AnswerWaitingCall(const SystemCall& call) {
  const UncountedWork uncounted;  // Or ticks would depend on how long a tool takes.
  const auto [a, b, c, d, e, f] = call.arguments;
  switch (call.number) {
    case SYS_read:
    case SYS_readv:
      return c == 0 ? std::nullopt : IsPipe(FileOf(a)) ? BeforeUsingPipe(a, &OpenFile::can_read) : BeforeReading(a);
    case SYS_write:
    case SYS_writev:
      return c == 0 ? std::nullopt : BeforeUsingPipe(a, &OpenFile::can_write);
    case SYS_wait4:
      return call(Wait);
    case SYS_waitid:
      return call(WaitById);
    case SYS_ioctl:
      return ControlWaiting(a, b, SystemCall::As<int*>(c));
    case SYS_poll:
      return call(Poll);
    case SYS_ppoll:
      return call(PollWithMask);
    case SYS_select:
      return call(Select);
    case SYS_pselect6:
      return call(SelectWithMask);
    case SYS_nanosleep:
      return call(NanoSleep);
    case SYS_clock_nanosleep:
      return call(ClockSleep);
    case SYS_pause:
      return Suspend(nullptr);
    case SYS_rt_sigsuspend:
      return call(Suspend);
    case SYS_rt_sigtimedwait:
      return call(AwaitSignal);
    case SYS_futex:
      return call(Futex);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
