#include "etcd/continuity.h"

#include <gtest/gtest.h>

#include <utility>

namespace tine::etcd {
namespace {

Deadline At(int seconds) { return Deadline(std::chrono::seconds(1000 + seconds)); }

// Its first connection was opened at 0, and answered then.
class ContinuityTest : public testing::Test {
 protected:
  ContinuityTest() {
    Answer(0, 0);
    EXPECT_TRUE(Broke());
  }
  void Answer(int opened, int time) { continuity_.OnAnswer(At(opened), At(time), At(time)); }
  bool Broke() { return std::exchange(breaks_, continuity_.CountBreaks()) != continuity_.CountBreaks(); }

  Continuity continuity_;
  std::uint64_t breaks_ = 0;
};

TEST_F(ContinuityTest, AnElectionIsNoBreakButALongSilenceIs) {
  Answer(3, 3);
  EXPECT_FALSE(Broke());
  Answer(20, 20);
  EXPECT_TRUE(Broke());
}

TEST_F(ContinuityTest, AQuickRestartIsABreak) {
  continuity_.OnClosed(At(1));
  Answer(2, 2);
  EXPECT_TRUE(Broke());
  Answer(3, 3);
  EXPECT_FALSE(Broke());
}

TEST_F(ContinuityTest, AnOldConnectionShowsThatOnlyAnotherMemberRestarted) {
  continuity_.OnClosed(At(1));
  Answer(2, 2);
  Answer(0, 3);
  Answer(0, 1000);
  EXPECT_FALSE(Broke());
}

TEST_F(ContinuityTest, AnAnswerThatLayUnreadShowsNothing) {
  continuity_.OnClosed(At(2));
  continuity_.OnAnswer(At(0), At(1), At(3));
  Answer(4, 4);
  EXPECT_TRUE(Broke());
}

}  // namespace
}  // namespace tine::etcd
