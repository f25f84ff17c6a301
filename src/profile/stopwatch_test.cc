#include "profile/stopwatch.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Phase;

void Spin(const Stopwatch& stopwatch, std::chrono::nanoseconds time) {
  for (const auto end = stopwatch.ReadProcessorTime() + time; stopwatch.ReadProcessorTime() < end;) continue;
}

TEST(Stopwatch, OnlyTheInnermostScopeCounts) {
  Stopwatch stopwatch;
  const PhaseScope paging(kPaging);
  {
    const PhaseScope data(kData);
    const auto before = stopwatch.Read()[kPaging];
    Spin(stopwatch, 2ms);
    EXPECT_EQ(stopwatch.Read()[kPaging], before);
  }
  const auto waited = stopwatch.Read()[kData];
  EXPECT_GT(waited, 1ms);
  EXPECT_EQ(stopwatch.Read()[kData], waited);
}

TEST(Stopwatch, AChildOnItsParentsThreadIsNotChargedToTheParent) {
  Stopwatch parent;
  {
    const Stopwatch child;
    const PhaseScope paging(kPaging);
    Spin(child, 50ms);
  }
  EXPECT_GT(parent.Read()[kJoin], 49ms);
  EXPECT_EQ(parent.Read()[kPaging], 0ms);
  EXPECT_LT(parent.ReadProcessorTime(), 50ms);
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

TEST(Apportion, SpinningNeverMakesMoreTimeThanPassed) {
  PhaseTimes read;
  read[kProgram] = 1s;
  read[kMerging] = 1s;
  EXPECT_EQ(Apportion(read, read, {.program = 2s, .node = 2s}), read);
}

}  // namespace
}  // namespace tine
