#include "cluster/catalog/placement.h"

#include <set>

#include "cluster/catalog/example_cluster.h"

namespace tine {
namespace {

using testing::IsSupersetOf;
using testing::SizeIs;

TEST(Placement, UsesDifferentHostsWhereThereAreEnough) {
  ClusterView view = ViewOf(9);
  view.hosts = {0, 0, 0, 0, 0, 0, 1, 1, 2};
  for (std::uint64_t key = 0; key < 100; ++key) {
    std::set<std::uint32_t> hosts;
    for (const Member& holder : Place(view, PlacementKey{key}))
      hosts.insert(view.hosts[std::to_underlying(holder.node)]);
    EXPECT_THAT(hosts, SizeIs(3));
  }
  view.live.erase(NodeId{8});
  EXPECT_THAT(Place(view, PlacementKey{0}), SizeIs(3));
}

std::size_t CountRacks(const std::vector<Member>& holders, const ClusterView& view) {
  std::set<std::uint32_t> racks;
  for (const Member& holder : holders) racks.insert(view.racks[std::to_underlying(holder.node)]);
  return racks.size();
}

TEST(Placement, UsesThreeRacksOrAsManyAsAreUp) {
  ClusterView view = ViewOf(9);
  view.racks = {0, 0, 0, 0, 0, 0, 1, 1, 2};
  for (const std::size_t racks : {3, 2}) {
    for (std::uint64_t key = 0; key < 100; ++key) {
      const std::vector<Member> holders = Place(view, PlacementKey{key});
      EXPECT_THAT(holders, SizeIs(3));
      EXPECT_EQ(CountRacks(holders, view), racks);
      EXPECT_FALSE(CouldUseAnotherRack(holders, view));
    }
    view.live.erase(NodeId{8});
  }
}

TEST(Placement, MovesOneCopyWhenAThirdRackComes) {
  ClusterView view = ViewOf(6);
  view.racks = {0, 0, 1, 1, 2, 2};
  ClusterView earlier = view;
  for (const std::uint32_t node : {4, 5}) earlier.live.erase(NodeId{node});
  for (std::uint64_t key = 0; key < 100; ++key) {
    const std::vector<Member> before = Place(earlier, PlacementKey{key});
    EXPECT_THAT(Place(earlier, PlacementKey{key + 1}, before), testing::UnorderedElementsAreArray(before));
    EXPECT_TRUE(CouldUseAnotherRack(before, view));
    const std::vector<Member> after = Place(view, PlacementKey{key}, before);
    EXPECT_EQ(CountRacks(after, view), 3);
    EXPECT_EQ(std::ranges::count_if(after, [&](const Member& one) { return std::ranges::count(before, one) > 0; }), 2);
  }
}

TEST(Placement, HoweverMuchIsStoredFewTriplesOfNodesHoldAnythingTogetherAndAllHaveAShare) {
  const ClusterView view = ViewOf(100);
  std::set<std::set<NodeId>> copysets;
  std::map<NodeId, int> copies;
  for (std::uint64_t number = 0; number < 40'000; ++number) {
    const std::vector<NodeId> nodes = NodesOf(Place(view, KeyFor(PlacementKey{number}, NodeId{})));
    copysets.emplace(nodes.begin(), nodes.end());
    for (const NodeId node : nodes) ++copies[node];
  }
  EXPECT_LE(copysets.size(), kPlacementGroups);
  for (const NodeId node : view.LiveNodes()) EXPECT_NEAR(copies[node], 1200, 240);
}

TEST(Placement, MovesOnlyTheCopiesOfANodeThatIsGone) {
  const ClusterView before = ViewOf(8);
  ClusterView after = before;
  after.live.erase(NodeId{5});
  for (std::uint64_t key = 0; key < 100; ++key) {
    std::vector<NodeId> kept = NodesOf(Place(before, PlacementKey{key}));
    std::erase(kept, NodeId{5});
    EXPECT_THAT(NodesOf(Place(after, PlacementKey{key})), IsSupersetOf(kept));
  }
}

TEST(Placement, SpreadsLeadsEvenly) {
  const ClusterView view = ViewOf(16);
  std::map<NodeId, int> leads;
  for (std::uint64_t run = 0; run < 16000; ++run) ++leads[PickOne(view, KeyOf(RunId{run}))->node];
  for (const NodeId node : view.LiveNodes()) EXPECT_NEAR(leads[node], 1000, 150);
}

TEST(Placement, ASilentNodeIsChosenOnlyForWantOfOthers) {
  for (const std::uint32_t nodes : {3, 4}) {
    ClusterView view = ViewOf(nodes);
    const std::vector<Member> before = Place(view, PlacementKey());
    view.silent = {before[0].node};
    EXPECT_EQ(std::ranges::count(Place(view, PlacementKey(), before), before[0]), nodes == 3);
    EXPECT_NE(PickOne(view, PlacementKey()), before[0]);
  }
}

// H119.
TEST(Placement, ARunThatIsHandedOnMeetsEveryNodeBeforeAnyTwice) {
  const ClusterView view = ViewOf(16);
  for (std::uint64_t run = 0; run < 100; ++run) {
    std::set<NodeId> met;
    NodeId lead = view.LiveNodes().front();
    while (met.insert(lead).second) lead = PickAfter(view, KeyOf(RunId{run}), lead).value_or(Member()).node;
    EXPECT_EQ(met.size(), view.LiveNodes().size());
  }
}

}  // namespace
}  // namespace tine
