#include "cluster/etcd/charter.h"

#include <gtest/gtest.h>

namespace tine::etcd {
namespace {

using Phase = Charter::Phase;
using Step = Council::Step;

constexpr std::nullopt_t kUnheard = std::nullopt;

Charter Empty(std::uint64_t nonce) { return Charter::Empty(3, nonce); }

// Of the etcd whose founders had the nonces 10, 11 and 12, having seen these beats of theirs.
Charter Settled(std::uint64_t beats0 = 5, std::uint64_t beats1 = 5, std::uint64_t beats2 = 5) {
  return {.phase = Phase::kMember, .lineage = {{10, 11, 12}}, .stamps = {{0, beats0}, {0, beats1}, {0, beats2}}};
}

TEST(Council, TheFirstMemberFoundsOnlyOnceItKnowsThatAllAreEmpty) {
  EXPECT_EQ(Council(0, {Empty(10), Empty(11), kUnheard}).NextStep(), Step::kWait);
  EXPECT_EQ(Council(1, {Empty(10), Empty(11), Empty(12)}).NextStep(), Step::kWait);
  const Council all_empty(0, {Empty(10), Empty(11), Empty(12)});
  EXPECT_EQ(all_empty.NextStep(), Step::kFound);
  EXPECT_EQ(all_empty.Founding().lineage, Settled().lineage);
}

TEST(Council, AFounderJoinsAsAVoterButTheSameNodeWithANewDiskDoesNot) {
  const Council founder(1, {Settled(), Empty(11), kUnheard});
  EXPECT_EQ(founder.NextStep(), Step::kFound);
  EXPECT_EQ(founder.Founding().lineage, Settled().lineage);
  EXPECT_EQ(Council(1, {Settled(), Empty(99), kUnheard}).NextStep(), Step::kRejoin);
  EXPECT_EQ(Council(0, {Empty(98), Empty(99), Settled()}).NextStep(), Step::kRejoin);
}

TEST(Council, AMemberRunsOnlyOnceMostHaveHadTheirSay) {
  EXPECT_EQ(Council(0, {Settled(), kUnheard, kUnheard}).NextStep(), Step::kWait);
  EXPECT_EQ(Council(0, {Settled(), Settled(), kUnheard}).NextStep(), Step::kRun);
}

TEST(Council, OneWitnessProvesADiskOld) {
  EXPECT_EQ(Council(0, {Settled(5), Settled(4), Settled(5)}).NextStep(), Step::kRun);
  EXPECT_EQ(Council(0, {Settled(5), Settled(4), Settled(6)}).NextStep(), Step::kForget);
}

TEST(Council, StampsArePassedOnByThoseWhoHearThem) {
  EXPECT_EQ(Council(0, {Settled(5, 1, 1), Settled(2, 7, 9), kUnheard}).Informed().stamps, Settled(5, 7, 9).stamps);
}

TEST(Council, AMemberThatHasRejoinedIsAheadOfAllItsOldStamps) {
  const Charter rejoined = Council(0, {Empty(99), Settled(5), kUnheard}).Rejoined();
  EXPECT_EQ(Council(0, {rejoined, Settled(5), Settled(1000)}).NextStep(), Step::kRun);
}

TEST(Council, ADiskFromAnEarlierFoundingYieldsAndMisleadsNobody) {
  Charter ancient = Settled(99, 99, 99);
  ancient.lineage.founders = {1, 2, 3};
  EXPECT_EQ(Council(0, {ancient, Settled(), Settled()}).NextStep(), Step::kForget);
  EXPECT_EQ(Council(1, {ancient, Settled(), Settled()}).NextStep(), Step::kRun);
  EXPECT_EQ(Council(1, {ancient, Settled(), Settled()}).Informed().stamps, Settled().stamps);
}

TEST(Council, AMemberWithNoLogStartsOverAloneAndTheOthersFollowIt) {
  Charter founding = Council(0, {Empty(98), Empty(99), Settled()}).Restoring(1000);
  EXPECT_TRUE(founding.founds_alone());
  EXPECT_EQ(Council(0, {founding, Empty(99), Settled()}).NextStep(), Step::kRun);
  EXPECT_EQ(Council(1, {founding, Empty(99), kUnheard}).NextStep(), Step::kWait);
  EXPECT_EQ(Council(2, {founding, Empty(99), Settled()}).NextStep(), Step::kForget);
  founding.phase = Phase::kMember;
  EXPECT_EQ(Council(1, {founding, Empty(99), kUnheard}).NextStep(), Step::kRejoin);
}

TEST(Council, OfTwoThatStartedOverApartTheLaterPrevails) {
  const Charter earlier = Council(0, {Settled(), kUnheard, kUnheard}).Restoring(1000);
  const Charter later = Council(1, {kUnheard, Empty(99), kUnheard}).Restoring(2000);
  EXPECT_EQ(Council(0, {earlier, later, kUnheard}).NextStep(), Step::kForget);
  EXPECT_EQ(Council(1, {earlier, later, kUnheard}).NextStep(), Step::kRun);
}

TEST(Council, OneThatStartedOverLaterStaysWhileTheMajorityGivesWayToIt) {
  const Charter earlier = Council(0, {Settled(), kUnheard, kUnheard}).Restoring(1000);
  const Charter later = Council(2, {kUnheard, kUnheard, Empty(99)}).Restoring(2000);
  EXPECT_EQ(Council(0, {earlier, earlier, later}).NextStep(), Step::kForget);
  EXPECT_EQ(Council(2, {earlier, earlier, later}).NextStep(), Step::kRun);
}

TEST(Council, OneOfTwoThatStartedOverApartPrevailsThoughTheLastClockWasAhead) {
  Charter common = Settled();
  common.lineage.restorations = 9'000'000'000;
  const Charter one = Council(0, {common, kUnheard, kUnheard}).Restoring(1'000'123'456);
  const Charter other = Council(1, {kUnheard, common, kUnheard}).Restoring(2'000'654'321);
  EXPECT_NE(Council(0, {one, other, kUnheard}).NextStep(), Council(1, {one, other, kUnheard}).NextStep());
}

TEST(Council, StampsFromBeforeARecoveryDoNotProveItsLogOld) {
  const Charter restored = Council(0, {Settled(5), kUnheard, kUnheard}).Restoring(1000);
  const Charter joined = Council(1, {restored, Empty(99), Settled(20)}).Rejoined();
  const Charter informed = Council(1, {restored, joined, Settled(20)}).Informed();
  EXPECT_EQ(Council(0, {restored, informed, Settled(20)}).NextStep(), Step::kRun);
  EXPECT_EQ(Council(2, {restored, informed, Settled(20)}).NextStep(), Step::kForget);
}

TEST(Council, TheBestSurvivorRestoresAndTheOthersFollowIt) {
  Charter behind = Charter::Empty(5, 1), ahead = behind;
  behind.phase = ahead.phase = Phase::kMember;
  behind.lineage = ahead.lineage = {{1, 2, 3, 4, 5}};
  ahead.revision = 7;
  const Charter lost = Charter::Empty(5, 99);
  const Charter restoring = Council(1, {behind, ahead, lost, lost, lost}).Restoring(1000);
  EXPECT_EQ(Council(0, {behind, restoring, lost, lost, lost}).NextStep(), Step::kForget);
  EXPECT_EQ(Council(2, {behind, restoring, lost, lost, lost}).Rejoined().lineage, restoring.lineage);
}

}  // namespace
}  // namespace tine::etcd
