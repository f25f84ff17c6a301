#include "compute/engine/quick_joins.h"

#include <gtest/gtest.h>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

class QuickJoinsTest : public testing::Test {
 protected:
  bool ForkAndJoinAfter(std::chrono::nanoseconds gap, std::uint32_t count = 1) {
    const bool guess = joins_.OnFork(count, now_);
    joins_.OnJoin(now_ += gap);
    return guess;
  }

  QuickJoins joins_;
  QuickJoins::Time now_;
};

TEST_F(QuickJoinsTest, ExpectsAJoinOnlyOfASingleChildAfterSeveralQuickOnes) {
  EXPECT_FALSE(ForkAndJoinAfter(10us));
  for (int i = 0; i < 20; ++i) ForkAndJoinAfter(10us);
  EXPECT_TRUE(ForkAndJoinAfter(10us));
  EXPECT_FALSE(ForkAndJoinAfter(10us, /*count=*/2));
}

TEST_F(QuickJoinsTest, AParentThatNowAndThenWorksBesideItsChildIsSeldomMisjudged) {
  int delayed = 0;
  for (int round = 0; round < 100; ++round) {
    for (int i = 0; i < 50; ++i) ForkAndJoinAfter(10us);
    delayed += ForkAndJoinAfter(1s);
  }
  EXPECT_LE(delayed, 3);
}

}  // namespace
}  // namespace tine::engine
