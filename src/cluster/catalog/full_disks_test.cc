// Full disks may delay or refuse a copy, but do not change where copies may be.
#include "cluster/catalog/example_cluster.h"
#include "cluster/catalog/run_repair.h"
#include "cluster/catalog/upkeep.h"

namespace tine {
namespace {

using testing::Contains;
using testing::IsSupersetOf;
using testing::SizeIs;
using testing::UnorderedElementsAreArray;

using Nodes = std::set<NodeId>;

Error DiskFull() { return {ErrorKind::kAbort, "disk full"}; }

Nodes Range(std::uint32_t first, std::uint32_t end) {
  Nodes nodes;
  for (std::uint32_t id = first; id < end; ++id) nodes.insert(NodeId{id});
  return nodes;
}

std::set<std::uint32_t> RacksOf(const Part& part, const ClusterView& view) {
  std::set<std::uint32_t> racks;
  for (const Member& holder : part.holders) racks.insert(view.racks[std::to_underlying(holder.node)]);
  return racks;
}

ClusterView ViewWithANewRack() {
  ClusterView view = ViewOf(9);
  view.racks = {0, 1, 2, 0, 1, 2, 3, 3, 3};
  return view;
}

RunEntry RunOn(const Nodes& nodes) {
  RunEntry entry = AnsweredRun(RunStage::kSettled);
  for (Part& part : entry.parts) {
    for (const NodeId node : nodes) part.holders.push_back({node, etcd::Incarnation{1}});
  }
  return entry;
}

Result<RunEntry> Secure(RunEntry entry, const ClusterView& view, const Nodes& full) {
  Proposal proposal(std::move(entry));
  while (true) {
    const Proposal::Step step = TRY(proposal.Next(view));
    if (std::holds_alternative<Proposal::Secured>(step)) return proposal.entry();
    for (const NodeId node : std::get<Proposal::AskToKeep>(step).nodes) {
      full.contains(node) ? proposal.OnFailure(node, DiskFull()) : proposal.OnAnswer(node, {});
    }
  }
}

// One attempt. Whoever may decline does.
RunEntry Repaired(const RunEntry& entry, const ClusterView& view, const Nodes& full) {
  RunRepair repair({entry, 1});
  for (repair.Step(view); !repair.is_over(); repair.Step(view)) {
    const NodeId node = *repair.wanted().begin();
    MendRuns::Outcome outcome = Done();
    if (repair.Ask(node).may_decline) outcome = MendRuns::Declined();
    if (full.contains(node)) outcome = DiskFull();
    repair.OnReply(node, outcome);
  }
  return repair.Outcome().value_or(entry);
}

TEST(FullDisks, NothingIsAcknowledgedOnADrainingNode) {
  ClusterView view = ViewOf(6);
  view.inactive = Range(0, 3);
  for (const RunEntry& entry : {RunOn({}), RunOn(view.inactive)}) {
    const Result<RunEntry> refused = Secure(entry, view, Range(5, 6));
    EXPECT_TRUE(!refused && refused.error().kind == ErrorKind::kAbort);
    EXPECT_THAT(Secure(entry, view, {})->Holders(), UnorderedElementsAreArray(Range(3, 6)));
  }
  view.live.erase(NodeId{5});
  EXPECT_FALSE(Secure(RunOn({}), view, {}));
}

TEST(FullDisks, AnAnswerIsInThreeRacksOrIsRefusedWhicheverDisksAreFull) {
  const ClusterView view = ViewWithANewRack();
  for (unsigned bits = 0; bits < 1U << view.hosts.size(); ++bits) {
    Nodes full;
    std::set<std::uint32_t> racks_with_room;
    for (std::uint32_t id = 0; id < view.hosts.size(); ++id) {
      if ((bits >> id & 1) != 0) full.insert(NodeId{id});
      if ((bits >> id & 1) == 0) racks_with_room.insert(view.racks[id]);
    }
    const Result<RunEntry> secured = Secure(RunOn({}), view, full);
    ASSERT_EQ(secured.has_value(), racks_with_room.size() >= 3) << bits;
    ASSERT_TRUE(secured ? RacksOf(*secured->results(), view).size() == 3 : secured.error().kind == ErrorKind::kAbort);
  }
}

TEST(FullDisks, ARepairGivesUpNoSoundCopyForASecondInOneRack) {
  ClusterView view = ViewWithANewRack();
  view.live.erase(NodeId{2});
  for (const Part& part : Repaired(RunOn(Range(0, 3)), view, Range(0, 6)).parts) {
    EXPECT_THAT(NodesOf(part.holders), IsSupersetOf(Range(0, 2)));
    EXPECT_FALSE(IsShortOfCopies(part.holders, view));
  }
}

TEST(FullDisks, ARepairTakesASecondCopyInOneRackOverNoneAndTheRunStaysShortUntilItHasMoved) {
  ClusterView view = ViewOf(6);
  view.racks = {0, 1, 2, 0, 1, 2};
  view.live.erase(NodeId{2});
  const RunEntry entry = Repaired(RunOn(Range(0, 3)), view, Range(5, 6));
  EXPECT_EQ(CopiesOf(*entry.results(), view).proven, 3);
  EXPECT_TRUE(IsShortOfCopies(entry, view) && NeedsRepair(entry, view, {}));
  EXPECT_THAT(RacksOf(*Repaired(entry, view, {}).results(), view), SizeIs(3));
}

TEST(FullDisks, ADrainingHolderThatNoneCanRelieveProvesItsCopyAgain) {
  ClusterView view = ViewOf(4);
  view.inactive = Range(0, 1);
  Restart(view, NodeId{0});
  EXPECT_FALSE(IsShortOfCopies(Repaired(RunOn(Range(0, 3)), view, Range(3, 4)), view));
}

TEST(FullDisks, RoomIsAwaitedOnlyWhereACopyCouldBePlaced) {
  using Racks = std::vector<std::uint32_t>;
  for (const Racks& racks : {Racks{}, Racks{0, 0, 0, 0, 1, 1}, Racks{2, 0, 1, 0, 1, 0}, Racks{0, 1, 2, 3, 3, 3}}) {
    for (std::uint32_t drained = 0; drained <= 4; ++drained) {
      ClusterView view = ViewOf(6);
      view.racks = racks;
      view.inactive = Range(0, drained);
      for (std::uint32_t mask = 0; mask < 64; ++mask) {
        Failures small;
        for (const NodeId node : Range(0, 6)) {
          if ((mask >> std::to_underlying(node) & 1) != 0) small[node] = DiskFull();
        }
        ASSERT_EQ(CouldPlace(view, [&](NodeId node) { return !small.contains(node); }),
                  Place(view, PlacementKey{1}, {}, small).size() == kCopies)
            << drained << " " << mask;
      }
    }
  }
}

TEST(FullDisks, ARepairFindsTheOneDiskThatHasRoom) {
  ClusterView view = ViewOf(100);
  view.live.erase(NodeId{0});
  for (const NodeId empty : Range(3, 100)) {
    Nodes full = Range(3, 100);
    full.erase(empty);
    ASSERT_THAT(Repaired(RunOn(Range(0, 3)), view, full).Holders(), Contains(empty));
  }
}

TEST(FullDisks, ARepairEndsHoweverManyEmptiedHoldersDecline) {
  ClusterView view = ViewOf(80);
  for (std::uint32_t id = 0; id < 80; ++id) view.racks.push_back(id / 20);
  RunEntry entry = RunOn({});
  for (int i = 0; i < 64; ++i) entry.parts.push_back({FileNamed(std::to_string(i))});
  entry = Secure(entry, view, {}).value();
  for (const NodeId node : Range(0, 20)) Restart(view, node);
  EXPECT_FALSE(IsShortOfCopies(Repaired(entry, view, {}), view));
}

}  // namespace
}  // namespace tine
