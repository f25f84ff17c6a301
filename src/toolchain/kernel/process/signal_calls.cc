#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

Result<> CheckSignal(int signal) { return signal < 0 || signal > kLastSignal ? Error(EINVAL) : Result<>(); }
Result<> CheckSetSize(std::uint64_t size) { return size != sizeof(SignalSet) ? Error(EINVAL) : Result<>(); }

CallResult Sigaction(int signal, User<SignalAction> wanted, User<SignalAction> old, std::uint64_t set_size) {
  TRY(CheckSetSize(set_size));
  TRY(CheckSignal(signal));
  if (signal == 0 || (wanted && (SetOf(signal) & kUnblockable) != 0)) return Error(EINVAL);
  Process& process = ThisProcess();
  const SignalAction before = process.actions[signal];
  if (wanted) {
    process.actions[signal] = TRY(wanted.Load());
    process.actions[signal].mask &= ~kUnblockable;
    if (IsIgnored(process, signal)) {
      process.pending.Discard(SetOf(signal));
      for (Thread* thread : process.threads) thread->pending.Discard(SetOf(signal));
    }
  }
  return old.StoreUnlessNull(before);
}

CallResult Sigprocmask(int how, User<SignalSet> wanted, User<SignalSet> old, std::uint64_t set_size) {
  TRY(CheckSetSize(set_size));
  const SignalSet before = ThisThread().mask;
  if (wanted) {
    const SignalSet set = TRY(wanted.Load()) & ~kUnblockable;
    if (how < SIG_BLOCK || how > SIG_SETMASK) return Error(EINVAL);
    ThisThread().mask = how == SIG_BLOCK ? before | set : how == SIG_UNBLOCK ? before & ~set : set;
  }
  return old.StoreUnlessNull(before);
}

CallResult Sigpending(User<SignalSet> set) { return set.Store(PendingFor(ThisThread()) & ThisThread().mask); }

CallResult Pause() { return WaitUntil(nullptr, OnSignal::kFails); }

CallResult Sigsuspend(Address mask, std::uint64_t set_size) {
  if (mask == 0) return Error(EFAULT);
  TRY(SetMaskForCall(mask, set_size));
  return Pause();
}

CallResult Sigtimedwait(User<SignalSet> set, User<siginfo_t> info, User<timespec> timeout, std::uint64_t set_size) {
  TRY(CheckSetSize(set_size));
  const SignalSet wanted = TRY(set.Load()) & ~kUnblockable;
  if (timeout) SetDeadline(TRY(ToNanoseconds(TRY(timeout.Load()))));
  if (const std::optional taken = TakeSignal(ThisThread(), wanted)) {
    TRY(info.StoreUnlessNull(*taken));
    return taken->si_signo;
  }
  if (IsPastDeadline()) return Error(EAGAIN);
  return WaitUntil([thread = this_thread, wanted] { return (PendingFor(*thread) & wanted) != 0; }, OnSignal::kFails);
}

CallResult Sigaltstack(User<stack_t> wanted, User<stack_t> old) {
  constexpr std::size_t kLeastStackBytes = 2048;
  Thread& thread = ThisThread();
  stack_t before = thread.signal_stack;
  if (IsOnSignalStack(thread)) before.ss_flags |= SS_ONSTACK;
  if (wanted) {
    stack_t stack = TRY(wanted.Load());
    if (IsOnSignalStack(thread)) return Error(EPERM);
    const int mode = stack.ss_flags & 0x7fff'ffff;
    if (mode > SS_DISABLE) return Error(EINVAL);
    if (mode != SS_DISABLE && stack.ss_size < kLeastStackBytes) return Error(ENOMEM);
    stack.ss_flags &= ~SS_ONSTACK;
    thread.signal_stack = mode == SS_DISABLE ? Thread().signal_stack : stack;
  }
  return old.StoreUnlessNull(before);
}

CallResult Send(Process& process, const siginfo_t& info, Thread* thread = nullptr) {
  TRY(CheckSignal(info.si_signo));
  return SendSignal(process, info, thread) ? CallResult(0) : Error(EAGAIN);
}

CallResult Kill(int id, int signal) {
  const siginfo_t info = SignalFrom(ThisProcess(), signal, SI_USER);
  if (id == kInitId) return Error(EPERM);
  if (id > 0) return Send(*TRY(FindProcess(id)), info);
  TRY(CheckSignal(signal));
  if (id != -1) return SendToGroup(id == 0 ? ThisProcess().group : -id, info) ? CallResult(0) : Error(ESRCH);
  for (const auto& [other_id, other] : AllProcesses()) {
    if (other_id != ThisProcess().id) SendSignal(*other, info);
  }
  return AllProcesses().size() > 1 ? CallResult(0) : Error(ESRCH);
}

// Process 0 stands for any.
CallResult SendToThread(int process_id, int thread_id, const siginfo_t& info) {
  if (process_id < 0 || thread_id <= 0) return Error(EINVAL);
  Thread* const thread = TRY(FindThread(thread_id));
  if (process_id != 0 && thread->process->id != process_id) return Error(ESRCH);
  return Send(*thread->process, info, thread);
}

CallResult Tgkill(int process_id, int thread_id, int signal) {
  return SendToThread(process_id, thread_id, SignalFrom(ThisProcess(), signal, SI_TKILL));
}
CallResult Tkill(int thread_id, int signal) { return Tgkill(0, thread_id, signal); }

Result<siginfo_t> LoadInfo(int signal, User<siginfo_t> given) {
  siginfo_t info = TRY(given.Load());
  info.si_signo = signal;
  return info;
}

CallResult Sigqueueinfo(int id, int signal, User<siginfo_t> info) {
  if (id <= 0) return Error(ESRCH);
  return Send(*TRY(FindProcess(id)), TRY(LoadInfo(signal, info)));
}

CallResult Tgsigqueueinfo(int process_id, int thread_id, int signal, User<siginfo_t> info) {
  return SendToThread(process_id, thread_id, TRY(LoadInfo(signal, info)));
}

}  // namespace

void AddSignalCalls(CallTable& table) {
  table.Add<Sigaction>(SYS_rt_sigaction);
  table.Add<Sigprocmask>(SYS_rt_sigprocmask);
  table.Add<Sigpending>(SYS_rt_sigpending);
  table.Add<Sigsuspend>(SYS_rt_sigsuspend);
  table.Add<Sigtimedwait>(SYS_rt_sigtimedwait);
  table.Add<Sigaltstack>(SYS_sigaltstack);
  table.Add<ReturnFromHandler>(SYS_rt_sigreturn);
  table.Add<Pause>(SYS_pause);
  table.Add<Kill>(SYS_kill);
  table.Add<Tkill>(SYS_tkill);
  table.Add<Tgkill>(SYS_tgkill);
  table.Add<Sigqueueinfo>(SYS_rt_sigqueueinfo);
  table.Add<Tgsigqueueinfo>(SYS_rt_tgsigqueueinfo);
}

}  // namespace tine::kernel
