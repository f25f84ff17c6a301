// A scenario on whole nodes: the first start of a cluster. See journal/bugs/H2500-the-first-start-is-quadratic.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

// The simulated etcd answers so fast that nodes which poll for it seldom meet. So all but its members begin at one
// moment, once it is up.
void CheckCostOfFirstStart(std::uint32_t nodes) {
  constexpr std::uint64_t kMostTransactionsPerNode = 45;
  CheckScenario(1, nodes, [&](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    const std::vector<NodeId> all = cluster.config().AllNodes();
    for (const NodeId node : all) {
      if (!cluster.config().EtcdPosition(node)) cluster.Pause(node, 3s);
    }
    cluster.RunFor(3s - 1ms);
    const std::uint64_t before = cluster.etcd().transactions();
    scenario.Await("all are heard",
                   [&] { return std::ranges::none_of(all, [&](NodeId node) { return cluster.IsAwaited(node); }); });
    const std::uint64_t each = (cluster.etcd().transactions() - before) / nodes;
    if (each > kMostTransactionsPerNode) cluster.Breach(fmt::format("the start took {} transactions a node", each));
  });
}

TEST(FirstStart, CostsEtcdLittleForEachOfAFewNodes) { CheckCostOfFirstStart(16); }

TEST(FirstStart, CostsEtcdLittleForEachOfManyNodes) { CheckCostOfFirstStart(192); }

}  // namespace
}  // namespace tine::simulation
