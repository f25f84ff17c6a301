// Scenarios on whole nodes: members of etcd that are gone. See journal/replacing-members.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

std::vector<NodeId> Members(SimulatedCluster& cluster) {
  std::vector<NodeId> nodes;
  for (const etcd::MemberAddress& member : cluster.latest_config().etcd) nodes.push_back(member.node);
  return Rank(PlacementKey{cluster.dice().Roll()}, nodes);
}

// By etcd's own list, and by what the nodes do.
bool HasFiveVotersWithout(SimulatedCluster& cluster, std::span<const NodeId> gone) {
  const std::vector<etcd::MemberAddress>& seats = cluster.latest_config().etcd;
  const auto votes = [&](const etcd::MemberAddress& seat) {
    const SimulatedProcess* process = cluster.process(seat.node);
    return std::ranges::count(gone, seat.node) == 0 && process != nullptr && process->votes();
  };
  return std::ranges::all_of(seats, votes) && cluster.etcd().Seats(seats[0].node).value_or(EtcdSeats()).size() == 5;
}

void AwaitReplacement(SimulatedCluster& cluster, std::span<const NodeId> gone) {
  for (const Time give_up = cluster.now() + 2min; !HasFiveVotersWithout(cluster, gone); cluster.RunFor(1s)) {
    if (cluster.now() >= give_up) return cluster.Breach("etcd lacks voters after two minutes");
  }
}

void TakeAway(SimulatedCluster& cluster, NodeId node, Duration time) {
  switch (cluster.Below(4)) {
    case 0:
      return cluster.Crash(node, time);
    case 1:
      return cluster.Pause(node, time);
    case 2:
      return cluster.Isolate(node, time);
    default:
      return cluster.Afflict(node, {.until = cluster.now() + time, .delay = kForever});
  }
}

void CheckOutlastsFourLosses(std::uint64_t seeds, std::uint32_t nodes) {
  CheckScenario(seeds, nodes, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    ModelClient& client = scenario.SaveRun();
    std::vector<NodeId> gone;
    for (int round = 0; round < 2; ++round) {
      for (const std::vector<NodeId> members = Members(cluster); const NodeId node : std::span(members).first(2)) {
        TakeAway(cluster, gone.emplace_back(node), kForever);
      }
      AwaitReplacement(cluster, gone);
    }
    scenario.SaveRun();
    scenario.Finish("the first run is read", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

TEST(Reseater, EtcdOutlastsTheLossOfFourMembersTwoAtATime) { CheckOutlastsFourLosses(8, 9); }

// Minutes, and several GB.
TEST(Reseater, DISABLED_LikewiseOnAThousandNodes) { CheckOutlastsFourLosses(1, 1000); }

TEST(Reseater, ANewcomerThatDiesIsReplacedInItsTurn) {
  CheckScenario(6, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const ClusterConfig before = cluster.config();
    std::vector<NodeId> gone = Members(cluster);
    gone.resize(2);
    for (const NodeId node : gone) cluster.Destroy(node);
    scenario.Await("a seat is moved", [&] { return cluster.latest_config().generation > 0; });
    for (const NodeId node : Members(cluster)) {
      if (!before.EtcdPosition(node)) cluster.Destroy(gone.emplace_back(node));
    }
    AwaitReplacement(cluster, gone);
    scenario.SaveRun();
  });
}

// The two that were replaced come back with any disk, beside two old ones: four of the first five members, none of
// which knows of the last run. Every other node is down meanwhile.
TEST(Reseater, MembersThatComeBackDoNoHarm) {
  CheckScenario(10, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const std::vector<NodeId> first = Members(cluster);
    for (const NodeId node : first) cluster.disk(node).TakeCopy();
    const std::span gone = std::span(first).first(2);
    const std::span old = std::span(first).subspan(2, cluster.Below(3));
    const Time back = cluster.now() + 150s;
    for (const NodeId node : gone) {
      cluster.Crash(node, back - cluster.now());
      if (old.empty() && cluster.dice().OneIn(2)) cluster.disk(node).Empty();
    }
    AwaitReplacement(cluster, gone);
    ModelClient& client = scenario.SaveRun();
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(1s); });
    cluster.RunFor(back - cluster.now() - 1s);
    for (const NodeId node : cluster.config().AllNodes()) {
      const bool is_old = std::ranges::count(old, node) > 0;
      cluster.Crash(node, is_old ? 1s : node == first[4] && cluster.dice().OneIn(2) ? 20s : 40s);
      if (is_old) cluster.disk(node).RollBack();
    }
    cluster.RunFor(40s);
    AwaitReplacement(cluster, gone);
    scenario.SaveRun();
    if (cluster.has_forgotten()) cluster.Breach("etcd forgot a write");
  });
}

TEST(Reseater, AMemberThatRestartsKeepsItsSeat) {
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    TakeAway(cluster, Members(cluster)[0], 20s);
    cluster.RunFor(2min);
    if (cluster.latest_config().generation != 0) cluster.Breach("a seat was moved");
  });
}

}  // namespace
}  // namespace tine::simulation
