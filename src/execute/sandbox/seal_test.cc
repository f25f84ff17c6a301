// What a sandbox cannot do to its host, and what its host can do to it.

#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "execute/sandbox/test_sandbox.h"

namespace tine {
namespace {

using testing::HasSubstr;

class SealTest : public SandboxTest {
 protected:
  using SyscallWords = std::array<std::uint64_t, 7>;

  // Searches the monitor for `syscall; ret`, as an attacker would.
  abi::Address FindSyscallInMonitor() {
    abi::Address address = abi::kMonitor.begin;
    while ((std::get<GateCall>(Run("Load", address).value()).call & 0xff'ffff) != 0xc3'050f) ++address;
    return address;
  }

  Result<Stop> SyscallAt(abi::Address instruction, const SyscallWords& words) {
    std::memcpy(sandbox_->scratch().data(), &words, sizeof words);
    return Run("SyscallAt", instruction, kHeap);
  }

  // The sandbox has then used more processor time than starting takes.
  void WaitUntilSpinning() {
    while (sandbox_->cpu_time() < std::chrono::milliseconds(20)) std::this_thread::yield();
  }
};

TEST_F(SealTest, AProgramThatJumpsIntoTheMonitorStillCannotReachTheHost) {
  const abi::Address instruction = FindSyscallInMonitor();
  EXPECT_EQ(Expect<GateCall>(SyscallAt(instruction, {SYS_munmap, HeapBlock(1).begin, kBlock})).call, 0);

  constexpr std::uint64_t kShared = MAP_FIXED | MAP_SHARED;
  constexpr std::uint64_t kPrivate = MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS;
  std::vector<SyscallWords> attacks = {
      {SYS_mmap, kHeap, kBlock, PROT_READ | PROT_EXEC, kShared, monitor::kScratchFile},
      {SYS_mmap, kHeap, kBlock, PROT_READ | PROT_WRITE, kShared, monitor::kArenaFile},
      {SYS_mmap, kHeap, kBlock, PROT_READ | PROT_WRITE, kPrivate, ~0ULL},
      {SYS_mprotect, kHeap, kBlock, PROT_READ | PROT_WRITE | PROT_EXEC},
      {SYS_mprotect, kHeap, kBlock, PROT_READ | PROT_EXEC},
      {SYS_mprotect, kHeap, kBlock, PROT_WRITE},
      {SYS_mprotect, kHeap, kBlock, PROT_EXEC},
      {SYS_mmap, kHeap, kBlock, PROT_READ | PROT_WRITE | PROT_EXEC, kPrivate | MAP_NORESERVE, ~0ULL},
      {SYS_mremap, kHeap, kBlock, 2 * kBlock, MREMAP_MAYMOVE | MREMAP_FIXED, HeapBlock(2).begin},
      {SYS_mremap, kHeap, kBlock, kBlock + (1ULL << 32), MREMAP_MAYMOVE | MREMAP_FIXED, HeapBlock(2).begin},
      {SYS_mremap, kHeap, kBlock, kBlock, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, HeapBlock(2).begin},
      {SYS_madvise, kHeap, kBlock, MADV_REMOVE},
      {SYS_process_madvise, monitor::kArenaFile, kHeap, 1, MADV_DONTNEED},
      {SYS_prctl, PR_SET_DUMPABLE, 1},
      {SYS_write, monitor::kScratchFile, kHeap, 1},
      {0x4000'0000 | SYS_write, monitor::kReportsPipe, kHeap, 1},
  };
  constexpr std::uint64_t kUretprobe = 335, kUprobe = 336;  // No filter sees these.
  for (std::uint64_t number = 0; number < 470; ++number) {
    const std::array<std::uint64_t, 6> harmless = {SYS_munmap,     SYS_mprotect, SYS_rt_sigreturn,
                                                   SYS_exit_group, kUretprobe,   kUprobe};
    if (!std::ranges::count(harmless, number)) attacks.push_back({number});
  }
  for (const SyscallWords& attack : attacks) {
    Restart();
    const Result<Stop> stop = SyscallAt(instruction, attack);
    ASSERT_FALSE(stop) << "system call " << attack[0];
    ASSERT_THAT(stop.error().message, HasSubstr("trying to reach the host")) << "system call " << attack[0];
  }
}

TEST_F(SealTest, AProgramThatJumpsIntoTheMonitorGetsOnlySoMuchPrivateMemory) {
  const abi::Address instruction = FindSyscallInMonitor();
  constexpr std::uint64_t kFlags = MAP_FIXED | MAP_PRIVATE | MAP_NORESERVE | MAP_ANONYMOUS;
  const SyscallWords attack = {SYS_mmap, HeapBlock(1).begin, 4 * kPrivateBytes, PROT_READ | PROT_WRITE, kFlags, ~0ULL};
  EXPECT_EQ(Expect<GateCall>(SyscallAt(instruction, attack)).call, -std::uint64_t{ENOMEM});
}

TEST_F(SealTest, AProgramThatJumpsIntoTheMonitorCanMakeNothingWritableThatOthersSee) {
  const abi::Address instruction = FindSyscallInMonitor();
  sandbox_->MapArena(HeapBlock(1), 0);
  for (const abi::Address page : {HeapBlock(1).begin, SpecimenAddress("Spin") / 4096 * 4096, abi::kImage.begin}) {
    const SyscallWords attack = {SYS_mprotect, page, 4096, PROT_READ | PROT_WRITE};
    EXPECT_EQ(Expect<GateCall>(SyscallAt(instruction, attack)).call, -std::uint64_t{EACCES});
  }
  const abi::Range zeros = {HeapBlock(2).begin, HeapBlock(2).begin + 4 * kPrivateBytes};
  sandbox_->MapZeros(zeros);
  const SyscallWords attack = {SYS_mprotect, zeros.begin, zeros.size(), PROT_READ | PROT_WRITE};
  EXPECT_EQ(Expect<GateCall>(SyscallAt(instruction, attack)).call, -std::uint64_t{ENOMEM});
}

TEST_F(SealTest, A32BitSystemCallHiddenFromTheScanNeverRuns) {
  constexpr std::uint64_t kGetpid32 = 20;
  const Result<Stop> stop = SyscallAt(SpecimenAddress("Hidden") + 1, {kGetpid32});
  if (stop && std::holds_alternative<GateCall>(*stop)) EXPECT_EQ(std::get<GateCall>(*stop).call, kGetpid32);
}

TEST_F(SealTest, ScribblingOnTheMonitorCannotHarmTheNode) {
  abi::Address end = abi::kMonitor.begin;
  while (std::holds_alternative<GateCall>(Run("Load", end).value())) end += 4096;
  const abi::Address control = end - offsetof(monitor::Control, tray);  // The tray is closed.
  std::mt19937_64 random(1);
  for (abi::Address address = control; address < control + offsetof(monitor::Control, changes); address += 8) {
    Restart();
    // The node may be left waiting, as it would by an endless loop.
    std::jthread impatient([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      sandbox_->Kill();
    });
    if (Run("Store", address, random())) std::ignore = Run("Cpuid");
  }
}

TEST_F(SealTest, NothingOfTheHostIsMapped) {
  // With and without randomisation, the kernel puts the first stack and the vDSO near here.
  EXPECT_EQ(Expect<PageFault>(Run("Load", monitor::kAddressLimit - 8)).address, monitor::kAddressLimit - 8);
  std::ifstream maps(fmt::format("/proc/{}/maps", sandbox_->pid()));  // Only root can read it.
  for (std::string line; std::getline(maps, line);) {
    EXPECT_THAT(line, testing::Not(testing::ContainsRegex("stack|vdso|vvar|heap|wx")));
  }
}

TEST_F(SealTest, ASignalFromOutsideIsAnErrorAndNeverACrash) {
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS, SIGABRT, SIGKILL}) {
    Restart();
    std::jthread sender([&] {
      WaitUntilSpinning();
      kill(sandbox_->pid(), signal);
    });
    EXPECT_FALSE(Run("Spin")) << signal;
    EXPECT_FALSE(Run("Echo")) << signal;
  }
}

TEST_F(SealTest, AMappingThatFailsIsAnError) {
  sandbox_->MapArena(HeapBlock(1), 1);
  EXPECT_THAT(Run("Echo").error().message, HasSubstr("could not map"));
}

TEST_F(SealTest, OutlivesTerminalSignalsAndTheThreadThatStartedIt) {
  std::jthread([&] { Restart(); }).join();
  for (const int signal : {SIGINT, SIGQUIT, SIGHUP, SIGSTOP, SIGCONT}) kill(sandbox_->pid(), signal);
  Expect<GateCall>(Run("Echo"));
  EXPECT_EQ(getpgid(sandbox_->pid()), getpgrp());
}

TEST_F(SealTest, IsReaped) {
  const pid_t pid = sandbox_->pid();
  sandbox_.reset();
  EXPECT_EQ(waitpid(pid, nullptr, WNOHANG), -1);
}

TEST_F(SealTest, WorksWithoutRootAndDiesWithItsNodeEvenWhileSpinning) {
  sandbox_.reset();
  SpecimenAddress("Spin");  // Read while the build folder is within reach.
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  if (fork() == 0) {
    constexpr uid_t kNobody = 65534;
    if (getuid() == 0 && (setuid(kNobody) != 0 || prctl(PR_SET_DUMPABLE, 1) != 0)) _exit(1);
    Restart();
    std::jthread killer([&] {
      WaitUntilSpinning();
      raise(SIGKILL);
    });
    std::ignore = Run("Spin");
    _exit(1);
  }
  for (const char* who : {"the node", "its orphaned sandbox"}) {
    int status = 0;
    ASSERT_GT(wait(&status), 0) << who;
    EXPECT_EQ(WTERMSIG(status), SIGKILL) << who;
  }
}

}  // namespace
}  // namespace tine
