#include "toolchain/guest/linux/signals.h"

#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>

#include "toolchain/guest/branching.h"
#include "toolchain/guest/counted_errors.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/floating_point.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/ticks.h"

// In entry.S.
extern "C" void __tine_call_handler(int signal, siginfo_t* info, ucontext_t* context, sighandler_t handler,
                                    tine::abi::Address stack_top);

namespace tine::guest {
namespace {

constexpr SignalSet kUnstoppable = SetOf(SIGKILL) | SetOf(SIGSTOP);
constexpr SignalSet kIgnoredByDefault = SetOf(SIGCHLD) | SetOf(SIGCONT) | SetOf(SIGURG) | SetOf(SIGWINCH);
constexpr std::size_t kLeastStackBytes = 2048;

// As the kernel has it.
struct Action {
  sighandler_t handler;
  std::uint64_t flags;
  void (*restorer)();
  SignalSet mask;
};

constinit Lazy<std::array<Action, NSIG>> actions;
constinit SignalSet ignored = kIgnoredByDefault;
constinit SignalSet blocked = 0;
constinit SignalSet pending = 0;
constinit Lazy<PrivateVector<siginfo_t>> queue;  // Of those, in the order in which they were sent.
constinit stack_t other_stack = {.ss_flags = SS_DISABLE};

// What the top of that stack held before a handler ran. It is put back, so any difference is a later store.
constexpr std::size_t kMostHiddenBytes = 256 << 10;
constinit Lazy<PrivateString> under_frames;
constinit Range last_frames = {};
constinit std::uint64_t last_on_other_stack = 0;  // A task's identity.

void WithBytesOf(Range range, auto use) {
  const Unprotected unprotected({RoundDown(range.begin, kPageBytes), RoundUp(range.end, kPageBytes)});
  use(std::span(reinterpret_cast<char*>(range.begin), range.size()));  // NOLINT(performance-no-int-to-ptr)
}

bool IsOnOtherStack() {
  return AddressOf(__builtin_frame_address(0)) - AddressOf(other_stack.ss_sp) < other_stack.ss_size;
}

void SetHandler(int signal, sighandler_t handler) {
  (*actions)[signal].handler = handler;
  const SignalSet set = SetOf(signal);
  ignored = (ignored & ~set) | (handler == SIG_IGN ? set : handler == SIG_DFL ? set & kIgnoredByDefault : 0);
}

[[noreturn]] void EndTask(const siginfo_t& info) {
  if (info.si_signo == SIGABRT) {
    BeforeStopping();
    FailTask(WithErrorCount("abort was called"));
  }
  const char* name = sigabbrev_np(info.si_signo);
  const bool is_timers = info.si_code == SI_KERNEL || info.si_code == SI_TIMER;
  FailTask((is_timers ? "a timer sent signal " : "raised signal ") +
               (name == nullptr ? NumberText(info.si_signo) : PrivateString("SIG") + name),
           info.si_signo);
}

void RunHandler(siginfo_t info, const Action action) {
  ucontext_t context = {.uc_stack = other_stack};
  std::memcpy(&context.uc_sigmask, &blocked, sizeof blocked);
  SetBlockedSignals(blocked | action.mask | ((action.flags & SA_NODEFER) != 0 ? 0 : SetOf(info.si_signo)));
  if ((action.flags & SA_RESETHAND) != 0) SetHandler(info.si_signo, SIG_DFL);
  const bool moves = (action.flags & SA_ONSTACK) != 0 && other_stack.ss_size != 0 && !IsOnOtherStack();
  const Address top = moves ? AddressOf(other_stack.ss_sp) + other_stack.ss_size : 0;
  const bool hides_frames = moves && !task.is_root() && !task.heap.Owns(AddressOf(other_stack.ss_sp));
  const Range frames = hides_frames ? Range{top - std::min(other_stack.ss_size, kMostHiddenBytes), top} : Range{};
  const FloatingPointState interrupted = FloatingPointState::Now();
  if (hides_frames) {
    last_on_other_stack = task.identity;
    last_frames = frames;
    WithBytesOf(frames, [](std::span<char> bytes) { under_frames->assign(bytes.data(), bytes.size()); });
  }
  {
    const CountedWork counted;
    FloatingPointState::Default().Replace(interrupted);
    __tine_call_handler(info.si_signo, &info, &context, action.handler, top);
  }
  if (hides_frames) {
    WithBytesOf(frames, [](std::span<char> bytes) { under_frames->copy(bytes.data(), bytes.size()); });
  }
  interrupted.Replace(FloatingPointState::Now());
  SetBlockedSignals(context.uc_sigmask.__val[0]);
}

long Queue(pid_t process, int signal, const siginfo_t* given) {
  if (signal < 0 || signal >= NSIG) return -EINVAL;
  if (process != kProcessId && process != -kProcessId && process != 0) return -ESRCH;
  siginfo_t info = *given;
  info.si_signo = signal;
  if (signal != 0) SendSignal(info);
  return 0;
}

siginfo_t FromItself(int signal, int code) {
  siginfo_t info = {.si_signo = signal, .si_code = code};
  info.si_pid = kProcessId;
  info.si_uid = kUserId;
  return info;
}

template <int kCode>
long Kill(pid_t process, int signal) {
  const siginfo_t info = FromItself(signal, kCode);
  return Queue(process, signal, &info);
}

long KillThread(pid_t, pid_t thread, int signal) { return Kill<SI_TKILL>(thread, signal); }
long QueueForThread(pid_t, pid_t thread, int signal, const siginfo_t* info) { return Queue(thread, signal, info); }

long SetAction(int signal, const Action* wanted, Action* old) {
  if (signal <= 0 || signal >= NSIG || (wanted != nullptr && (SetOf(signal) & kUnstoppable) != 0)) return -EINVAL;
  const Action former = (*actions)[signal];
  if (wanted != nullptr) {
    (*actions)[signal] = *wanted;
    SetHandler(signal, wanted->handler);
    while ((pending & ignored & SetOf(signal)) != 0) TakeSignal(SetOf(signal));
  }
  return Fill(old, former);
}

long SetMask(int how, const SignalSet* signals, SignalSet* old) {
  if (signals == nullptr) return Fill(old, blocked);
  if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return -EINVAL;
  const SignalSet wanted = how == SIG_BLOCK ? blocked | *signals : how == SIG_UNBLOCK ? blocked & ~*signals : *signals;
  return Fill(old, SetBlockedSignals(wanted));
}

long SetStack(const stack_t* wanted, stack_t* old) {
  stack_t former = other_stack;
  if (IsOnOtherStack()) former.ss_flags = SS_ONSTACK;
  if (wanted != nullptr) {
    const bool disables = (wanted->ss_flags & SS_DISABLE) != 0;
    if (IsOnOtherStack()) return -EPERM;
    if (!disables && wanted->ss_size < kLeastStackBytes) return -ENOMEM;
    other_stack = disables ? stack_t{.ss_flags = SS_DISABLE} : stack_t{wanted->ss_sp, 0, wanted->ss_size};
  }
  return Fill(old, former);
}

long GetPending(SignalSet* result) { return Fill(result, pending); }

}  // namespace

void SendSignal(const siginfo_t& signal) {
  constexpr int kFirstQueued = 32;
  const auto is_the_same = [&](const siginfo_t& other) {
    const bool of_one_timer =
        signal.si_code == SI_TIMER && other.si_code == SI_TIMER && other.si_timerid == signal.si_timerid;
    return other.si_signo == signal.si_signo && (signal.si_signo < kFirstQueued || of_one_timer);
  };
  const auto earlier = std::ranges::find_if(*queue, is_the_same);
  if (earlier == queue->end()) {
    queue->push_back(signal);
  } else if (earlier->si_code == SI_TIMER && signal.si_code == SI_TIMER) {
    earlier->si_overrun = static_cast<int>(std::min<long>(1L + earlier->si_overrun + signal.si_overrun, INT32_MAX));
  }
  pending |= SetOf(signal.si_signo);
}

SignalSet LiveSignals() { return ~(blocked | ignored); }
SignalSet PendingSignals() { return pending; }
SignalSet SetBlockedSignals(SignalSet signals) { return std::exchange(blocked, signals & ~kUnstoppable); }

siginfo_t TakeSignal(SignalSet among) {
  const int signal = std::countr_zero(pending & among) + 1;
  const auto first = std::ranges::find(*queue, signal, &siginfo_t::si_signo);
  const siginfo_t info = *first;
  queue->erase(first);
  if (std::ranges::count(*queue, signal, &siginfo_t::si_signo) == 0) pending &= ~SetOf(signal);
  if (info.si_code == SI_TIMER) NoteOverruns(info.si_timerid, info.si_overrun);
  return info;
}

bool DeliverSignals() {
  bool restarts = true;
  while ((pending & ~blocked) != 0) {
    const siginfo_t info = TakeSignal(~blocked);
    if ((ignored & SetOf(info.si_signo)) != 0) continue;
    const Action& action = (*actions)[info.si_signo];
    if (action.handler == SIG_DFL) EndTask(info);
    restarts &= (action.flags & SA_RESTART) != 0;
    RunHandler(info, action);
  }
  return restarts;
}

bool HasAbortHandler() {
  return actions.made() && (*actions)[SIGABRT].handler != SIG_DFL && (*actions)[SIGABRT].handler != SIG_IGN;
}

void RunAbortHandler() { RunHandler(FromItself(SIGABRT, SI_TKILL), (*actions)[SIGABRT]); }

Range UsedSignalStack() {
  if (last_frames.empty() || last_on_other_stack != task.identity) return {};
  bool is_unchanged = false;
  WithBytesOf(last_frames, [&](std::span<char> bytes) {
    is_unchanged = std::string_view(bytes.data(), bytes.size()) == std::string_view(*under_frames);
  });
  return is_unchanged ? last_frames : Range{};
}

void ForgetPendingSignals() {
  if (std::exchange(pending, 0) != 0) queue->clear();
}

Answer AnswerSignalCall(const SystemCall& call) {
  switch (call.number) {
    case SYS_kill:
      return call(Kill<SI_USER>);
    case SYS_tkill:
      return call(Kill<SI_TKILL>);
    case SYS_tgkill:
      return call(KillThread);
    case SYS_rt_sigqueueinfo:
      return call(Queue);
    case SYS_rt_tgsigqueueinfo:
      return call(QueueForThread);
    case SYS_rt_sigaction:
      return call(SetAction);
    case SYS_rt_sigprocmask:
      return call(SetMask);
    case SYS_rt_sigpending:
      return call(GetPending);
    case SYS_sigaltstack:
      return call(SetStack);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
