// Scenarios on whole nodes: what etcd lacks need not be absent. See journal/absences-and-rights.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

// One voter gets a disk from before its vote. The other, which would tell the rest of that term, is cut off from them.
TEST(Forgetting, AVoteThatADiskHasForgottenIsNeverCounted) {
  CheckScenario(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const std::vector<NodeId> nodes = Rank(PlacementKey{cluster.dice().Roll()}, cluster.config().AllNodes());
    const NodeId candidate = nodes[0];
    const NodeId cut_off = nodes[1];
    const NodeId forgetful = nodes[2];
    for (const NodeId node : std::span(nodes).last(3)) {
      cluster.CutOneWay(cut_off, node, 60s);
      cluster.CutOneWay(node, cut_off, 60s);
    }
    cluster.disk(forgetful).TakeCopy();
    cluster.etcd().StallElection(candidate, {cut_off, forgetful});
    cluster.Crash(forgetful, 100ms);
    cluster.disk(forgetful).RollBack();
    ModelClient& client = scenario.NewClient();
    scenario.Finish("a job is submitted", [&] { client.Submit(); });
    cluster.etcd().ResumeElection(candidate);
    if (cluster.has_forgotten()) cluster.Breach("etcd had two leaders in one term, and forgot a write");
    scenario.SaveRun();
  });
}

}  // namespace
}  // namespace tine::simulation
