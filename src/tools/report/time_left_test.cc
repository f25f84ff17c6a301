#include "tools/report/time_left.h"

#include <gtest/gtest.h>

#include <queue>
#include <random>

namespace tine {
namespace {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

TestCase Took(const std::string& name, Duration time) {
  return {.name = name, .is_numbered = name.contains('-'), .cpu_time = time};
}

TestCase Pending(const std::string& name, std::optional<Duration> running_for = {}) {
  return {.name = name, .is_numbered = name.contains('-'), .is_pending = true, .running_for = running_for};
}

TEST(TimeLeft, IsThatOfTheLongestTestByItsLastRun) {
  EXPECT_EQ(EstimateTimeLeft({Pending("a", 40s), Pending("b", 1s)}, {Took("b", 2s), Took("a", 100s)}, {2, 40s}), 60s);
}

TEST(TimeLeft, SharesWaitingTestsAmongTheBusySlots) {
  const TestCases tests = {Took("a-1", 10s), Pending("a-2", 5s), Pending("a-3", 5s), Pending("a-4"), Pending("a-5")};
  EXPECT_EQ(EstimateTimeLeft(tests, {}, {2, 10s}), 15s);
}

TEST(TimeLeft, FollowsABenchThatHasGrownSlower) {
  EXPECT_EQ(EstimateTimeLeft({Took("a", 10s), Pending("b", 0s)}, {Took("a", 1s), Took("b", 3s)}, {1, 10s}), 30s);
}

TEST(TimeLeft, IsNotGuessedWithoutGrounds) {
  EXPECT_FALSE(EstimateTimeLeft({Pending("a", 5s), Pending("b")}, {}, {1, 5s}));
  EXPECT_FALSE(EstimateTimeLeft({Took("smoke", 1s), Pending("soak", 0s), Pending("boot")}, {}, {1, 1s}));
  EXPECT_FALSE(EstimateTimeLeft({Pending("hung", 500s)}, {Took("hung", 10s)}, {1, 500s}));
  EXPECT_FALSE(EstimateTimeLeft({Took("a-1", 1s), Pending("a-2", 500s), Pending("a-3")}, {}, {1, 501s}));
}

// Like tests on some slots. Each may be lent long before it starts, and hold its slot for longer than it computes.
TEST(TimeLeft, IsWithinAFactorOfTwoOrAbsent) {
  int figures = 0;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const std::uint64_t slots = 1 + random() % 8;
    const Duration overhead = std::array<Duration, 4>{0ms, 0ms, 1ms, 30ms}[random() % 4];
    const Duration lent_ahead = std::array<Duration, 3>{0ms, 0ms, 300ms}[random() % 3];
    const Duration now = 100ms + random() % 200 * 1ms;
    std::priority_queue<Duration, std::vector<Duration>, std::greater<>> free_at({}, std::vector<Duration>(slots));
    TestCases tests;
    Duration last_end{};
    for (int number = 0; number < 3000; ++number) {
      const Duration time = 500us + random() % 1000 * 1us;
      const Duration start = free_at.top();
      const Duration end = start + time + overhead;
      free_at.pop();
      free_at.push(end);
      last_end = std::max(last_end, end);
      const std::string name = fmt::format("a-{}", number);
      const Duration lent = std::max<Duration>(start - lent_ahead, 0s);
      tests.push_back(end <= now ? Took(name, time) : lent <= now ? Pending(name, now - lent) : Pending(name));
    }
    const std::optional<Duration> left = EstimateTimeLeft(tests, {}, {slots, now});
    if (!left) continue;
    ++figures;
    EXPECT_TRUE(*left * 2 >= last_end - now && *left <= (last_end - now) * 2) << "seed " << seed;
  }
  EXPECT_GE(figures, 100);
}

}  // namespace
}  // namespace tine
