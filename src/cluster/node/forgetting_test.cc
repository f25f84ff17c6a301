// Scenarios on whole nodes: what etcd lacks need not be absent. See journal/absences-and-rights.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

using schedule::testing::Op;

// It reads the clock after 3 s, and again after 20 s more, and then takes a minute.
schedule::testing::ModelProgram ReadsTheClockTwice() {
  return schedule::testing::ByDepth(
      {{{Op::kCompute, 3000}, {Op::kReadClock}, {Op::kCompute, 20'000}, {Op::kReadClock}, {Op::kCompute, 60'000}}});
}

// All of etcd's members, at one moment.
class EtcdBackup {
 public:
  explicit EtcdBackup(SimulatedCluster& cluster) : cluster_(cluster) {
    for (const NodeId node : cluster.config().AllNodes()) {
      cluster.disk(node).TakeCopy();
      logs_[node] = cluster.disk(node).model_state();
    }
  }

  // After a power cut. No node had saved a later write of etcd's by chance, and those in `whole` get their whole disks
  // back. A lead that runs no member stays down for a minute.
  void Restore(const std::vector<NodeId>& whole, NodeId lead) const {
    for (const auto& [node, log] : logs_) {
      cluster_.Crash(node, node == lead && !cluster_.config().EtcdPosition(node) ? 60s : 1s);
      if (std::ranges::count(whole, node) > 0) cluster_.disk(node).RollBack();
      if (std::ranges::count(whole, node) == 0) cluster_.disk(node).Erase("era");
      cluster_.disk(node).model_state() = log;
    }
  }

 private:
  SimulatedCluster& cluster_;
  std::map<NodeId, std::any> logs_;
};

RunStatus AwaitEnd(SimulatedCluster& cluster, ModelClient& client) {
  const auto has_ended = [&] { return cluster.entries().at(client.run()).stage == RunStage::kSettled; };
  if (!cluster.RunUntil(has_ended, 5min)) cluster.Breach("the job never ends");
  return cluster.entries().at(client.run()).status;
}

std::size_t CountTombstones(SimulatedCluster& cluster, RunId run) {
  return std::ranges::count_if(cluster.config().NodesIn(NodeState::kActive), [&](NodeId node) {
    return cluster.disk(node).Durable().contains(std::filesystem::path("tombstones") / ToString(run));
  });
}

// Returns the nodes that had its results.
std::vector<NodeId> RemoveAndPurge(Scenario& scenario, ModelClient& client) {
  const std::vector<NodeId> holders = NodesOf(scenario.EntryOf(client).results()->holders);
  scenario.Finish("it is purged", [&] { client.Stop(/*remove=*/true), client.Purge(); });
  return holders;
}

TEST(Forgetting, AJobWhoseLogEtcdHasForgottenDoesNotBeginAfresh) {
  CheckScenario(8, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    ModelClient client(cluster, ReadsTheClockTwice());
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    cluster.RunFor(cluster.dice().OneIn(2) ? 0s : 1s);  // It is queued, or has been claimed.
    const EtcdBackup backup(cluster);
    scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    cluster.RunFor(500ms);
    const NodeId lead = scenario.EntryOf(client).lead.node;
    backup.Restore({lead}, lead);
    if (AwaitEnd(cluster, client) != RunStatus::kAborted) cluster.Breach("it went on with another time");
  });
}

TEST(Forgetting, AJobDoesNotGoOnFromACopyOfItsLogThatItHadLeft) {
  CheckScenario(6, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    ModelClient client(cluster, ReadsTheClockTwice());
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    cluster.RunFor(10s);
    const EtcdBackup backup(cluster);
    const RunEntry entry = scenario.EntryOf(client);
    const NodeId left = entry.log->replicas[entry.log->replicas[0].node == entry.lead.node ? 1 : 0].node;
    cluster.Crash(left, 13s);  // So it keeps the first copy, which lacks the second reading.
    cluster.RunFor(12s);
    if (scenario.EntryOf(client).log->generation == entry.log->generation) cluster.Breach("the log has not moved");
    backup.Restore({}, entry.lead.node);
    if (AwaitEnd(cluster, client) != RunStatus::kAborted) cluster.Breach("it went on with another time");
  });
}

TEST(Forgetting, AJobWithNoLogOutlivesEveryNodeThatWasNamedForIt) {
  CheckScenario(3, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::ByDepth({{{Op::kCompute, 60'000}}}));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    for (const NodeId node : scenario.EntryOf(client).first_replicas) {
      cluster.Destroy(node);
      cluster.RunFor(20s);
      cluster.Crash(scenario.EntryOf(client).lead.node, 500ms);
      cluster.RunFor(10s);
    }
    if (AwaitEnd(cluster, client) != RunStatus::kOk) cluster.Breach("it was aborted");
  });
}

// These two are limits.
TEST(Forgetting, ACompleteRestoreBeginsAJobAfreshAndUndoesADrain) {
  CheckScenario(2, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    ModelClient client(cluster, ReadsTheClockTwice());
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    const EtcdBackup backup(cluster);
    const ClusterConfig before = cluster.config();
    scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    constexpr NodeId kDrained{6};
    scenario.Finish("a node is drained", [&] { scenario.administrator().Drain({kDrained}); });
    cluster.config() = before;
    backup.Restore(before.AllNodes(), NodeId{0});
    if (AwaitEnd(cluster, client) != RunStatus::kOk) cluster.Breach("it was aborted");
    if (cluster.process(kDrained)->cluster().inactive.contains(kDrained)) cluster.Breach("the drain has lasted");
  });
}

TEST(Forgetting, APowerCutWhileTwoSeatsHaveNoVoteAbortsTheJobsInFlight) {
  CheckScenario(2, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    ModelClient& saved = scenario.SaveRun();
    const Time they_return = cluster.now() + 100s;
    for (const NodeId node : {NodeId{3}, NodeId{4}}) cluster.Crash(node, 100s);
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) cluster.Crash(node, 1s);
    cluster.RunFor(5s);
    scenario.Recover();
    ModelClient client(cluster, ReadsTheClockTwice());
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) cluster.Crash(node, they_return - cluster.now());
    if (AwaitEnd(cluster, client) != RunStatus::kAborted) cluster.Breach("it went on");
    scenario.Finish("the saved run is served", [&] {
      while (!saved.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

TEST(Forgetting, NodesAreIdleOnlyOnceOthersHaveTheirTombstones) {
  CheckScenario(6, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const std::vector<NodeId> holders = RemoveAndPurge(scenario, client);
    cluster.RunFor(5s);
    if (cluster.dice().OneIn(2)) cluster.Destroy(holders[0]);
    for (const NodeId node : cluster.config().AllNodes()) cluster.Afflict(node, {.until = kForever, .delay = 600ms});
    scenario.Finish("they are idle", [&] {
      scenario.administrator().Drain(holders);
      scenario.administrator().AwaitIdle(holders);
    });
    if (CountTombstones(cluster, client.run()) < kCopies) cluster.Breach("the others lack its tombstone");
  });
}

TEST(Forgetting, AnEmptiedDiskGetsItsTombstonesBack) {
  CheckScenario(3, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    for (const NodeId holder : RemoveAndPurge(scenario, client)) {
      scenario.Empty(holder);
      cluster.RunFor(2s);
      scenario.Await("it has three tombstones", [&] { return CountTombstones(cluster, client.run()) >= kCopies; });
    }
  });
}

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
