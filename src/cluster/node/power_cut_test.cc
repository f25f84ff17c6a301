// Scenarios on whole nodes: a power cut after which one host stays down. See journal/one-absent-host.md.
#include <spdlog/spdlog.h>

#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

using namespace schedule::testing;  // NOLINT(google-build-using-namespace): the model's programs.

bool Votes(SimulatedCluster& cluster, NodeId node) {
  return cluster.process(node) != nullptr && cluster.process(node)->votes();
}

std::vector<NodeId> Members(SimulatedCluster& cluster) {
  std::vector<NodeId> nodes;
  for (const etcd::MemberAddress& member : cluster.latest_config().etcd) nodes.push_back(member.node);
  return nodes;
}

std::vector<NodeId> Shuffled(SimulatedCluster& cluster, std::vector<NodeId> nodes) {
  return Rank(PlacementKey{cluster.dice().Roll()}, std::move(nodes));
}

void AwaitSevenVoters(SimulatedCluster& cluster, Scenario& scenario) {
  scenario.Await("seven members vote", [&] {
    const std::vector<NodeId> members = Members(cluster);
    return members.size() == 7 && std::ranges::all_of(members, std::bind_front(Votes, std::ref(cluster)));
  });
  cluster.RunFor(3s);
}

// The hosts go one by one within a moment, so their logs differ, and come back one by one.
void CutPower(SimulatedCluster& cluster, NodeId absent, const std::set<NodeId>& old = {}) {
  std::ptrdiff_t members_left = std::ranges::count_if(Members(cluster), [&](NodeId node) { return cluster.up(node); });
  const std::vector<NodeId> members = Members(cluster);
  for (const NodeId node : Shuffled(cluster, cluster.config().AllNodes())) {
    if (!cluster.up(node)) continue;
    // The last leader has often written more than any other.
    const bool is_last = std::ranges::count(members, node) > 0 && --members_left == 0;
    if (is_last && cluster.etcd().IsRunning(node) && cluster.dice().OneIn(2)) cluster.etcd().AppendUncommitted(node);
    node == absent ? cluster.Destroy(node) : cluster.Crash(node, 2s + cluster.dice().Below(3'000'000us));
    old.contains(node) ? cluster.disk(node).RollBack() : cluster.disk(node).LoseUnsyncedWrites();
    cluster.RunFor(cluster.dice().Below(Duration(1s) / cluster.node_count()));
  }
}

void CheckTheNightGoesOn(std::uint64_t seeds, std::uint32_t nodes, std::uint32_t jobs, bool is_member) {
  CheckScenario(seeds, nodes, [&](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    if (nodes >= 200) cluster.config().lease = 20s;  // That of a thousand nodes.
    scenario.SaveRun();
    AwaitSevenVoters(cluster, scenario);
    std::deque<ModelClient> night;
    for (std::uint32_t job = 0; job < jobs; ++job) {
      ModelClient& client = night.emplace_back(cluster, ByDepth({{{Op::kReadClock}, {Op::kCompute, 20'000}}}));
      scenario.Finish("a job is taken", [&] { client.Submit(); });
    }
    scenario.Await("each has a log", [&] {
      return std::ranges::all_of(night,
                                 [&](const ModelClient& client) { return scenario.EntryOf(client).log.has_value(); });
    });
    const std::vector<NodeId> replicas = NodesOf(scenario.EntryOf(night.back()).log->replicas);
    if (replicas.size() != 4) cluster.Breach("the log has not four copies");
    const NodeId absent = Shuffled(cluster, is_member ? Members(cluster) : replicas).front();
    CutPower(cluster, absent);

    const Time cut = cluster.now();
    ModelClient fresh(cluster, FlatProgram(1, 1));
    scenario.Finish("a new job ends", [&] { fresh.Submit(), fresh.Wait(); });
    const auto has_new_log = [&](const ModelClient& client) {
      const RunEntry entry = scenario.EntryOf(client);
      return entry.stage != RunStage::kOpen || entry.log->generation.epoch > Epoch{1};
    };
    scenario.Await("each job goes on", [&] { return std::ranges::all_of(night, has_new_log); });
    if (cluster.now() > cut + 60s) cluster.Breach(fmt::format("that took {} s", (cluster.now() - cut) / 1s));
    spdlog::info("the night goes on after {:.1f} s", (cluster.now() - cut) / 1.0s);
    for (ModelClient& client : night) {
      scenario.Finish("it has its answer", [&] {
        if (!client.Wait().acknowledged()) cluster.Breach("a job was aborted");
        while (!client.Verify()) cluster.threads().Sleep(1s);
      });
    }
    if (cluster.has_forgotten()) cluster.Breach("etcd has forgotten something");
  });
}

TEST(PowerCut, TheNightGoesOnWithoutAMemberOfEtcd) { CheckTheNightGoesOn(6, 12, 4, /*is_member=*/true); }
TEST(PowerCut, TheNightGoesOnWithoutAReplicaOfALog) { CheckTheNightGoesOn(4, 12, 4, /*is_member=*/false); }
// A minute. With 400 nodes the simulator needs more stacks than Linux lets one process map.
TEST(PowerCut, DISABLED_TheNightGoesOnOnTwoHundredNodes) { CheckTheNightGoesOn(1, 200, 50, /*is_member=*/true); }

// Four members commit a run while the other three are down. Of those four, two get old disks and one is absent.
TEST(PowerCut, OneSoundLogOutweighsTwoOldOnesAndThreeThatLag) {
  CheckScenario(6, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    AwaitSevenVoters(cluster, scenario);
    const std::vector<NodeId> members = Shuffled(cluster, Members(cluster));
    const Time they_return = cluster.now() + 24s;
    for (const NodeId node : std::span(members).subspan(4)) cluster.Crash(node, 24s);
    cluster.RunFor(10s);
    for (const NodeId node : std::span(members).first(2)) cluster.disk(node).TakeCopy();
    ModelClient client(cluster, WithLoggedCalls(ByDepth({{{Op::kCompute, 1}}})));
    scenario.Finish("a job is acknowledged", [&] { client.Submit(), client.Wait(); });
    if (cluster.now() > they_return - 2s) return cluster.Breach("the scenario is too slow");
    CutPower(cluster, members[2], {members[0], members[1]});
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(200ms); });
    cluster.RunFor(60s);
    if (cluster.has_forgotten()) cluster.Breach("etcd has forgotten something");
    scenario.SaveRun();
  });
}

// Members lag, and have old or empty disks, at random within what is promised. The simulated etcd tells if it forgets.
TEST(PowerCut, NothingIsForgottenWhicheverMembersLagOrLoseTheirDisks) {
  CheckScenario(4, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    AwaitSevenVoters(cluster, scenario);
    for (int cut = 0; cut < 2 && !cluster.breach(); ++cut) {
      const std::vector<NodeId> members = Shuffled(cluster, Members(cluster));
      const std::vector<NodeId> bad = Shuffled(cluster, members);
      const Time they_return = cluster.now() + 28s;
      for (const NodeId node : std::span(members).first(cluster.Below(4))) {
        cluster.Crash(node, they_return - cluster.now());
        cluster.RunFor(cluster.dice().Below(2'000'000us));
      }
      cluster.RunFor(they_return - 12s - cluster.now());
      std::set<NodeId> old;
      for (const NodeId node : std::span(bad).first(cluster.Below(3))) {
        if (cluster.up(node)) cluster.disk(*old.insert(node).first).TakeCopy();
      }
      cluster.threads().Start(cluster.client_host(),
                              [&client = scenario.NewClient()] { client.Submit(), client.KeepAsking(500ms); });
      cluster.RunFor(cluster.dice().Below(9'000'000us));
      CutPower(cluster, bad.back(), old);
      if (!old.empty() && cluster.dice().OneIn(3)) cluster.disk(*old.begin()).Empty();
      cluster.Destroy(bad.back());
      scenario.SaveRun();
      if (cluster.has_forgotten()) cluster.Breach("etcd has forgotten something");
      AwaitSevenVoters(cluster, scenario);
      cluster.RunFor(20s);
    }
  });
}

TEST(PowerCut, AnAbsentCandidateCannotUseVotesThatOldDisksHaveForgotten) {
  CheckScenario(4, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    AwaitSevenVoters(cluster, scenario);
    const std::vector<NodeId> members = Shuffled(cluster, Members(cluster));
    const NodeId candidate = members[0];
    for (const NodeId node : {members[1], members[2]}) cluster.disk(node).TakeCopy();
    cluster.etcd().StallElection(candidate, {members[1], members[2]});
    cluster.Pause(candidate, 50s);
    const Time wakes = cluster.now() + 50s;
    for (const NodeId node : std::span(members).subspan(1)) cluster.Crash(node, 1s);
    for (const NodeId node : {members[1], members[2]}) cluster.disk(node).RollBack();
    ModelClient& client = scenario.SaveRun();
    cluster.etcd().ResumeElection(candidate);
    cluster.RunFor(std::max<Duration>(wakes - cluster.now(), 0s) + 5s);
    if (cluster.has_forgotten()) cluster.Breach("etcd has forgotten something");
    scenario.Finish("it is served", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

TEST(PowerCut, NobodyIsDoneWithoutOnceEtcdHasHadOnlyFiveVoters) {
  CheckScenario(2, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    AwaitSevenVoters(cluster, scenario);
    const std::vector<NodeId> members = Members(cluster);
    const Time they_return = cluster.now() + 60s;
    ClusterConfig& config = cluster.config();
    for (const NodeId node : {members[5], members[6]})
      cluster.Crash(node, 60s), config.inactive[node] = NodeState::kDraining;
    ++config.generation;
    scenario.Finish("a drain is begun", [&] {
      std::ignore = cluster.Ask(members[0], EncodeRequest(UserRequest(WriteConfig{config})), kAdministrator);
    });
    cluster.RunFor(20s);
    for (const NodeId node : {members[3], members[4]}) cluster.Crash(node, they_return - cluster.now());
    cluster.RunFor(10s);
    for (const NodeId node : {members[0], members[1]}) cluster.disk(node).TakeCopy();
    scenario.SaveRun();
    cluster.RunFor(they_return - 2s - cluster.now());
    CutPower(cluster, members[2], {members[0], members[1]});
    cluster.RunFor(60s);
    if (std::ranges::any_of(members, std::bind_front(Votes, std::ref(cluster)))) cluster.Breach("a member votes");
  });
}

TEST(PowerCut, AClusterThatHasGrownGetsSevenMembersByItself) {
  CheckScenario(3, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    cluster.KeepSpares(1);
    ModelClient& client = scenario.SaveRun();
    if (Members(cluster).size() != 5) cluster.Breach("eleven nodes have not five members");
    scenario.Finish("a node is added", [&] { scenario.administrator().Add(); });
    cluster.RunFor(60s);
    AwaitSevenVoters(cluster, scenario);
    CutPower(cluster, Shuffled(cluster, Members(cluster)).front());
    scenario.SaveRun();
    scenario.Finish("it is served", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
    AwaitSevenVoters(cluster, scenario);
  });
}

}  // namespace
}  // namespace tine::simulation
