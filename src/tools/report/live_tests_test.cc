#include "tools/report/live_tests.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;

TestCase Took(std::string name, std::chrono::seconds time) { return {.name = std::move(name), .cpu_time = time}; }
TestCase Pending(std::string name, std::optional<std::chrono::seconds> running_for = {}) {
  return {.name = std::move(name), .is_pending = true, .running_for = running_for};
}

TEST(TimeLeft, IsThatOfTheLongestTestByItsLastRun) {
  EXPECT_EQ(EstimateTimeLeft({Pending("a", 40s), Pending("b", 1s)}, {Took("b", 2s), Took("a", 100s)}), 60s);
}

TEST(TimeLeft, SharesWaitingTestsAmongTheBusySlots) {
  EXPECT_EQ(EstimateTimeLeft({Took("a", 10s), Pending("b", 5s), Pending("c", 5s), Pending("d"), Pending("e")}, {}),
            15s);
}

TEST(TimeLeft, IsNotGuessedWithoutGrounds) {
  EXPECT_FALSE(EstimateTimeLeft({Pending("a", 5s), Pending("b")}, {}));
  EXPECT_FALSE(EstimateTimeLeft({Pending("hung", 500s)}, {Took("hung", 10s)}));
  EXPECT_FALSE(EstimateTimeLeft({Took("a", 1s), Pending("hung", 500s), Pending("behind")}, {}));
}

}  // namespace
}  // namespace tine
