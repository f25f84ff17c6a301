#include "cluster/etcd/continuity.h"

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

TEST_F(ContinuityTest, ANewTermIsAnElectionOnlyAmongSeveralMembersAndWithNoLongSilence) {
  continuity_.OnTerm(2, /*would_see_restart=*/true, At(1));
  continuity_.OnTerm(3, /*would_see_restart=*/true, At(2));
  EXPECT_FALSE(Broke());
  continuity_.OnTerm(4, /*would_see_restart=*/false, At(3));
  EXPECT_TRUE(Broke());
  continuity_.OnTerm(5, /*would_see_restart=*/true, At(20));
  EXPECT_TRUE(Broke());
}

TEST_F(ContinuityTest, ALogThatHasStartedAgainIsABreakHoweverMuchIsWrittenToIt) {
  const auto report = [&](std::int64_t revision, std::int64_t index, int time) {
    continuity_.OnProgress({.revision = revision, .applied = index, .committed = index}, At(time), At(time));
  };
  report(30, 40, 1);
  report(31, 41, 2);
  EXPECT_FALSE(Broke());
  report(30 + 1000, 4 + 1000, 3);
  EXPECT_TRUE(Broke());
}

}  // namespace
}  // namespace tine::etcd
