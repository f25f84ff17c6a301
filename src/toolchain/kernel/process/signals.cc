#include "toolchain/kernel/process/signals.h"

#include <sys/wait.h>
#include <bit>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/memory/user.h"
#include "toolchain/kernel/process/core_dump.h"
#include "toolchain/kernel/process/scheduler.h"

namespace tine::kernel {
namespace {

constexpr SignalSet kIgnoredByDefault = SetOf(SIGCHLD, SIGCONT, SIGURG, SIGWINCH);
constexpr SignalSet kStopping = SetOf(SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU);
constexpr SignalSet kFaults = SetOf(SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP);

int First(SignalSet signals) { return std::countr_zero((signals & kFaults) != 0 ? signals & kFaults : signals) + 1; }

// Linux offers SIGCHLD first to the thread that forked the child, and any other signal to the main thread.
const Thread& FirstOffered(const Process& process, int signal) {
  const auto forker = std::ranges::find(process.threads, process.first_for_child_signal, &Thread::id);
  return signal == SIGCHLD && forker != process.threads.end() ? **forker : *process.threads[0];
}

// A signal for a process goes to its oldest thread that does not block it. Python needs that to be its main thread.
SignalSet Takeable(const Thread& thread) {
  SignalSet shared = thread.process->pending.set();
  for (const Thread* older : thread.process->threads) {
    if (shared == 0 || older == &thread) break;
    shared &= older->mask | SetOf(SIGKILL);
  }
  if ((thread.process->pending.set() & SetOf(SIGCHLD)) != 0 && !thread.process->has_ended()) {
    // One that would be ignored waits for that thread, which has blocked it in order to collect it.
    const Thread& first = FirstOffered(*thread.process, SIGCHLD);
    if ((first.mask & SetOf(SIGCHLD)) == 0 || IsIgnored(*thread.process, SIGCHLD))
      shared = &first == &thread ? shared | SetOf(SIGCHLD) : shared & ~SetOf(SIGCHLD);
  }
  return (shared | thread.pending.set()) & ~thread.mask;
}

SignalSet Handled(const Thread& thread, SignalSet signals) {
  SignalSet handled = 0;
  for (; signals != 0; signals &= signals - 1) {
    const int signal = std::countr_zero(signals) + 1;
    if (thread.process->actions[signal].handler > kIgnore) handled |= SetOf(signal);
  }
  return handled;
}

void Discard(Process& process, SignalSet signals) {
  process.pending.Discard(signals);
  for (Thread* thread : process.threads) thread->pending.Discard(signals);
}

void Die(const siginfo_t& info) {
  if (IsDebugged() && !HasMadeLastCall() && !StopBeforeDeath(info.si_signo)) return;
  tally.CountCall();
  std::string cause;
  if ((SetOf(info.si_signo) & kFaults) != 0 && info.si_code > 0) {
    cause = " at " + ThisSpace().Describe(ThisThread().registers.rip);
    if (info.si_signo == SIGSEGV && info.si_code != SI_KERNEL) {
      cause += ", reaching for 0x" + Hex(reinterpret_cast<Address>(info.si_addr));
    }
    if (ThisProcess().id != kFirstProcessId)
      Warn(Text(ThisProcess().name, " was killed by ", SignalName(info.si_signo), cause));
  }
  EndThisProcess(info.si_signo | (DumpCore(info.si_signo) ? WCOREFLAG : 0), cause);
}

}  // namespace

std::string SignalName(int signal) {
  constexpr std::string_view kNames[] = {"HUP",  "INT",    "QUIT", "ILL",   "TRAP", "ABRT", "BUS",  "FPE",
                                         "KILL", "USR1",   "SEGV", "USR2",  "PIPE", "ALRM", "TERM", "STKFLT",
                                         "CHLD", "CONT",   "STOP", "TSTP",  "TTIN", "TTOU", "URG",  "XCPU",
                                         "XFSZ", "VTALRM", "PROF", "WINCH", "IO",   "PWR",  "SYS"};
  return signal <= std::ssize(kNames) ? Text("SIG", kNames[signal - 1]) : Text("signal ", signal);
}

siginfo_t KernelSignal(int signal) {
  siginfo_t info{};
  info.si_signo = signal;
  info.si_code = SI_KERNEL;
  return info;
}

siginfo_t SignalFrom(const Process& sender, int signal, int code) {
  siginfo_t info = KernelSignal(signal);
  info.si_code = code;
  info.si_pid = sender.id;
  info.si_uid = kUserId;
  return info;
}

bool IsIgnored(const Process& process, int signal) {
  const Address handler = process.actions[signal].handler;
  return handler == kIgnore || (handler == kDefault && (kIgnoredByDefault & SetOf(signal)) != 0);
}

bool SendSignal(Process& process, const siginfo_t& info, Thread* thread) {
  const int signal = info.si_signo;
  if (signal == 0 || process.has_ended()) return true;
  if ((kStopping & SetOf(signal)) != 0) Discard(process, SetOf(SIGCONT));
  if (signal == SIGCONT) {
    Discard(process, kStopping);
    if (std::exchange(process.is_stopped, false)) ReportToParent(process, __W_CONTINUED);
  }
  const bool is_blocked = ((thread != nullptr ? thread : &FirstOffered(process, signal))->mask & SetOf(signal)) != 0;
  if (!is_blocked && IsIgnored(process, signal)) return true;
  return (thread != nullptr && signal != SIGKILL ? thread->pending : process.pending).Add(info);
}

bool SendToGroup(int group, const siginfo_t& info) {
  bool has_any = false;
  for (const auto& [id, process] : AllProcesses()) {
    if (process->group != group) continue;
    SendSignal(*process, info);
    has_any = true;
  }
  return has_any;
}

void RaiseFault(int signal, int code, Address address) {
  Thread& thread = ThisThread();
  SignalAction& action = thread.process->actions[signal];
  if ((thread.mask & SetOf(signal)) != 0 || action.handler == kIgnore) action.handler = kDefault;
  thread.mask &= ~SetOf(signal);
  siginfo_t info = KernelSignal(signal);
  info.si_code = code;
  info.si_addr = reinterpret_cast<void*>(address);
  thread.pending.Add(info);
  SpendOnCall();  // A handler may return to the same fault for ever.
}

bool WakesForSignal(const Thread& thread) {
  const SignalSet signals = Takeable(thread);
  return thread.call.on_signal == OnSignal::kGoesOn ? signals != Handled(thread, signals) : signals != 0;
}

std::optional<siginfo_t> TakeSignal(Thread& thread, SignalSet among) {
  for (PendingSignals* pending : {&thread.pending, &thread.process->pending}) {
    if ((pending->set() & among) != 0) return pending->Take(First(pending->set() & among));
  }
  return std::nullopt;
}

bool TakeUnhandledSignals(Thread& thread) {
  for (;;) {
    const SignalSet signals = Takeable(thread);
    const std::optional info =
        TakeSignal(thread, (signals & SetOf(SIGKILL)) != 0 ? SetOf(SIGKILL) : signals & ~Handled(thread, signals));
    if (!info) return false;
    if (IsIgnored(*thread.process, info->si_signo)) continue;
    if ((kStopping & SetOf(info->si_signo)) != 0) {
      thread.process->is_stopped = true;
      ReportToParent(*thread.process, W_STOPCODE(info->si_signo));
    } else {
      Die(*info);
    }
    return true;
  }
}

int NextHandledSignal(const Thread& thread) {
  const SignalSet signals = Handled(thread, Takeable(thread));
  const SignalSet own = signals & thread.pending.set();
  return signals == 0 ? 0 : First(own != 0 ? own : signals);
}

Result<> SetMaskForCall(Address mask, std::uint64_t size) {
  Thread& thread = ThisThread();
  if (mask == 0 || thread.mask_after_call) return {};
  if (size != sizeof(SignalSet)) return Error(EINVAL);
  const SignalSet wanted = TRY(User<SignalSet>{mask}.Load());
  thread.mask_after_call = std::exchange(thread.mask, wanted & ~kUnblockable);
  return {};
}

}  // namespace tine::kernel
