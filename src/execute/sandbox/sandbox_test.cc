#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "execute/program/processor.h"
#include "execute/sandbox/test_sandbox.h"

namespace tine {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr std::uint64_t kOnes = ~0ULL;

struct RegisterDump {
  std::array<std::uint64_t, 16> general;  // rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8...
  std::array<std::uint64_t, 64> vector;
  std::uint32_t mxcsr;
  std::uint16_t x87_status;
  std::array<std::uint8_t, 5> flags;
  std::int8_t direction;
};

TEST_F(SandboxTest, GateCarriesArgumentsAndAnswers) {
  const auto call = Expect<GateCall>(Run("Echo", 3, 4));
  EXPECT_EQ(call.call, 3);
  EXPECT_EQ(call.arguments, 4);
  for (std::uint64_t i = 0; i < 10'000; ++i) ASSERT_EQ(Expect<GateCall>(sandbox_->Return(i)).call, i);
  EXPECT_GT(sandbox_->cpu_time().count(), 0);
}

TEST_F(SandboxTest, ParkedScratchComesBackAnywhereWhateverTheOrder) {
  sandbox_->MapScratch(HeapBlock(1), 2 * kBlock, /*populate=*/true);
  sandbox_->MapScratch(HeapBlock(7), 3 * kBlock, /*populate=*/true);
  Expect<GateCall>(Run("Store", HeapBlock(1).begin, 1));
  Expect<GateCall>(Run("Store", HeapBlock(7).begin, 7));
  sandbox_->ParkScratch(HeapBlock(1), 2 * kBlock);
  sandbox_->UnparkScratch(HeapBlock(3), 2 * kBlock);
  sandbox_->ParkScratch(HeapBlock(7), 3 * kBlock);
  sandbox_->UnparkScratch(HeapBlock(4), 3 * kBlock);  // It continues the last but one, and must still follow the last.
  Expect<GateCall>(Run("Store", HeapBlock(4).begin + 8, 4));
  EXPECT_EQ(Expect<GateCall>(Run("Load", HeapBlock(3).begin)).call, 1);
  EXPECT_EQ(Expect<GateCall>(Run("Load", HeapBlock(4).begin)).call, 7);
  EXPECT_EQ(ReadScratch<std::uint64_t>(3 * kBlock + 8), 4);
  for (const abi::Address gone : {HeapBlock(1).begin, HeapBlock(7).begin, monitor::kParking + 3 * kBlock}) {
    Expect<PageFault>(Run("Load", gone));
  }
}

class PrivatePagesTest : public SandboxTest {
 protected:
  void SetUp() override {
    if (sandbox_->private_pages() == nullptr) GTEST_SKIP() << "this host allows none";
    ASSERT_TRUE(arena_.WriteAt(0, Bytes(kBlock, 7)));
    sandbox_->MapPrivateArena(HeapBlock(1), 0);
    sandbox_->MapPrivateZeros({kFirst + abi::kMarksOffset, kFirst + kBlock + abi::kMarksOffset});
  }

  std::vector<abi::Address> Copies() {
    std::vector<abi::Address> pages;
    EXPECT_TRUE(sandbox_->Flush() && sandbox_->private_pages()->Find(HeapBlock(1), pages));
    return pages;
  }

  static constexpr abi::Address kFirst = HeapBlock(1).begin;
  static constexpr abi::Range kThirdPage = {kFirst + 2 * monitor::kPageBytes, kFirst + 3 * monitor::kPageBytes};
};

TEST_F(PrivatePagesTest, AreThoseWrittenOrMarkedAndNotThoseRead) {
  Expect<GateCall>(Run("Load", kFirst));
  EXPECT_THAT(Copies(), testing::IsEmpty());
  Expect<GateCall>(Run("Store", kThirdPage.begin + 8, 1));
  Expect<GateCall>(Run("Store", kThirdPage.end + abi::kMarksOffset, kOnes));
  EXPECT_THAT(Copies(), ElementsAre(kThirdPage.begin, kThirdPage.end));
  sandbox_->DropCopies(kThirdPage);
  EXPECT_THAT(Copies(), ElementsAre(kThirdPage.end));
  EXPECT_EQ(Expect<GateCall>(Run("Load", kThirdPage.begin + 8)).call, 0x0707'0707'0707'0707);
}

TEST_F(PrivatePagesTest, PassThroughTheTrayBothWays) {
  Expect<GateCall>(Run("Store", kThirdPage.begin, 1));
  Expect<GateCall>(Run("Store", kThirdPage.begin + abi::kMarksOffset, kOnes));
  sandbox_->CopyToTray(kThirdPage.begin, 0, /*skips_zeros=*/false);
  ASSERT_TRUE(sandbox_->Flush());
  monitor::Tray& tray = sandbox_->tray();
  EXPECT_THAT((std::array{tray.contents[0], tray.contents[8], tray.marks[0], tray.marks[8]}),
              ElementsAre(1, 7, 255, 0));
  EXPECT_EQ(tray.lines[0], 1);
  EXPECT_EQ(tray.contents[64], 7);
  tray.contents[0] = 2;
  sandbox_->RestoreFromTray(kThirdPage, 0);
  EXPECT_EQ(Expect<GateCall>(Run("Load", kThirdPage.begin)).call, 2);
  EXPECT_EQ(Expect<GateCall>(Run("Load", kThirdPage.begin + abi::kMarksOffset)).call, 0);
}

TEST_F(PrivatePagesTest, CanBeMeasuredWhileTheProgramRuns) {
  sandbox_->SetTimer(std::chrono::milliseconds(1));
  Expect<TimerExpired>(Run("Spin"));
  Expect<TimerExpired>(sandbox_->Continue());
  EXPECT_GT(sandbox_->private_pages()->Measure().value().copy_bytes, 0);
}

TEST_F(SandboxTest, NoTurnIsLostOrRepeatedWhileTheProcessIsStoppedAndContinued) {
  const std::jthread pauser([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const int signal : {SIGSTOP, SIGCONT}) kill(sandbox_->pid(), signal);
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  });
  Expect<GateCall>(Run("Echo"));
  for (std::uint64_t i = 0; i < 20'000; ++i) ASSERT_EQ(Expect<GateCall>(sandbox_->Return(i)).call, i);
}

TEST_F(SandboxTest, WorksOnAHostThatAllowsNoHandOver) {
  // A thread can have only one listener, and this takes it, as some containers do.
  Fd taken;
  std::jthread([&] {
    sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
    const sock_fprog all = {1, &allow};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    taken = Fd(static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &all)));
    EXPECT_FALSE(HandOver::With([] {}));
    Restart();
  }).join();
  Expect<GateCall>(Run("Echo"));
  for (std::uint64_t i = 0; i < 10'000; ++i) ASSERT_EQ(Expect<GateCall>(sandbox_->Return(i)).call, i);
  sandbox_->Kill();
  EXPECT_FALSE(sandbox_->Return(0));
}

TEST_F(SandboxTest, AFaultIsTriedAgainOnceItsBlockIsMapped) {
  ASSERT_TRUE(arena_.WriteAt(kBlock + 8, AsBytes("A")));
  const abi::Address address = HeapBlock(5).begin + 8;
  const auto read = Expect<PageFault>(Run("Load", address));
  EXPECT_EQ(std::tuple(read.address, read.write, read.instruction),
            std::tuple(address, false, SpecimenAddress("Load")));
  sandbox_->MapArena(HeapBlock(5), kBlock);
  EXPECT_EQ(Expect<GateCall>(sandbox_->Continue()).call, 'A');

  EXPECT_TRUE(Expect<PageFault>(Run("Store", address, 77)).write);
  sandbox_->MapZeros(HeapBlock(5));
  EXPECT_TRUE(Expect<PageFault>(sandbox_->Continue()).write);
  sandbox_->MapScratch(HeapBlock(5), 2 * kBlock, /*populate=*/false);
  Expect<GateCall>(sandbox_->Continue());
  EXPECT_EQ(ReadScratch<std::uint64_t>(2 * kBlock + 8), 77);

  sandbox_->ReleaseScratch(2 * kBlock, kBlock);
  EXPECT_EQ(Expect<GateCall>(Run("Load", address)).call, 0);
}

TEST_F(SandboxTest, TheStackMayBeUnmappedDuringAGateCall) {
  Expect<GateCall>(Run("Echo"));
  sandbox_->Unmap(kStack);
  EXPECT_TRUE(kStack.Contains(Expect<PageFault>(sandbox_->Return(9)).address));
  sandbox_->MapScratch(kStack, kBlock, /*populate=*/false);
  EXPECT_EQ(Expect<GateCall>(sandbox_->Continue()).call, 9);
}

TEST_F(SandboxTest, MakesAnyNumberOfChangesInOrder) {
  constexpr std::uint64_t kCount = 2 * monitor::kMaxChanges + 10;
  ASSERT_TRUE(arena_.WriteAt(0, AsBytes("A")));
  for (std::uint64_t i = 1; i <= kCount; ++i) sandbox_->MapArena(HeapBlock(i), 0);
  sandbox_->Unmap(HeapBlock(1));
  sandbox_->Unmap(HeapBlock(2));
  Expect<PageFault>(Run("Load", HeapBlock(2).begin));
  for (std::uint64_t i = 3; i <= kCount; ++i) ASSERT_EQ(Expect<GateCall>(Run("Load", HeapBlock(i).begin)).call, 'A');
}

TEST_F(SandboxTest, SegmentBasesAreTheThreadPointerAndTheMarks) {
  sandbox_->SetThreadPointer(HeapBlock(7).begin);
  EXPECT_EQ(Expect<PageFault>(Run("LoadThreadLocal", 16)).address, HeapBlock(7).begin + 16);
  sandbox_->SetThreadPointer(kOnes);
  EXPECT_EQ(Expect<PageFault>(Run("LoadThreadLocal", 16)).address, 16);
  EXPECT_EQ(Expect<PageFault>(Run("Mark", kHeap)).address, kHeap + abi::kMarksOffset);
}

TEST_F(SandboxTest, EnterLeavesNothingOfAnAbandonedCallOrFault) {
  for (const abi::Address fault_at : {0, 8}) {
    ASSERT_TRUE(Run("Soil", fault_at));
    Expect<GateCall>(Run("Dump", 1, 2));
    const auto dump = ReadScratch<RegisterDump>(0);
    EXPECT_THAT(dump.general, ElementsAre(0, 0, 0, 0, kStackTop - 8, 0, 2, 1, 0, 0, 0, 0, 0, 0, 0, 0));
    EXPECT_THAT(dump.vector, Each(0));
    EXPECT_THAT(dump.flags, Each(0));
    EXPECT_EQ(std::tuple(dump.mxcsr, dump.x87_status, dump.direction), std::tuple(0x1f80, 0, 1));
  }
}

TEST_F(SandboxTest, AFaultAndTheGateKeepWhatTheyPromiseAndLeakNothing) {
  Expect<PageFault>(Run("Soil", HeapBlock(1).begin));
  sandbox_->MapZeros(HeapBlock(1));
  Expect<GateCall>(sandbox_->Continue());
  Expect<GateCall>(sandbox_->Return(5));
  const auto dump = ReadScratch<RegisterDump>(0);
  EXPECT_THAT(dump.general,
              ElementsAre(5, 0, 0, kOnes, kStackTop - 16, kOnes, 0, 0, 0, 0, 0, 0, kOnes, kOnes, kOnes, kOnes));
  EXPECT_THAT(dump.vector, Each(kOnes));
  EXPECT_THAT(dump.flags, Each(0));
  EXPECT_EQ(dump.mxcsr, 0x7f80);
  EXPECT_THAT(sandbox_->scratch().subspan(kBlock, kBlock - 24), Each(0)) << "the stack, below the return address";
}

TEST_F(SandboxTest, ACallCanBeAnsweredAfterOtherCodeHasRunOrFaulted) {
  const auto dump_after = [&](auto meanwhile) {
    Expect<GateCall>(Run("Soil", kHeap));
    meanwhile();
    Expect<GateCall>(sandbox_->Return(5));
    return ToBytes(sandbox_->scratch().first(sizeof(RegisterDump)));
  };
  const Bytes expected = dump_after([] {});
  for (const abi::Address loaded : {kHeap, HeapBlock(1).begin}) {
    const auto run_other_code = [&] {
      const monitor::Caller caller = sandbox_->caller();
      ASSERT_TRUE(sandbox_->Enter(SpecimenAddress("Load"), kStackTop - 4096, loaded, 0));
      sandbox_->SetCaller(caller);
    };
    EXPECT_EQ(dump_after(run_other_code), expected);
  }
}

TEST_F(SandboxTest, EverySystemCallGoesToTheProgramsOwnHandler) {
  for (std::uint64_t number = 0; number < 600; ++number) {
    const auto call = Expect<GateCall>(Run("Syscall", number));
    ASSERT_EQ(std::pair(call.call, call.arguments), std::pair(number, SpecimenAddress("AfterSyscall")));
  }
  for (const std::uint64_t number : {0x4000'0001UL, kOnes}) {
    EXPECT_EQ(Expect<GateCall>(Run("Syscall", number)).call, number);
  }
}

TEST_F(SandboxTest, CpuidAndXgetbvComeFromTheTable) {
  const auto features = Expect<GateCall>(Run("Cpuid", 1));
  EXPECT_EQ(features.call, AnswerCpuid(1, 0).ebx);
  EXPECT_EQ(features.arguments, AnswerCpuid(1, 0).ecx);
  EXPECT_EQ(Expect<GateCall>(Run("Xgetbv")).call, kEnabledStateComponents);
}

TEST_F(SandboxTest, TheX87EnvironmentTellsNothingOfTheProcessor) {
  EXPECT_TRUE(Expect<PageFault>(Run("StoreX87Environment", HeapBlock(1).begin, 6)).write);
  sandbox_->MapScratch(HeapBlock(1), 2 * kBlock, /*populate=*/false);
  EXPECT_EQ(Expect<GateCall>(sandbox_->Continue()).call, 0);
  EXPECT_THAT((ReadScratch<std::array<std::uint32_t, 7>>(2 * kBlock + 16)),
              ElementsAre(0xffff'037f, 0xffff'3800, 0xffff'3fff, 0, 0, 0, 0xffff'0000));
}

}  // namespace
}  // namespace tine
