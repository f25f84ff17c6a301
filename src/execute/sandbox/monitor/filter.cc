// The seccomp filter. It is raw BPF because it depends on the instruction pointer, which libseccomp cannot test.

#include <asm/prctl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <cstddef>
#include <initializer_list>

#include "execute/sandbox/monitor/monitor.h"

namespace tine::monitor {
namespace {

// That 32 bits of seccomp_data have a value.
struct Test {
  std::uint32_t offset;
  std::uint32_t value;
};

// Only the low half is tested. Each argument that we test is an int to the kernel, or has no bits that matter above.
constexpr Test Argument(std::uint32_t index, std::uint32_t value) {
  return {static_cast<std::uint32_t>(offsetof(seccomp_data, args) + 8 * index), value};
}
constexpr Test Number(std::uint32_t number) { return {offsetof(seccomp_data, nr), number}; }

struct Filter {
  constexpr void Add(std::uint16_t code, std::uint32_t value, std::size_t skip_if = 0, std::size_t skip_unless = 0) {
    program[size++] = {code, static_cast<std::uint8_t>(skip_if), static_cast<std::uint8_t>(skip_unless), value};
  }
  constexpr void Return(std::uint32_t verdict) { Add(BPF_RET | BPF_K, verdict); }
  constexpr void Require(Test test, std::uint32_t otherwise) {
    Add(BPF_LD | BPF_W | BPF_ABS, test.offset);
    Add(BPF_JMP | BPF_JEQ | BPF_K, test.value, 1, 0);
    Return(otherwise);
  }
  constexpr void Allow(std::initializer_list<Test> tests) {
    std::size_t left = tests.size();
    for (const Test& test : tests) {
      Add(BPF_LD | BPF_W | BPF_ABS, test.offset);
      Add(BPF_JMP | BPF_JEQ | BPF_K, test.value, 0, 2 * --left + 1);
    }
    Return(SECCOMP_RET_ALLOW);
  }
  // For a call whose second and third arguments must be equal in all their bits. No later rule can allow it.
  constexpr void AllowIfSizesMatch(std::uint32_t number, Test test) {
    constexpr std::size_t kInstructions = 14;
    Add(BPF_LD | BPF_W | BPF_ABS, Number(number).offset);
    Add(BPF_JMP | BPF_JEQ | BPF_K, number, 0, kInstructions);
    for (const std::uint32_t half : {0, 4}) {
      Add(BPF_LD | BPF_W | BPF_ABS, Argument(1, 0).offset + half);
      Add(BPF_MISC | BPF_TAX, 0);
      Add(BPF_LD | BPF_W | BPF_ABS, Argument(2, 0).offset + half);
      Add(BPF_JMP | BPF_JEQ | BPF_X, 0, 1, 0);
      Return(SECCOMP_RET_KILL_PROCESS);
    }
    Require(test, SECCOMP_RET_KILL_PROCESS);
    Return(SECCOMP_RET_ALLOW);
  }

  sock_filter program[176] = {};
  std::uint16_t size = 0;
};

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
