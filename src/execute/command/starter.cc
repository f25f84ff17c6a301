// The program that a command's first process starts as. It seals the process, and only then enters the kernel.

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>

#include "abi/command.h"
#include "abi/host_call.h"
#include "execute/command/starter.h"
#include "execute/sandbox/monitor/filter_program.h"
#include "execute/sandbox/outside_signals.h"

namespace tine {
namespace {

using namespace abi::command;
using abi::HostCall;
using monitor::Argument;
using monitor::Number;

constexpr std::uint64_t kStarterEnd = kStarterAddress + (1 << 20);
constexpr std::uint64_t kAddressLimit = 0x7fff'ffff'f000;
constexpr std::uint64_t kFilterRangeBytes = std::uint64_t{1} << 32;
static_assert(kKernelAddress % kFilterRangeBytes == 0, "the filter tests only the high half");

// A hostile kernel, or a command that jumps into its kernel, can make each of these with any other arguments. None
// makes a descriptor, takes a path or names a process. Numbers of the x32 ABI match none of them.
constexpr monitor::Filter kFilter = [] {
  monitor::Filter filter;
  filter.Require({offsetof(seccomp_data, arch), AUDIT_ARCH_X86_64}, SECCOMP_RET_TRAP);
  filter.Require({offsetof(seccomp_data, instruction_pointer) + 4, kKernelAddress >> 32}, SECCOMP_RET_TRAP);
  filter.Allow({Number(SYS_pread64)});
  filter.Allow({Number(SYS_pwrite64), Argument(0, kSharedFile)});
  filter.Allow({Number(SYS_futex), Argument(1, FUTEX_WAIT)});
  filter.Allow({Number(SYS_futex), Argument(1, FUTEX_WAKE)});
  filter.Allow({Number(SYS_write), Argument(0, kMessagesPipe)});
  filter.Allow({Number(SYS_read), Argument(0, kRepliesPipe)});
  // Images were opened only to be read, so Linux lets no shared mapping of them be written.
  for (const std::uint32_t flags : {MAP_PRIVATE | MAP_ANONYMOUS, MAP_PRIVATE, MAP_SHARED}) {
    filter.Allow({Number(SYS_mmap), Argument(3, flags | MAP_FIXED | MAP_NORESERVE)});
  }
  filter.Allow({Number(SYS_mprotect)});
  filter.Allow({Number(SYS_munmap)});
  filter.Allow({Number(SYS_mremap)});
  filter.Allow({Number(SYS_madvise), Argument(2, MADV_DONTNEED)});
  filter.Allow(
      {Number(SYS_fallocate), Argument(0, kSharedFile), Argument(1, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)});
  // So every process is the node's child, and stays in the test's group.
  filter.Allow({Number(SYS_clone), Argument(0, CLONE_PARENT | SIGCHLD)});
  filter.Allow({Number(SYS_rt_sigaction)});
  filter.Allow({Number(SYS_rt_sigprocmask)});
  filter.Allow({Number(SYS_rt_sigreturn)});
  filter.Allow({Number(SYS_sigaltstack)});
  for (const std::uint32_t request : {ARCH_SET_FS, ARCH_SET_GS, ARCH_SET_CPUID}) {
    filter.Allow({Number(SYS_arch_prctl), Argument(0, request)});
  }
  filter.Allow({Number(SYS_prctl), Argument(0, PR_SET_SYSCALL_USER_DISPATCH)});  // It can only refuse more calls.
  filter.Allow({Number(SYS_exit_group)});
  filter.Return(SECCOMP_RET_KILL_PROCESS);
  return filter;
}();

long Must(long result, StarterExit otherwise = StarterExit::kCannotStart) {
  if (result < 0) HostCall(SYS_exit_group, otherwise);
  return result;
}

// The node has made this process the leader of a group, and holds the pipe's other end.
void DieWithNode() {
  Must(HostCall(SYS_fcntl, kLifelinePipe, F_SETOWN, -HostCall(SYS_getpid)));
  Must(HostCall(SYS_fcntl, kLifelinePipe, F_SETSIG, SIGKILL));
  Must(HostCall(SYS_fcntl, kLifelinePipe, F_SETFL, O_ASYNC | O_NONBLOCK));
  char byte = 0;
  if (HostCall(SYS_read, kLifelinePipe, &byte, 1) == 0) Must(-1);  // It has died already.
}

// A test costs only a retry, so a host that is out of memory should take it rather than the node.
void VolunteerForOomKiller() {
  const long file = HostCall(SYS_open, +"/proc/self/oom_score_adj", O_WRONLY);
  if (file >= 0) HostCall(SYS_write, file, +"1000", 4);
}

// All signals are blocked until the kernel has taken those that it uses.
void IgnoreOutsideSignals() {
  static constexpr long kIgnore[4] = {1};  // Linux's own form of a sigaction, with SIG_IGN.
  for (const int signal : kOutsideSignals) Must(HostCall(SYS_rt_sigaction, signal, +kIgnore, 0, sizeof(long)));
}

void Seal() {
  const sock_fprog program = {kFilter.size, const_cast<sock_filter*>(kFilter.program)};
  Must(HostCall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1), StarterExit::kCannotFilter);
  Must(HostCall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &program), StarterExit::kCannotFilter);
}

}  // namespace

extern "C" [[noreturn, gnu::force_align_arg_pointer]] void _start() {
  DieWithNode();
  IgnoreOutsideSignals();
  Must(HostCall(SYS_prctl, PR_SET_NAME, +"tine-command"));
  Must(HostCall(SYS_prctl, PR_SET_TSC, PR_TSC_SIGSEGV));
  static constexpr rlimit kNoCore = {1, 1};  // Linux pipes a core dump to a program unless the limit is 1.
  HostCall(SYS_setrlimit, RLIMIT_CORE, &kNoCore);
  Must(HostCall(SYS_mmap, kKernelAddress, kKernelBytes + kLaunchBytes, PROT_READ | PROT_WRITE | PROT_EXEC,
                MAP_FIXED | MAP_SHARED, kSharedFile, 0));
  const Launch& launch = *reinterpret_cast<const Launch*>(kKernelAddress + kKernelBytes);
  VolunteerForOomKiller();
  Must(HostCall(SYS_close_range, 0, kMessagesPipe - 1));
  Must(HostCall(SYS_close_range, kFirstImageFile + launch.image_count, ~0U));
  Seal();
  Must(HostCall(SYS_munmap, 0, kKernelAddress));
  // This takes the stack away, and the vDSO.
  asm volatile("syscall; jmp *%%rbx"
               :
               : "a"(SYS_munmap), "D"(kStarterEnd), "S"(kAddressLimit - kStarterEnd), "b"(launch.entry));
  __builtin_unreachable();
}

}  // namespace tine
