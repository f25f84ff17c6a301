#include "cluster/catalog/pack_ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class PackLedgerTest : public testing::Test {
 protected:
  PackLedgerTest() {
    for (std::uint32_t id = 0; id < 40; ++id) {
      view_.hosts.push_back(id);
      view_.live[NodeId{id}] = etcd::Incarnation{1};
    }
  }

  // Returns its holders.
  std::vector<Member> Save(const Failures& failures = {}) {
    const std::size_t number = ledger_.entries().size();
    const PackGroup group = ledger_.ChooseGroup(pack_bytes_, /*passed=*/true, view_);
    const std::vector<Member> holders = ledger_.Place(group, view_, failures);
    ledger_.Add({.pack = {{Pack::kFullBytes, HashValues("pack", number)}, 1, group}}, holders);
    return holders;
  }
  std::vector<PackLedger::Copy> Plan(bool is_patient = true) { return ledger_.Plan(view_, now_, is_patient); }
  const FileRef& first_pack() const { return ledger_.entries().front().contents.pack.file; }

  std::uint64_t pack_bytes_ = 1 << 20;
  ClusterView view_;
  PackLedger ledger_{RunId{7}, NodeId{0}};
  PackLedger::Time now_ = PackLedger::Time() + 1h;
};

TEST_F(PackLedgerTest, ASmallRunIsOnTheThreeNodesOfItsRecordAndALargeOneOnMany) {
  for (std::uint64_t bytes = 0; bytes < PackLedger::kBytesWithRecord; bytes += pack_bytes_) {
    EXPECT_EQ(Save(), Place(view_, KeyOf(RunId{7})));
  }
  EXPECT_EQ(ledger_.Place(ledger_.ChooseGroup(1, /*passed=*/false, view_), view_).size(), kCopies);
  std::set<std::vector<NodeId>> sets;
  for (int packs = 0; packs < 1000; ++packs) sets.insert(NodesOf(Save()));
  EXPECT_THAT(sets, SizeIs(testing::AllOf(testing::Gt(8), testing::Le(kPackGroupsOfEachKind))));
  EXPECT_THAT(Plan(), IsEmpty());
}

TEST_F(PackLedgerTest, ASmallRunStaysTogetherThoughEachOfItsTestsHasAPack) {
  pack_bytes_ = 10 << 10;
  for (int packs = 0; packs < 1000; ++packs) ASSERT_EQ(Save(), Place(view_, KeyOf(RunId{7}))) << packs;
}

TEST_F(PackLedgerTest, WhicheverNodeLeadsALargeRunHoldsNoMoreThanTheStartOfIt) {
  for (const NodeId lead : view_.LiveNodes()) {
    PackLedger ledger(RunId{7}, lead);
    std::uint64_t held_bytes = 0;
    for (int packs = 0; packs < 400; ++packs) {
      const PackGroup group = ledger.ChooseGroup(Pack::kFullBytes, /*passed=*/packs % 3 > 0, view_);
      held_bytes += Pack::kFullBytes * std::ranges::count(ledger.Place(group, view_), lead, &Member::node);
    }
    EXPECT_LE(held_bytes, PackLedger::kBytesWithRecord);
  }
}

TEST_F(PackLedgerTest, OneWorkersTroubleMovesOnlyItsOwnPack) {
  const std::vector<Member> usual = Save();
  const std::vector<Member> detour = Save({{usual[0].node, Error()}});
  EXPECT_THAT(detour, testing::Not(testing::Contains(usual[0])));
  EXPECT_EQ(Save(), usual);
  const std::vector<PackLedger::Copy> plan = Plan();
  ASSERT_THAT(plan, SizeIs(1));
  EXPECT_EQ(plan[0].to, usual[0]);
  EXPECT_THAT(plan[0].packs, ElementsAre(ledger_.entries()[1].contents.pack.file));
}

TEST_F(PackLedgerTest, AHolderThatRestartsProvesItsPacksAgainAndOneThatStaysAwayIsReplaced) {
  const NodeId holder = Save()[0].node;
  view_.live.erase(holder);
  EXPECT_THAT(Plan(), IsEmpty());
  view_.live[holder] = etcd::Incarnation{2};
  std::vector<PackLedger::Copy> plan = Plan();
  ASSERT_THAT(plan, SizeIs(1));
  EXPECT_EQ(plan[0].to, (Member{holder, etcd::Incarnation{2}}));
  ledger_.OnCopied(plan[0], {});

  view_.live.erase(holder);
  EXPECT_THAT(Plan(), IsEmpty());
  now_ += PackLedger::kPatience;
  plan = Plan();
  ASSERT_THAT(plan, SizeIs(1));
  EXPECT_NE(plan[0].to.node, holder);
  EXPECT_THAT(plan[0].sources, SizeIs(2));
}

TEST_F(PackLedgerTest, NoRecordNamesAPackThatNoLiveNodeHasProved) {
  const std::vector<Member> holders = Save();
  view_.live.erase(holders[0].node);
  view_.live.erase(holders[1].node);
  EXPECT_TRUE(ledger_.IsAtHand(first_pack(), view_));
  view_.live[holders[2].node] = etcd::Incarnation{2};
  EXPECT_FALSE(ledger_.IsAtHand(first_pack(), view_));
  for (const PackLedger::Copy& copy : Plan(/*is_patient=*/false)) ledger_.OnCopied(copy, copy.packs);
  EXPECT_THAT(ledger_.AtHand(view_).packs, IsEmpty());
  EXPECT_THAT(Plan(/*is_patient=*/false), IsEmpty());

  view_.live[holders[0].node] = etcd::Incarnation{2};
  EXPECT_THAT(Plan(), SizeIs(kCopies));
}

}  // namespace
}  // namespace tine
