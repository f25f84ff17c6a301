// One fixed process, with one thread, on one processor.
#include <asm/prctl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/clock.h"
#include "toolchain/guest/linux/file_ages.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/name_changes.h"
#include "toolchain/guest/linux/open_file.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

constexpr char kNoSockets[] = "a task has no network; use --input or --live";

long SetArchitectureState(int code, abi::Address address) {
  if (code == ARCH_GET_FS) return Fill(reinterpret_cast<void**>(address), __builtin_thread_pointer());
  if (code != ARCH_SET_FS) return Decline("arch_prctl(" + NumberText(code) + ")", EINVAL);
  CallNode(Call::kSetThreadPointer, address);
  return 0;
}

long ControlProcess(int option, char* name) {
  constinit static char own_name[16] = "program";
  if (option == PR_GET_PDEATHSIG) return Fill(reinterpret_cast<int*>(name), 0);
  if (option != PR_SET_NAME && option != PR_GET_NAME) return Decline("prctl(" + NumberText(option) + ")", EINVAL);
  option == PR_SET_NAME ? std::strncpy(own_name, name, sizeof own_name - 1)
                        : std::memcpy(name, own_name, sizeof own_name);
  return 0;
}

constinit Lazy<PrivateMap<int, rlimit>> limits;  // Those that have been set.

rlimit LimitOf(int resource) {
  if (limits.made() && limits->contains(resource)) return limits->at(resource);
  if (resource == RLIMIT_STACK) return {CallNode(Call::kGrowStack, std::uint64_t{0}), RLIM_INFINITY};
  return resource == RLIMIT_NOFILE ? rlimit{kMaxDescriptors, kMaxDescriptors} : rlimit{RLIM_INFINITY, RLIM_INFINITY};
}

long ChangeLimit(pid_t process, int resource, const rlimit* wanted, rlimit* old) {
  if (process != 0 && process != kProcessId) return -ESRCH;
  if (resource < 0 || resource >= RLIM_NLIMITS) return -EINVAL;
  const rlimit former = LimitOf(resource);
  if (wanted == nullptr) return Fill(old, former);
  if (wanted->rlim_cur > wanted->rlim_max) return -EINVAL;
  if (wanted->rlim_max > former.rlim_max) return -EPERM;
  // No core is ever dumped. Any other limit that was lowered would not be enforced.
  if (wanted->rlim_cur < former.rlim_cur && resource != RLIMIT_CORE)
    return Decline("lowering a limit with setrlimit", EPERM);
  if (resource == RLIMIT_STACK) CallNode(Call::kGrowStack, wanted->rlim_cur);
  (*limits)[resource] = *wanted;
  return Fill(old, former);
}

long GetLimit(int resource, rlimit* result) { return ChangeLimit(0, resource, nullptr, result); }
long SetLimit(int resource, const rlimit* wanted) { return ChangeLimit(0, resource, wanted, nullptr); }

// The process has its processor to itself, however nice it is.
constinit int niceness = 0;

long SetNiceness(int, int, int wanted) {
  if (wanted < niceness) return -EACCES;
  niceness = std::min(wanted, PRIO_MAX - 1);
  return 0;
}

long SetAffinity(pid_t, std::size_t, const std::uint8_t* mask) {
  if ((*mask & 1) == 0) Warn("sched_setaffinity had no effect: a task has only processor 0");
  return 0;
}

long SetScheduler(pid_t, int policy) { return policy == SCHED_OTHER ? 0 : Decline("sched_setscheduler", EPERM); }
long GetPriority(pid_t, int* result) { return Fill(result, 0); }
bool IsRealTime(long policy) { return policy == SCHED_FIFO || policy == SCHED_RR; }

long GetIds(uid_t* real, uid_t* effective, uid_t* saved) {
  return Fill(real, kUserId) + Fill(effective, kUserId) + Fill(saved, kUserId);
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

void InheritProcess() {
  ForgetTimers();
  InheritProtections();
  ForgetClockLease();
  CloseOutbox();
  ForgetStoredFiles();
  InheritScratchFiles();
  InheritNames();
  InheritAges();
  InheritPipes();
  if (limits.made() && limits->contains(RLIMIT_STACK)) CallNode(Call::kGrowStack, limits->at(RLIMIT_STACK).rlim_cur);
}

Answer AnswerProcessCall(const SystemCall& call) {
  switch (call.number) {
    case SYS_exit:
    case SYS_exit_group:
      ExitWithStatus(static_cast<int>(call.arguments[0]));

    case SYS_pipe:
      return SystemCall{0, {call.arguments[0]}}(MakePipe);
    case SYS_pipe2:
      return call(MakePipe);
    case SYS_socket:
      Refuse("socket", kNoSockets);
    case SYS_socketpair:
      Refuse("socketpair", kNoSockets);
    case SYS_getsockname:
    case SYS_getpeername:
    case SYS_getsockopt:
      return -ENOTSOCK;
    case SYS_epoll_create:
    case SYS_epoll_create1:
      Refuse("epoll_create", "use poll or select");

    case SYS_getpid:
    case SYS_gettid:
    case SYS_getpgrp:
    case SYS_getpgid:
    case SYS_getsid:
    case SYS_set_tid_address:
      return kProcessId;
    case SYS_getppid:
      return 1;
    case SYS_getuid:
    case SYS_geteuid:
    case SYS_getgid:
    case SYS_getegid:
      return kUserId;
    case SYS_getresuid:
    case SYS_getresgid:
      return call(GetIds);
    case SYS_setuid:
    case SYS_setgid:
      return call.arguments[0] == kUserId ? 0 : -EPERM;
    case SYS_setsid:  // It leads its session already.
    case SYS_setpgid:
      return -EPERM;
    case SYS_prctl:
      return call(ControlProcess);
    case SYS_arch_prctl:
      return call(SetArchitectureState);
    case SYS_getrlimit:
      return call(GetLimit);
    case SYS_setrlimit:
      return call(SetLimit);
    case SYS_prlimit64:
      return call(ChangeLimit);
    case SYS_sched_getaffinity:
      return call(GetAffinity);
    case SYS_sched_setaffinity:
      return call(SetAffinity);
    case SYS_getpriority:
      return PRIO_MAX - niceness;
    case SYS_setpriority:
      return call(SetNiceness);
    case SYS_sched_setscheduler:
      return call(SetScheduler);
    case SYS_sched_getparam:
      return call(GetPriority);
    case SYS_sched_get_priority_min:
      return IsRealTime(call.arguments[0]) ? 1 : 0;
    case SYS_sched_get_priority_max:
      return IsRealTime(call.arguments[0]) ? 99 : 0;
    case SYS_getcpu:
      return call(GetProcessor);
    case SYS_uname:
      return call(GetNames);
    case SYS_sysinfo:
      return call(GetSystemInformation);
    case SYS_getrandom:
      return call(GetRandom);
    case SYS_sched_yield:
    case SYS_sched_getscheduler:
    case SYS_getgroups:
    case SYS_set_robust_list:
      return 0;
    case SYS_rseq:  // The C library asks as each program starts, so a warning would say nothing.
      return -ENOSYS;
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
