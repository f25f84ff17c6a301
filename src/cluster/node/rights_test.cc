// Scenarios on whole nodes: a right that has been taken away is gone. See journal/absences-and-rights.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

enum class Withdrawal : std::uint8_t { kRevoke, kRemove, kAssign };
constexpr std::array kWithdrawals{Withdrawal::kRevoke, Withdrawal::kRemove, Withdrawal::kAssign};

// On the client host.
template <class Request>
Result<typename Request::Reply> Ask(SimulatedCluster& cluster, NodeId node, Request request, const std::string& user) {
  return DecodeReply<typename Request::Reply>(TRY(cluster.Ask(node, EncodeRequest(UserRequest(request)), user)));
}

void Administer(SimulatedCluster& cluster, const auto& request) {
  while (!Ask(cluster, cluster.AnyNode(), request, kAdministrator)) cluster.threads().Sleep(100ms);
}

// The nodes' own files are not written: on real hosts, no command can.
void Revoke(SimulatedCluster& cluster) {
  ClusterConfig next = cluster.config();
  ++next.revocations["ann"];
  ++next.generation;
  Administer(cluster, ChangeConfig{next});
}

void Withdraw(SimulatedCluster& cluster, Scenario& scenario, ModelClient& client, Withdrawal how) {
  scenario.Finish("the run is no longer hers to read", [&] {
    if (how == Withdrawal::kRevoke) Revoke(cluster);
    if (how == Withdrawal::kRemove) client.Stop(/*remove=*/true);
    if (how == Withdrawal::kAssign) Administer(cluster, AssignRuns{{{client.run(), {"bob"}}}});
  });
  cluster.RunFor(3s);
}

void KeepOnly(SimulatedCluster& cluster, const std::vector<NodeId>& nodes) {
  for (const NodeId node : cluster.config().AllNodes()) {
    if (std::ranges::count(nodes, node) == 0) cluster.Destroy(node);
  }
}

Result<RunEntry> Find(SimulatedCluster& cluster, Scenario& scenario, NodeId node, RunId run, const std::string& user) {
  scenario.Await("the node is up", [&] { return cluster.process(node) != nullptr; });
  Result<RunEntry> found;
  scenario.Finish("it answers", [&] { found = Ask(cluster, node, FindRun{run}, user); });
  return found;
}

void ExpectToServeOnlyTheAdministrator(SimulatedCluster& cluster, Scenario& scenario, NodeId node, RunId run) {
  const Result<RunEntry> found = Find(cluster, scenario, node, run, "ann");
  if (found) return cluster.Breach("it has served her");
  if (found.error().kind != ErrorKind::kUnavailable || found.error().code != ErrorCode::kNotCaughtUp)
    cluster.Breach("it says: " + found.error().message);
  if (!Find(cluster, scenario, node, run, kAdministrator)) cluster.Breach("it does not serve the administrator");
}

// What `revoke` lists, once its change has been written, is all that there will be.
TEST(Rights, NoRunIsAcceptedAfterItsUserHasBeenRevoked) {
  CheckScenario(20, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    for (const NodeId node : cluster.config().AllNodes()) cluster.Afflict(node, {.until = kForever, .delay = 200ms});
    ModelClient& client = scenario.NewClient();
    cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
    cluster.RunFor(cluster.dice().Below(1500ms));
    scenario.Finish("she is revoked", [&] { Revoke(cluster); });
    const bool is_listed = cluster.entries().contains(client.run());
    cluster.RunFor(10s);
    if (!is_listed && cluster.entries().contains(client.run())) cluster.Breach("her job was accepted afterwards");
  });
}

TEST(Rights, AnotherChangeOfTheClusterRefusesNoRun) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    cluster.threads().Start(cluster.client_host(), [&] {
      for (ClusterConfig next = cluster.config(); ++next.generation <= 100; ++next.revocations["bob"]) {
        Administer(cluster, ChangeConfig{next});
      }
    });
    scenario.SaveRun();
  });
}

TEST(Rights, AHolderThatComesBackAloneServesOnlyTheAdministrator) {
  for (const Withdrawal how : kWithdrawals) {
    CheckScenario(2, 5, [how](SimulatedCluster& cluster, Scenario& scenario) {
      cluster.RunEtcdOnNodes();
      ModelClient& client = scenario.SaveRun();
      const NodeId holder = scenario.EntryOf(client).Holders()[0];
      cluster.Crash(holder, 60s);
      Withdraw(cluster, scenario, client, how);
      KeepOnly(cluster, {holder});
      ExpectToServeOnlyTheAdministrator(cluster, scenario, holder, client.run());
    });
  }
}

TEST(Rights, ANodeThatKnowsNothingOfARunDoesNotVouchForAHolderThatWasAway) {
  for (const Withdrawal how : {Withdrawal::kRemove, Withdrawal::kAssign}) {
    CheckScenario(2, 5, [how](SimulatedCluster& cluster, Scenario& scenario) {
      cluster.RunEtcdOnNodes();
      ModelClient& client = scenario.SaveRun();
      const NodeId holder = scenario.EntryOf(client).Holders()[0];
      cluster.Crash(holder, 60s);
      Withdraw(cluster, scenario, client, how);
      const std::vector<NodeId> nodes = cluster.config().AllNodes();
      const NodeId stranger = *std::ranges::find_if(nodes, [&](NodeId node) { return node != holder; });
      KeepOnly(cluster, {holder, stranger});
      cluster.Crash(stranger, 1s);
      cluster.disk(stranger).Empty();
      scenario.Await("the holder is back", [&] { return cluster.process(holder) != nullptr; });
      for (const NodeId node : {holder, stranger})
        ExpectToServeOnlyTheAdministrator(cluster, scenario, node, client.run());
    });
  }
}

TEST(Rights, AHolderThatHasCaughtUpServesItsOwnerAlone) {
  CheckScenario(4, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    ModelClient& client = scenario.SaveRun();
    const NodeId holder = scenario.EntryOf(client).Holders()[0];
    if (cluster.dice().OneIn(2)) cluster.Crash(holder, 500ms);
    cluster.RunFor(10s);
    KeepOnly(cluster, {holder});
    cluster.RunFor(10s);
    if (!Find(cluster, scenario, holder, client.run(), "ann")) cluster.Breach("it refuses her");
  });
}

// These two are a limit: such nodes are just as they would be if nothing had changed.
TEST(Rights, AHolderThatWasCutOffWhileItStayedUpGoesByWhatItLastHeard) {
  for (const Withdrawal how : kWithdrawals) {
    CheckScenario(1, 5, [how](SimulatedCluster& cluster, Scenario& scenario) {
      cluster.RunEtcdOnNodes();
      ModelClient& client = scenario.SaveRun();
      const NodeId holder = scenario.EntryOf(client).Holders()[0];
      cluster.Partition(
          [=](NodeId from, NodeId to) { return (from == holder) != (to == holder) && std::max(from, to) < NodeId{5}; },
          kForever);
      Withdraw(cluster, scenario, client, how);
      if (!Find(cluster, scenario, holder, client.run(), "ann")) cluster.Breach("it refuses her");
    });
  }
}

TEST(Rights, SoDoTwoHoldersThatMissedTheChangeAndReachOnlyEachOther) {
  for (const Withdrawal how : kWithdrawals) {
    CheckScenario(1, 5, [how](SimulatedCluster& cluster, Scenario& scenario) {
      cluster.RunEtcdOnNodes();
      ModelClient& client = scenario.SaveRun();
      std::vector<NodeId> holders = scenario.EntryOf(client).Holders();
      holders.resize(2);
      for (const NodeId holder : holders) cluster.Crash(holder, 60s);
      Withdraw(cluster, scenario, client, how);
      KeepOnly(cluster, holders);
      scenario.Await("both are back", [&] { return cluster.process(holders[1]) != nullptr; });
      if (!Find(cluster, scenario, holders[0], client.run(), "ann")) cluster.Breach("they refuse her");
    });
  }
}

}  // namespace
}  // namespace tine::simulation
