// Scenarios on whole nodes: overload, and the loss of many nodes at once. See journal/overload.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

// Jobs whose tasks hold all the slots but a few, and never end.
class Night {
 public:
  Night(SimulatedCluster& cluster, Scenario& scenario, std::uint32_t jobs) : cluster_(cluster) {
    constexpr std::uint32_t kHourMs = 3'600'000;
    scenario.SaveRun();
    const std::uint32_t tasks = cluster.node_count() * cluster.slots() * 3 / 4 / jobs;
    for (std::uint32_t job = 0; job < jobs; ++job) {
      ModelClient& client = clients_.emplace_back(cluster, schedule::testing::FlatProgram(tasks, kHourMs));
      scenario.Finish("a job is taken", [&] { client.Submit(); });
    }
    cluster.RunFor(15s);  // They are no longer young.
  }

  [[nodiscard]] std::map<RunId, NodeId> Leads() const {
    std::map<RunId, NodeId> leads;
    for (const ModelClient& client : clients_) leads[client.run()] = cluster_.entries().at(client.run()).lead.node;
    return leads;
  }
  [[nodiscard]] bool HasAnyStartedAgain() const {
    const auto has = [&](const ModelClient& client) { return cluster_.entries().at(client.run()).epoch > Epoch{1}; };
    return std::ranges::any_of(clients_, has);
  }
  [[nodiscard]] std::set<NodeId> SomeLeadsAndOthers(std::size_t count) const {
    std::set<NodeId> nodes = {Leads().begin()->second};
    while (nodes.size() < count) nodes.insert(cluster_.AnyNode());
    return nodes;
  }
  [[nodiscard]] bool IsAnyLedBy(const std::set<NodeId>& nodes) const {
    return std::ranges::any_of(Leads(), [&](const auto& run) { return nodes.contains(run.second); });
  }

 private:
  SimulatedCluster& cluster_;
  std::deque<ModelClient> clients_;
};

void CheckRecoversFromOverload(std::uint64_t seeds, std::uint32_t nodes) {
  CheckScenario(seeds, nodes, [&](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    const Night night(cluster, scenario, nodes / 4);
    cluster.ShareProcessor(nodes, {});
    cluster.RunFor(5s);
    const Duration at_80_percent = Duration(4s) / cluster.steps();
    const std::map<RunId, NodeId> leads = night.Leads();
    cluster.ShareProcessor(nodes, at_80_percent * (5 + cluster.Below(16)));
    cluster.RunFor(40s);
    cluster.ShareProcessor(nodes, at_80_percent);

    ModelClient client(cluster, schedule::testing::FlatProgram(1, 1));
    const Time relief = cluster.now();
    scenario.Finish("a job ends", [&] { client.Submit(), client.Wait(); });
    if (cluster.now() > relief + 10s) cluster.Breach(fmt::format("a job took {} s", (cluster.now() - relief) / 1s));
    cluster.RunFor(20s);
    if (night.Leads() != leads || night.HasAnyStartedAgain()) cluster.Breach("a living lead was replaced");
  });
}

TEST(Overload, EndsWithItsCause) { CheckRecoversFromOverload(3, 32); }

// Minutes, and several GB.
TEST(Overload, DISABLED_EndsWithItsCauseOnAThousandNodes) { CheckRecoversFromOverload(1, 1000); }

void CutFromEtcd(SimulatedCluster& cluster, const std::set<NodeId>& nodes, Duration time) {
  cluster.Partition(
      [=, etcd = cluster.etcd_host()](NodeId from, NodeId to) { return to == etcd && nodes.contains(from); }, time);
}

TEST(Overload, LeadsStayThoughManyLeasesRunOutForAWhile) {
  CheckScenario(4, 16, [](SimulatedCluster& cluster, Scenario& scenario) {
    const Night night(cluster, scenario, 4);
    const std::map<RunId, NodeId> leads = night.Leads();
    // The first two might be faults, and are not waited for.
    std::set<NodeId> first;
    while (first.size() < 2) {
      if (const NodeId node = cluster.AnyNode(); node > NodeId{4} && !night.IsAnyLedBy({node})) first.insert(node);
    }
    CutFromEtcd(cluster, first, 13s);
    cluster.RunFor(2s);
    CutFromEtcd(cluster, night.SomeLeadsAndOthers(4), 11s);
    cluster.RunFor(30s);
    if (night.Leads() != leads || night.HasAnyStartedAgain()) cluster.Breach("a living lead was replaced");
  });
}

TEST(Overload, ManyThatAreKilledAreDoneWithoutAsSoonAsTheirLeasesRunOut) {
  CheckScenario(4, 16, [](SimulatedCluster& cluster, Scenario& scenario) {
    const Night night(cluster, scenario, 4);
    std::set<NodeId> lost = night.SomeLeadsAndOthers(5);
    if (lost.contains(NodeId{0}) && lost.contains(NodeId{1})) lost.erase(NodeId{0});  // Some must keep the roster.
    for (const NodeId node : lost) cluster.Destroy(node);
    cluster.RunFor(cluster.config().lease + 2s);
    if (night.IsAnyLedBy(lost)) cluster.Breach("a dead node still leads");
    for (const NodeId node : cluster.config().AllNodes()) {
      if (!lost.contains(node) && cluster.roles(node)->peers().view()->live.size() + lost.size() != 16)
        cluster.Breach("a dead node still counts as live");
    }
  });
}

// H2501. Its nodes are neighbours, as those of a host are, so none of them has a witness elsewhere.
TEST(Overload, ARackThatFallsSilentIsDoneWithoutAfterOneLeaseAndNobodyElseIsBlamed) {
  constexpr std::uint32_t kNodes = 40;
  constexpr std::uint32_t kPerRack = 8;
  CheckScenario(4, kNodes, [](SimulatedCluster& cluster, Scenario& scenario) {
    for (std::uint32_t id = 0; id < kNodes; ++id) cluster.config().racks[NodeId{id}] = std::to_string(id / kPerRack);
    const Night night(cluster, scenario, 20);
    const std::string rack = std::to_string(1 + cluster.Below(kNodes / kPerRack - 1));
    std::set<NodeId> lost;
    for (const auto& [node, name] : cluster.config().racks) {
      if (name == rack) lost.insert(node), cluster.Isolate(node, kForever);
    }
    Roles& roles = *cluster.roles(NodeId{0});
    for (const Time end = cluster.now() + cluster.config().lease + 2s; cluster.now() < end; cluster.RunFor(100ms)) {
      for (const auto& [node, verdict] : roles.health().verdicts()) {
        if (verdict.standing == health::Standing::kFailed && !lost.contains(node)) cluster.Breach(verdict.reason);
      }
    }
    if (night.IsAnyLedBy(lost)) cluster.Breach("a lost node still leads");
    if (roles.peers().view()->live.size() + lost.size() != kNodes) cluster.Breach("a lost node still counts as live");
    scenario.SaveRun();
  });
}

TEST(Overload, ManyThatFallSilentAreDoneWithoutInTheEnd) {
  CheckScenario(4, 16, [](SimulatedCluster& cluster, Scenario& scenario) {
    const Night night(cluster, scenario, 4);
    std::set<NodeId> lost = night.SomeLeadsAndOthers(5);
    if (lost.contains(NodeId{0}) && lost.contains(NodeId{1})) lost.erase(NodeId{0});
    for (const NodeId node : lost) cluster.Isolate(node, kForever);
    cluster.RunFor(3 * cluster.config().lease + 2s);
    if (night.IsAnyLedBy(lost)) cluster.Breach("a lost node still leads");
    scenario.SaveRun();
  });
}

}  // namespace
}  // namespace tine::simulation
