#include "base/profile/stopwatch.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <ctime>
#include <thread>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Phase;

void Spin(std::chrono::microseconds processor_time) {
  static_assert(CLOCKS_PER_SEC == 1'000'000);
  for (const auto end = std::clock() + processor_time.count(); std::clock() < end;) continue;
}

TEST(Stopwatch, OnlyTheInnermostScopeCounts) {
  Stopwatch stopwatch;
  const PhaseScope paging(kPaging);
  {
    const PhaseScope data(kData);
    const auto before = stopwatch.Read()[kPaging];
    Spin(2ms);
    EXPECT_EQ(stopwatch.Read()[kPaging], before);
  }
  const auto waited = stopwatch.Read()[kData];
  EXPECT_GT(waited, 1ms);
  EXPECT_EQ(stopwatch.Read()[kData], waited);
}

TEST(Stopwatch, AChildOnItsParentsThreadIsNotChargedToTheParent) {
  Stopwatch parent;
  Spin(1ms);
  {
    Stopwatch child;
    const PhaseScope paging(kPaging);
    Spin(50ms);
    child.Read();
    EXPECT_GT(child.TakeProcessorTime(0ms), 49ms);
  }
  EXPECT_GT(parent.Read()[kJoin], 49ms);
  EXPECT_EQ(parent.Read()[kPaging], 0ms);
  EXPECT_LT(parent.TakeProcessorTime(0ms), 50ms);
}

TEST(Stopwatch, TinyTasksTogetherAreChargedNoMoreThanTheirThreadUsed) {
  prctl(PR_SET_TIMERSLACK, 1);  // So that a sleep is short enough for a tiny task.
  const auto start = std::clock();
  std::chrono::nanoseconds charged{};
  for (int i = 0; i < 1000; ++i) {
    Stopwatch stopwatch;
    std::this_thread::sleep_for(50us);
    stopwatch.Read();
    charged += stopwatch.TakeProcessorTime(0ms);
  }
  EXPECT_LT(charged, (std::clock() - start) * 1us + 5ms);
}

TEST(Apportion, TheSandboxsKernelTimeIsPagingAndTimeWithoutAProcessorIsAStall) {
  PhaseTimes read;
  read[kProgram] = 10s;
  read[kPaging] = 2s;
  read[kMerging] = 6s;
  read[kData] = 7s;
  const PhaseTimes times = Apportion(read, read, {.program = 3s, .kernel = 1s, .node = 4s});
  EXPECT_EQ(times[kProgram], 3s);
  EXPECT_EQ(times[kPaging], 2s);
  EXPECT_EQ(times[kMerging], 3s);
  EXPECT_EQ(times[kStalled], 10s);
  EXPECT_EQ(times[kData], 7s);
}

TEST(Apportion, SwitchingIsSharedByCallsAndFaultsButAFewCallsCostLittle) {
  PhaseTimes read;
  read[kProgram] = 10s;
  const PhaseTimes busy = Apportion(read, read, {.kernel = 2s, .node = 2s, .faults = 100'000, .calls = 300'000});
  EXPECT_EQ(busy[kOverhead], 3s);
  EXPECT_EQ(busy[kPaging], 1s);
  EXPECT_GT(Apportion(read, read, {.kernel = 2s, .calls = 10})[kPaging], 1999ms);
}

TEST(Apportion, SpinningNeverMakesMoreTimeThanPassed) {
  PhaseTimes read;
  read[kProgram] = 1s;
  read[kMerging] = 1s;
  EXPECT_EQ(Apportion(read, read, {.program = 2s, .node = 2s}), read);
}

}  // namespace
}  // namespace tine
