// One fixed process, with one thread, on one processor.
#include <asm/prctl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <cerrno>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/clock.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/open_file.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

[[noreturn]] void Refuse(const char* calls, const char* remedy) {
  FailTask(PrivateString(calls) + " is not supported: " + remedy, SIGSYS);
}

constexpr char kNoProcesses[] = "a task cannot start a process; use tine::fork";
constexpr char kNoSockets[] = "a task has no network; use --input or --live";

long Clone(std::uint64_t flags) {
  if ((flags & CLONE_THREAD) != 0) {
    Refuse("clone, from pthread_create, std::thread or std::async,", "a task has one thread; use tine::fork");
  }
  Refuse((flags & CLONE_VFORK) != 0 ? "clone, from system, popen or posix_spawn," : "clone, from fork,", kNoProcesses);
}

long Clone3(const std::uint64_t* flags) { return Clone(*flags); }

long Signal(int signal) {
  if (signal == 0) return 0;
  if (signal < 0 || signal >= NSIG) return -EINVAL;
  if (signal == SIGABRT) FailTask("abort was called");
  const char* name = sigabbrev_np(signal);
  FailTask("raised signal " + (name == nullptr ? NumberText(signal) : PrivateString("SIG") + name), signal);
}

long Kill(pid_t process, int signal) { return process == kProcessId || process == 0 ? Signal(signal) : -ESRCH; }
long KillThread(pid_t, pid_t thread, int signal) { return Kill(thread, signal); }

// No signal is ever delivered, so handlers and masks are only remembered.
using SignalAction = std::array<std::uint64_t, 4>;
constinit Lazy<PrivateMap<int, SignalAction>> signal_actions;
constinit std::uint64_t signal_mask = 0;

long SetSignalAction(int signal, const SignalAction* wanted, SignalAction* old) {
  if (signal <= 0 || signal >= NSIG || (wanted != nullptr && (signal == SIGKILL || signal == SIGSTOP))) return -EINVAL;
  SignalAction& action = (*signal_actions)[signal];
  return Fill(old, std::exchange(action, wanted != nullptr ? *wanted : SignalAction(action)));
}

long SetSignalMask(int how, const std::uint64_t* signals, std::uint64_t* old) {
  const std::uint64_t former = signal_mask;
  if (signals != nullptr) {
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return -EINVAL;
    signal_mask = how == SIG_BLOCK ? former | *signals : how == SIG_UNBLOCK ? former & ~*signals : *signals;
  }
  return Fill(old, former);
}

long SetSignalStack(const stack_t* wanted, stack_t* old) {
  constinit static stack_t stack = {.ss_flags = SS_DISABLE};
  return Fill(old, std::exchange(stack, wanted != nullptr ? *wanted : stack_t(stack)));
}

long Futex(const std::uint32_t* word, int operation, std::uint32_t expected, const timespec* timeout) {
  const int command = operation & FUTEX_CMD_MASK;
  // The C library asks for a lock that inherits priority only once it has found it taken.
  const bool locks = command == FUTEX_LOCK_PI || command == FUTEX_LOCK_PI2;
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET && !locks) return 0;
  if (!locks && *word != expected) return -EAGAIN;
  if (timeout == nullptr) FailTask("deadlock: waiting on a lock or condition, with no other thread to end the wait");
  Sleep(*timeout, command != FUTEX_WAIT);
  return -ETIMEDOUT;
}

long SetArchitectureState(int code, abi::Address address) {
  if (code != ARCH_SET_FS) return -EINVAL;
  CallNode(Call::kSetThreadPointer, address);
  return 0;
}

long GetLimit(int resource, rlimit* result) {
  const rlim_t limit = resource == RLIMIT_STACK    ? abi::kStackBytes
                       : resource == RLIMIT_NOFILE ? kMaxDescriptors
                                                   : RLIM_INFINITY;
  return Fill(result, {limit, limit});
}

long ChangeLimit(pid_t, int resource, const rlimit* wanted, rlimit* old) {
  return wanted == nullptr ? GetLimit(resource, old) : -EPERM;
}

long GetAffinity(pid_t, std::size_t size_bytes, std::uint64_t* mask) {
  if (size_bytes < sizeof(*mask)) return -EINVAL;
  Fill(mask, 1);
  return sizeof(*mask);
}

long GetProcessor(unsigned* processor, unsigned* memory_node) { return Fill(processor, 0) + Fill(memory_node, 0); }
long GetNames(utsname* result) { return Fill(result, {"Linux", "tine", "6.1.0", "#1", "x86_64", "(none)"}); }

long GetSystemInformation(struct sysinfo* result) {
  return Fill(result, {.totalram = kMemoryBytes, .freeram = kMemoryBytes, .procs = 1, .mem_unit = 1});
}

long GetRandom(char* bytes, std::size_t size_bytes) {
  return OpenFile({.kind = FileKind::kRandom}, 0).ReadAt(0, {bytes, size_bytes});
}

}  // namespace

Answer AnswerProcessCall(const SystemCall& call) {
  switch (call.number) {
    case SYS_exit:
    case SYS_exit_group:
      ExitWithStatus(static_cast<int>(call.arguments[0]));
    case SYS_kill:
    case SYS_tkill:
      return call(Kill);
    case SYS_tgkill:
      return call(KillThread);
    case SYS_rt_sigaction:
      return call(SetSignalAction);
    case SYS_rt_sigprocmask:
      return call(SetSignalMask);
    case SYS_sigaltstack:
      return call(SetSignalStack);
    case SYS_pause:
    case SYS_rt_sigsuspend:
      Refuse("pause", "no signal will ever come");
    case SYS_futex:
      return call(Futex);

    case SYS_clone:
      return call(Clone);
    case SYS_clone3:
      return call(Clone3);
    case SYS_fork:
      Refuse("fork", kNoProcesses);
    case SYS_vfork:
      Refuse("vfork", kNoProcesses);
    case SYS_execve:
    case SYS_execveat:
      Refuse("execve, or execl, execv, execlp or execvp,", kNoProcesses);
    case SYS_pipe:
    case SYS_pipe2:
      Refuse("pipe or popen", kNoProcesses);
    case SYS_socket:
      Refuse("socket", kNoSockets);
    case SYS_socketpair:
      Refuse("socketpair", kNoSockets);
    case SYS_wait4:
    case SYS_waitid:
      return -ECHILD;

    case SYS_getpid:
    case SYS_gettid:
    case SYS_getpgrp:
    case SYS_set_tid_address:
      return kProcessId;
    case SYS_getppid:
      return 1;
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
      return kUserId;
    case SYS_arch_prctl:
      return call(SetArchitectureState);
    case SYS_getrlimit:
      return call(GetLimit);
    case SYS_prlimit64:
      return call(ChangeLimit);
    case SYS_sched_getaffinity:
      return call(GetAffinity);
    case SYS_getcpu:
      return call(GetProcessor);
    case SYS_uname:
      return call(GetNames);
    case SYS_sysinfo:
      return call(GetSystemInformation);
    case SYS_getrandom:
      return call(GetRandom);
    case SYS_sched_yield:
    case SYS_sched_setaffinity:
    case SYS_set_robust_list:
    case SYS_alarm:
      return 0;
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
