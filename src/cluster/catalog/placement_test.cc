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

}  // namespace
}  // namespace tine
