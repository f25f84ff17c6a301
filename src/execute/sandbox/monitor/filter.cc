// The seccomp filter. It is raw BPF because it depends on the instruction pointer, which libseccomp cannot test.

#include <asm/prctl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <cstddef>

#include "execute/sandbox/monitor/filter_program.h"
#include "execute/sandbox/monitor/monitor.h"

namespace tine::monitor {
namespace {

static_assert(abi::kMonitor.begin >> 32 == (abi::kMonitor.end - 1) >> 32, "the filter tests only the high half");

constexpr Filter kFilter = [] {
  Filter filter;
  filter.Require({offsetof(seccomp_data, arch), AUDIT_ARCH_X86_64}, SECCOMP_RET_KILL_PROCESS);
  filter.Require({offsetof(seccomp_data, instruction_pointer) + 4, abi::kMonitor.begin >> 32}, SECCOMP_RET_TRAP);

  // A hostile program can make each of these with any other arguments. Numbers of the x32 ABI match none of them.
  filter.Allow({Number(SYS_read), Argument(0, kOrdersPipe)});
  filter.Allow({Number(SYS_write), Argument(0, kReportsPipe)});
  filter.Allow({Number(SYS_pread64), Argument(0, kArenaFile)});
  filter.Allow({Number(SYS_rt_sigreturn)});
  filter.Allow({Number(SYS_munmap)});
  filter.Allow({Number(SYS_mprotect), Argument(2, PROT_READ)});
  filter.Allow({Number(SYS_mprotect), Argument(2, PROT_NONE)});
  // The arena and the image were opened only to be read, so the kernel lets no shared mapping of them be written.
  filter.Allow({Number(SYS_mprotect), Argument(2, PROT_READ | PROT_WRITE)});
  using enum Change::Kind;
  for (const Change::Kind kind :
       {kArena, kScratchToRead, kScratch, kPopulatedScratch, kZeros, kPrivateZeros, kPrivateArena}) {
    const auto [protection, flags, file] = ArgumentsFor(kind);
    filter.Allow({Number(SYS_mmap), Argument(2, protection), Argument(3, flags), Argument(4, file)});
  }
  filter.AllowIfSizesMatch(SYS_mremap, Argument(3, kMoveFlags));
  filter.Allow({Number(SYS_madvise), Argument(2, MADV_DONTNEED)});
  filter.Allow({Number(SYS_madvise), Argument(2, MADV_NOHUGEPAGE)});
  filter.Allow({Number(SYS_process_madvise), Argument(0, kThisProcess), Argument(3, MADV_DONTNEED)});
  filter.Allow({Number(SYS_timer_settime), Argument(0, kTimer), Argument(1, TIMER_ABSTIME)});
  filter.Allow({Number(SYS_prctl), Argument(0, PR_SET_DUMPABLE), Argument(1, 0)});
  filter.Allow({Number(SYS_arch_prctl), Argument(0, ARCH_SET_FS)});
  filter.Allow({Number(SYS_exit_group)});
  filter.Return(SECCOMP_RET_KILL_PROCESS);
  return filter;
}();

}  // namespace

bool InstallFilter() {
  // Recent kernels let two calls, meant for uprobes, past every filter. They can harm only their caller, but would make
  // its answer depend on the kernel. User dispatch, where there is any, raises the same SIGSYS for them as for others.
  Syscall(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, abi::kMonitor.begin, abi::kMonitor.size());

  const sock_fprog program = {kFilter.size, const_cast<sock_filter*>(kFilter.program)};
  return Syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1) == 0 &&
         Syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &program) == 0;
}

}  // namespace tine::monitor
