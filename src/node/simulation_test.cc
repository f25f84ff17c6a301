// Whole nodes under simulation. docs/promises.md says what is real in it, and how to sweep.
#include <gtest/gtest.h>

#include "node/testing/model_client.h"
#include "node/testing/ordeal.h"
#include "node/testing/trial.h"
#include "simulation/seeds.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

// Most are small, where faults meet.
std::uint32_t NodesFor(std::uint64_t seed) {
  Dice dice(~seed);
  if (dice.OneIn(2000)) return 10 + dice.Below(200);
  return 1 + dice.Below(dice.OneIn(50) ? 30 : 7);
}

void Check(std::uint64_t seed, std::uint32_t nodes, const std::function<void(SimulatedCluster&)>& script) {
  if (const auto breach = RunTrial(seed, nodes, script).breach)
    ADD_FAILURE() << "on " << nodes << " nodes, " << *breach;
}

TEST(WholeNodes, KeepThePromisesUnderRandomFaults) {
  ForEachSeed(500, [](std::uint64_t seed) { Check(seed, NodesFor(seed), RunOrdeal); });
}

TEST(WholeNodes, DISABLED_KeepThemOnAThousandNodes) {
  ForEachSeed(1, [](std::uint64_t seed) { Check(seed, 1000, RunOrdeal); });
}

// Runs a logged job on nine nodes. Soon after it starts, `cut` is given its lead and two other nodes, and cuts some off
// for good. The job must be acknowledged within `limit`, in simulated time.
void CheckFinishesDespite(std::uint64_t seed, Duration limit,
                          const std::function<void(SimulatedCluster&, std::span<const NodeId>)>& cut) {
  Check(seed, 9, [&](SimulatedCluster& cluster) {
    ModelClient client(cluster, WithLoggedCalls(schedule::testing::RandomProgram(seed)));
    cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
    cluster.RunUntil([&] { return cluster.entries().contains(client.run()); }, 1min);
    const RunEntry& entry = cluster.entries().at(client.run());
    cluster.RunFor(cluster.dice().Below(300ms));
    const auto other = [&](std::uint32_t step) { return NodeId((std::to_underlying(entry.lead.node) + step) % 9); };
    cut(cluster, std::array{other(0), other(1 + cluster.Below(4)), other(5 + cluster.Below(4))});
    if (!cluster.RunUntil([&] { return entry.acknowledged(); }, limit)) cluster.Breach("the job has stalled");
  });
}

TEST(WholeNodes, AJobFinishesWhileTwoOtherNodesAreCutOff) {
  ForEachSeed(30, [](std::uint64_t seed) {
    CheckFinishesDespite(seed, 60s, [](SimulatedCluster& cluster, std::span<const NodeId> nodes) {
      for (const NodeId node : nodes.subspan(1)) cluster.Isolate(node, 1h);
    });
  });
}

TEST(WholeNodes, AJobLeavesALeadThatReachesOnlyEtcdAndOneOtherNode) {
  ForEachSeed(30, [](std::uint64_t seed) {
    CheckFinishesDespite(seed, 60s, [](SimulatedCluster& cluster, std::span<const NodeId> nodes) {
      const auto inside = [lead = nodes[0], other = nodes[1]](NodeId node) { return node == lead || node == other; };
      const NodeId etcd = cluster.etcd_host();
      cluster.Partition(
          [=](NodeId from, NodeId to) { return from != etcd && to != etcd && inside(from) != inside(to); }, 1h);
    });
  });
}

TEST(WholeNodes, ASeedRepeatsExactly) {
  ForEachSeed(20, [](std::uint64_t seed) {
    EXPECT_EQ(RunTrial(seed, NodesFor(seed), RunOrdeal).trace, RunTrial(seed, NodesFor(seed), RunOrdeal).trace);
  });
}

}  // namespace
}  // namespace tine::simulation
