// Scenarios on whole nodes: etcd's members, and starting it over. See journal/recover.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

std::size_t CountVoters(SimulatedCluster& cluster, NodeId asked) {
  const auto is_voter = [](const auto& seat) { return !seat.second.learner; };
  return std::ranges::count_if(cluster.etcd().Seats(asked).value_or(EtcdSeats()), is_voter);
}

TEST(EtcdMembers, PassesOverTheOnlyLogIfItsMemberIsDeafOrCannotBeDialled) {
  CheckScenario(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const auto broken = NodeId(cluster.Below(5));
    if (cluster.dice().OneIn(2)) {
      cluster.ClosePort(broken, kForever);
    } else {
      cluster.Partition([=](NodeId from, NodeId to) { return to == broken && from < NodeId{5} && from != to; },
                        kForever);
    }
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != broken) scenario.Empty(node);
    }
    scenario.Recover();
    scenario.SaveRun();
  });
}

// Only n0 reaches both sides. The census needs four votes, and the far side can catch up from no other leader.
TEST(EtcdMembers, TheCensusEndsAfterEtcdStartsOverOnOneSideOfASplit) {
  CheckScenario(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    for (const NodeId one : {NodeId{1}, NodeId{2}}) {
      for (const NodeId other : {NodeId{3}, NodeId{4}}) {
        cluster.CutOneWay(one, other, kForever);
        cluster.CutOneWay(other, one, kForever);
      }
    }
    for (const NodeId node : {NodeId{0}, NodeId{3}, NodeId{4}}) cluster.Crash(node, 40s);
    for (const NodeId node : {NodeId{1}, NodeId{2}}) cluster.Crash(node, 1s);
    scenario.Recover();
    scenario.Await("the others are back", [&] { return cluster.process(NodeId{4}) != nullptr; });
    scenario.Await("every node is heard", [&] {
      return std::ranges::none_of(cluster.config().AllNodes(), [&](NodeId node) { return cluster.IsAwaited(node); });
    });
    scenario.SaveRun();
  });
}

TEST(EtcdMembers, TheCensusEndsThoughEveryMemberIsCutOffFromAnother) {
  CheckScenario(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    for (const auto& [one, other] : {std::pair(1U, 3U), {1U, 4U}, {2U, 3U}, {0U, 4U}}) {
      cluster.CutOneWay(NodeId{one}, NodeId{other}, kForever);
      cluster.CutOneWay(NodeId{other}, NodeId{one}, kForever);
    }
    for (const NodeId node : cluster.config().AllNodes()) cluster.Crash(node, node == NodeId{1} ? 1s : 40s);
    scenario.Recover();
    scenario.Await("the others are back", [&] { return cluster.process(NodeId{4}) != nullptr; });
    scenario.Await("every node is heard", [&] {
      return std::ranges::none_of(cluster.config().AllNodes(), [&](NodeId node) { return cluster.IsAwaited(node); });
    });
    scenario.SaveRun();
  });
}

TEST(EtcdMembers, PassesOverAMemberThatHasJustStartedOnASlowDisk) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kSlow{0};
    cluster.Afflict(kSlow, {.until = kForever, .delay = 6s});
    cluster.Crash(kSlow, 100ms);
    scenario.Await("it has started", [&] { return cluster.process(kSlow) != nullptr; });
    cluster.RunFor(500ms);
    scenario.Finish("it answers", [&] {
      const Result<Bytes> reply = cluster.Ask(kSlow, EncodeRequest(UserRequest(ShowCandidate())), kAdministrator);
      const auto candidate = DecodeReply<etcd::Candidate>(reply.value_or(Bytes()));
      if (!candidate || !candidate->has_slow_disk) cluster.Breach("it does not say that its disk is slow");
    });
  });
}

TEST(EtcdMembers, MembersThatWereAwayFollowAnEtcdThatStartedOverEmpty) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    cluster.Destroy(NodeId{0});
    for (const NodeId node : {NodeId{1}, NodeId{2}}) scenario.Empty(node);
    for (const NodeId node : {NodeId{3}, NodeId{4}}) cluster.Crash(node, 30s);
    scenario.Recover();
    scenario.Await("they vote", [&] { return cluster.process(NodeId{4}) && cluster.process(NodeId{4})->votes(); });
  });
}

TEST(EtcdMembers, AMemberWhoseDiskFailsDoesNotKeepAnotherFromRejoining) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    scenario.Empty(NodeId{2});
    scenario.Await("it has started", [&] { return cluster.process(NodeId{2}) != nullptr; });
    cluster.Afflict(NodeId{2}, {.until = kForever, .fails = true});
    scenario.Empty(NodeId{1});
    scenario.Await("the other votes",
                   [&] { return cluster.process(NodeId{1}) && cluster.process(NodeId{1})->votes(); });
  });
}

TEST(EtcdMembers, AMemberWhoseDiskFailsDoesNotFloodTheOthers) {
  CheckScenario(2, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const auto count_messages = [&] {
      const std::uint64_t before = cluster.messages_sent();
      cluster.RunFor(20s);
      return cluster.messages_sent() - before;
    };
    const std::uint64_t usual = count_messages();
    cluster.Afflict(NodeId{2}, {.until = kForever, .everywhere = true, .fails = true});
    if (const std::uint64_t sent = count_messages(); sent > 10 * usual) {
      cluster.Breach(fmt::format("{} messages were sent, against {} before", sent, usual));
    }
  });
}

TEST(EtcdMembers, TwoDeadMembersOfFiveCanBeRemoved) {
  CheckScenario(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    std::vector<NodeId> dead = Rank(PlacementKey{cluster.dice().Roll()}, cluster.config().AllNodes());
    dead.resize(2);
    for (const NodeId node : dead) cluster.Destroy(node);
    scenario.Finish("their seats are given up", [&] { scenario.administrator().Drain(dead); });
    scenario.SaveRun();
  });
}

TEST(EtcdMembers, ALeaderOfEtcdThatReachesOnlyDrainingMembersHandsOverThroughThem) {
  CheckScenario(2, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kCutOff{3};
    for (const auto& member : cluster.config().etcd) cluster.etcd().HandOver(member.node, kCutOff);
    for (const NodeId node : {NodeId{0}, NodeId{4}, NodeId{5}}) {
      cluster.CutOneWay(node, kCutOff, kForever);
      cluster.CutOneWay(kCutOff, node, kForever);
    }
    scenario.Finish("three are draining", [&] {
      ClusterConfig config = cluster.config();
      for (const NodeId node : {NodeId{1}, NodeId{2}, kCutOff}) config.inactive[node] = NodeState::kDraining;
      ++config.generation;
      std::ignore = cluster.Ask(NodeId{1}, EncodeRequest(UserRequest(WriteConfig{config})), kAdministrator);
    });
    cluster.RunFor(5s);
    scenario.Await("the others vote again", [&] { return cluster.process(NodeId{0})->votes(); });
  });
}

// One member has an entry that the others lack, so only two of those may run after a restart. Three already do.
TEST(EtcdMembers, MembersThatLagMakeWayForTheOnlyOneThatSeesBothSidesOfASplit) {
  CheckScenario(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const std::vector<NodeId> nodes = Rank(PlacementKey{cluster.dice().Roll()}, cluster.config().AllNodes());
    const NodeId ahead = nodes[0];
    const NodeId bridge = nodes[2];
    for (const NodeId node : nodes) cluster.etcd().HandOver(node, ahead);
    cluster.RunFor(2s);
    for (const NodeId node : std::span(nodes).subspan(1)) cluster.CutOneWay(ahead, node, 5s);
    cluster.etcd().AppendUncommitted(ahead);
    for (const NodeId one : std::span(nodes).first(2)) {
      for (const NodeId other : std::span(nodes).last(2)) {
        cluster.CutOneWay(one, other, kForever);
        cluster.CutOneWay(other, one, kForever);
      }
    }
    cluster.Crash(bridge, 100ms);
    cluster.RunFor(5s);
    scenario.Await("it votes", [&] { return cluster.process(bridge) && cluster.process(bridge)->votes(); });
    if (cluster.has_forgotten()) cluster.Breach("etcd forgot a write");
  });
}

TEST(EtcdMembers, AMemberOnASlowDiskStopsCountingAsSoonAsItHasNoQuorum) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kSlow{4};
    cluster.Afflict(kSlow, {.until = kForever, .delay = 15s});
    if (!cluster.RunUntil([&] { return !cluster.process(kSlow)->votes(); }, 8s)) cluster.Breach("it still counts");
  });
}

TEST(EtcdMembers, ALogThatVanishesJustAsTheQuorumEndsIsKnownToBeLost) {
  CheckScenario(3, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    scenario.Empty(NodeId{1});
    cluster.Crash(NodeId{2}, 5s);
    scenario.Await("it has no quorum", [&] { return !cluster.process(NodeId{0})->votes(); });
    cluster.disk(NodeId{0}).model_state().reset();
    scenario.Await("it asks for `recover`", [&] { return cluster.process(NodeId{0})->needs_recover(); });
  });
}

TEST(EtcdMembers, ADrainingMemberIsNotEvictedJustAsItGetsItsVote) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kLeaving{4};
    scenario.Finish("it is draining", [&] {
      ClusterConfig config = cluster.config();
      config.inactive[kLeaving] = NodeState::kDraining;
      ++config.generation;
      std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(WriteConfig{config})), kAdministrator);
    });
    // So it takes a while from its promotion until it can say that it votes.
    cluster.Afflict(kLeaving, {.until = kForever, .delay = 400ms});
    scenario.Empty(kLeaving);
    scenario.Await("it votes", [&] { return cluster.process(kLeaving) && cluster.process(kLeaving)->votes(); });
    if (cluster.RunUntil([&] { return !cluster.process(kLeaving)->votes(); }, 5s)) cluster.Breach("it was evicted");
  });
}

TEST(EtcdMembers, NoRunIsAcknowledgedInAHistoryThatOneOldDiskCanUndo) {
  CheckScenario(3, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kSurvivor{0};
    cluster.disk(kSurvivor).TakeCopy();
    for (std::uint32_t id = 1; id < 5; ++id) cluster.Crash(NodeId{id}, 40s);
    const Time members_return = cluster.now() + 40s;
    scenario.Recover();
    ModelClient& client = scenario.NewClient();
    cluster.threads().Start(cluster.client_host(), [&] { client.Submit(), client.KeepAsking(200ms); });
    cluster.RunFor(members_return - 1s - cluster.now());
    for (std::uint32_t id = 5; id < 9; ++id) cluster.Crash(NodeId{id}, 30s);
    cluster.Crash(kSurvivor, 500ms);
    cluster.disk(kSurvivor).RollBack();
    cluster.RunFor(40s);
    scenario.SaveRun();
  });
}

// The third member lags, and its node knows the result only as proposed.
TEST(EtcdMembers, TwoOldDisksOfThreeDoNotHaveAnAcknowledgedRunListedAsRunning) {
  CheckScenario(6, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    using namespace schedule::testing;
    ModelClient client(cluster, WithLoggedCalls(ByDepth({{{Op::kCompute, 30}}})));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    const auto sound = NodeId((std::to_underlying(scenario.EntryOf(client).lead.node) + 1) % 3);
    for (const NodeId node : cluster.config().AllNodes()) cluster.disk(node).TakeCopy();
    const auto lagging_log = cluster.disk(sound).model_state();
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    cluster.Crash(sound, 30s);
    cluster.disk(sound).model_state() = lagging_log;
    cluster.disk(sound).Erase("era");  // It is saved only now and then.
    scenario.Finish("a client is told", [&] { client.Wait(); });
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node == sound) continue;
      cluster.Crash(node, 500ms);
      cluster.disk(node).RollBack();
    }
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(20ms); });
    cluster.RunFor(40s);
    // If a member's stamp rose after the copies, the third has seen that they are old.
    if (cluster.process(sound)->needs_recover()) scenario.Recover();
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

// As above, but a fourth node has slept since it had a seat and a proof, and wakes just before the third is back.
TEST(EtcdMembers, ANodeThatLostItsSeatDuringAPauseDoesNotVouchForTwoOldDisks) {
  CheckScenario(6, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kSleeper{3};
    const Time wakes = cluster.now() + 90s;
    cluster.Pause(kSleeper, 90s);
    scenario.Finish("its seat is dropped", [&] { scenario.administrator().Drain({kSleeper}); });
    cluster.RunFor(20s);
    using namespace schedule::testing;
    ModelClient client(cluster, WithLoggedCalls(ByDepth({{{Op::kCompute, 30}}})));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    const auto sound = NodeId((std::to_underlying(scenario.EntryOf(client).lead.node) + 1) % 3);
    const std::vector<NodeId> nodes = cluster.config().NodesIn(NodeState::kActive);
    for (const NodeId node : nodes) cluster.disk(node).TakeCopy();
    const auto lagging_log = cluster.disk(sound).model_state();
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    cluster.Crash(sound, wakes + 2s - cluster.now());
    cluster.disk(sound).model_state() = lagging_log;
    cluster.disk(sound).Erase("era");
    scenario.Finish("a client is told", [&] { client.Wait(); });
    for (const NodeId node : nodes) {
      if (node == sound) continue;
      cluster.Crash(node, 500ms);
      cluster.disk(node).RollBack();
    }
    scenario.Await("it is back", [&] { return cluster.process(sound) != nullptr; });
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(20ms); });
    cluster.RunFor(20s);
    if (cluster.process(sound)->needs_recover()) scenario.Recover();
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

// The last two seats have no votes, and their nodes are down until `they_return`. So n0 and n1 commit by themselves,
// and then get old disks.
void ForgetARunAmongThreeVoters(SimulatedCluster& cluster, Scenario& scenario, Time they_return) {
  const auto votes = [&](NodeId node) { return cluster.process(node) && cluster.process(node)->votes(); };
  scenario.Await("three vote", [&] { return votes(NodeId{0}) && votes(NodeId{1}) && votes(NodeId{2}); });
  scenario.SaveRun();
  cluster.RunFor(10s);
  cluster.Crash(NodeId{2}, they_return - cluster.now());
  cluster.RunFor(10s);
  for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.disk(node).TakeCopy();
  ModelClient& client = scenario.SaveRun();
  cluster.RunFor(they_return - 1s - cluster.now());
  cluster.Crash(NodeId{5}, 40s);
  for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.Crash(node, 500ms), cluster.disk(node).RollBack();
  cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(200ms); });
  cluster.RunFor(50s);
  if (cluster.process(NodeId{0})->needs_recover()) scenario.Recover();
  scenario.Finish("it is served again", [&] {
    while (!client.Verify()) cluster.threads().Sleep(1s);
  });
}

TEST(EtcdMembers, TwoOldDisksDenyNoRunWhileTwoSeatsHaveBeenVacantSinceARecovery) {
  CheckScenario(2, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const Time they_return = cluster.now() + 150s;
    for (std::uint32_t id = 0; id < 5; ++id) cluster.Crash(NodeId{id}, id < 3 ? 1s : 150s);
    cluster.RunFor(5s);
    scenario.Recover();
    ForgetARunAmongThreeVoters(cluster, scenario, they_return);
  });
}

// The `moved` seats have gone to nodes that died before they had a vote.
void InterruptADrainOfTwo(SimulatedCluster& cluster, Scenario& scenario, std::uint32_t moved, bool is_resumed) {
  cluster.RunEtcdOnNodes();
  scenario.SaveRun();
  const Time they_return = cluster.now() + 150s;
  ClusterConfig& config = cluster.config();
  const auto write_config = [&] {
    ++config.generation;
    scenario.Finish("the cluster is changed", [&] {
      std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(WriteConfig{config})), kAdministrator);
    });
    cluster.RunFor(10s);
  };
  for (const std::uint32_t id : {3, 4, 6, 7}) cluster.Crash(NodeId{id}, 150s);
  cluster.RunFor(10s);
  for (const NodeId node : {NodeId{3}, NodeId{4}}) config.inactive[node] = NodeState::kDraining;
  write_config();
  for (std::uint32_t seat = 3; seat < 3 + moved; ++seat) {
    const HostPort address = config.address(NodeId{seat + 3});
    config.etcd[seat] = {NodeId{seat + 3}, {address.host, 1}, {address.host, 2}};
    write_config();
  }
  if (is_resumed) config.inactive.clear(), write_config();
  ForgetARunAmongThreeVoters(cluster, scenario, they_return);
}

TEST(EtcdMembers, TwoOldDisksDenyNoRunAfterADrainOfTwoMembersWasInterrupted) {
  for (const auto& way : {std::pair(0U, false), {0U, true}, {1U, false}, {2U, true}}) {
    SCOPED_TRACE(::testing::PrintToString(way));
    CheckScenario(2, 8, [=](SimulatedCluster& cluster, Scenario& scenario) {
      InterruptADrainOfTwo(cluster, scenario, way.first, way.second);
    });
  }
}

TEST(EtcdMembers, TwoOldDisksFromJustAsTwoMembersAreEvictedDenyNoRun) {
  CheckScenario(4, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const Time they_return = cluster.now() + 100s;
    for (const NodeId node : {NodeId{3}, NodeId{4}}) {
      cluster.Crash(node, 100s);
      cluster.config().inactive[node] = NodeState::kDraining;
    }
    cluster.RunFor(10s);
    ++cluster.config().generation;
    cluster.threads().Start(cluster.client_host(), [&] {
      std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(WriteConfig{cluster.config()})), kAdministrator);
    });
    scenario.Await("they are evicted",
                   [&] { return cluster.etcd().Seats(NodeId{0}).value_or(EtcdSeats()).size() == 3; });
    for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.disk(node).TakeCopy();
    cluster.Crash(NodeId{2}, they_return - cluster.now());
    cluster.RunFor(15s);
    ModelClient& client = scenario.SaveRun();
    cluster.RunFor(they_return - 1s - cluster.now());
    cluster.Crash(NodeId{5}, 40s);
    for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.Crash(node, 500ms), cluster.disk(node).RollBack();
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(200ms); });
    cluster.RunFor(50s);
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

TEST(EtcdMembers, TwoOldDisksFromJustAsEachEvictedAnotherMemberDenyNoRun) {
  CheckScenario(10, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const Time they_return = cluster.now() + 100s;
    for (const NodeId node : {NodeId{3}, NodeId{4}}) cluster.config().inactive[node] = NodeState::kDraining;
    cluster.CutOneWay(NodeId{3}, NodeId{0}, 20s);
    cluster.CutOneWay(NodeId{4}, NodeId{1}, 20s);
    cluster.RunFor(10s);
    for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.Pause(node, 1200ms);  // So that they beat together.
    cluster.RunFor(2500ms);
    ++cluster.config().generation;
    cluster.threads().Start(cluster.client_host(), [&] {
      std::ignore = cluster.Ask(NodeId{2}, EncodeRequest(UserRequest(WriteConfig{cluster.config()})), kAdministrator);
    });
    if (!cluster.RunUntil([&] { return cluster.etcd().Seats(NodeId{0}).value_or(EtcdSeats()).size() == 3; }, 5s))
      return;
    for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.disk(node).TakeCopy();
    for (const NodeId node : {NodeId{2}, NodeId{3}, NodeId{4}}) cluster.Crash(node, they_return - cluster.now());
    cluster.RunFor(15s);
    ModelClient& client = scenario.SaveRun();
    cluster.RunFor(they_return - 1s - cluster.now());
    cluster.Crash(NodeId{5}, 40s);
    for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.Crash(node, 500ms), cluster.disk(node).RollBack();
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(200ms); });
    cluster.RunFor(50s);
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

TEST(EtcdMembers, APowerCutBeforeTheOthersHaveRejoinedNeedsNoSecondRecovery) {
  for (const auto& [nodes, survivors] : {std::pair(3U, 1U), {4U, 1U}, {4U, 2U}, {5U, 1U}, {5U, 2U}, {7U, 3U}}) {
    SCOPED_TRACE(fmt::format("{} of {}", survivors, nodes));
    CheckScenario(2, nodes, [=](SimulatedCluster& cluster, Scenario& scenario) {
      cluster.RunEtcdOnNodes();
      ModelClient& client = scenario.SaveRun();
      const Time they_return = cluster.now() + 60s;
      for (std::uint32_t id = 0; id < nodes; ++id) cluster.Crash(NodeId{id}, id < survivors ? 1s : 60s);
      cluster.RunFor(5s);
      scenario.Recover();
      scenario.Await("it has started over", [&] { return cluster.etcd().has_been_restored(); });
      cluster.RunFor(cluster.dice().OneIn(2) ? 0s : 15s);
      for (std::uint32_t id = 0; id < survivors; ++id) cluster.Crash(NodeId{id}, they_return - cluster.now());
      scenario.Await("all vote", [&] {
        return std::ranges::all_of(cluster.config().etcd, [&](const etcd::MemberAddress& seat) {
          return cluster.process(seat.node) && cluster.process(seat.node)->votes();
        });
      });
      scenario.Finish("it is served again", [&] {
        while (!client.Verify()) cluster.threads().Sleep(1s);
      });
      scenario.SaveRun();
    });
  }
}

// Two of three voters are a quorum of the old etcd, though they have only two of its five seats.
TEST(EtcdMembers, NoJobIsTakenBesideTwoOfThreeOldVoters) {
  CheckScenario(2, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    const auto write_config = [&] {
      ++cluster.config().generation;
      scenario.Finish("the cluster is changed", [&] {
        std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(WriteConfig{cluster.config()})), kAdministrator);
      });
      cluster.RunFor(10s);
    };
    for (const NodeId node : {NodeId{3}, NodeId{4}}) {
      cluster.Crash(node, 30s);
      cluster.config().inactive[node] = NodeState::kDraining;
    }
    write_config();
    cluster.config().inactive.clear();
    write_config();
    for (const NodeId node : {NodeId{0}, NodeId{1}}) cluster.Pause(node, 10min);
    cluster.RunFor(20s);
    scenario.Recover();
    ModelClient& client = scenario.NewClient();
    cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
    scenario.Await("three vote",
                   [&] { return cluster.process(NodeId{3})->votes() && cluster.process(NodeId{4})->votes(); });
    cluster.RunFor(1min);
    if (cluster.entries().contains(client.run())) cluster.Breach("a job was taken");
  });
}

// Those are n1 and n2, which stay paused. Nobody has saved that n3 and n4 had no vote.
void RecoverBesideTwoOfThreeVoters(SimulatedCluster& cluster, Scenario& scenario) {
  cluster.RunEtcdOnNodes();
  scenario.SaveRun();
  for (const std::uint32_t id : {3, 4}) {
    scenario.Empty(NodeId{id});
    scenario.Await("it gives up its vote", [&] { return CountVoters(cluster, NodeId{0}) == 7 - id; });
    cluster.Crash(NodeId{id}, 15s);
  }
  for (const NodeId node : {NodeId{1}, NodeId{2}}) cluster.Pause(node, 20min);
  cluster.RunFor(20s);
  scenario.Recover();
  scenario.Await("three vote",
                 [&] { return cluster.process(NodeId{3})->votes() && cluster.process(NodeId{4})->votes(); });
}

void CheckNoJobIsTaken(SimulatedCluster& cluster, Scenario& scenario, Duration time) {
  ModelClient& client = scenario.NewClient();
  cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
  cluster.RunFor(time);
  if (cluster.entries().contains(client.run())) cluster.Breach("a job was taken");
}

// The nodes that take the seats of the two have only ever voted in the new etcd, and know nothing of the old.
TEST(EtcdMembers, NoJobIsTakenBesideTwoOfThreeOldVotersWhoseSeatsHaveMoved) {
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    RecoverBesideTwoOfThreeVoters(cluster, scenario);
    scenario.administrator().IgnoreTheCensus();
    scenario.Finish("their seats move", [&] { scenario.administrator().Drain({NodeId{1}, NodeId{2}}); });
    CheckNoJobIsTaken(cluster, scenario, 30s);
  });
}

// What the first census knew of the old voters is lost, since the second `recover` starts etcd empty. The three that
// come back with their logs know only that the etcd in between had enough voters.
TEST(EtcdMembers, NoJobIsTakenBesideTwoOfThreeOldVotersAfterEtcdHasBeenStartedEmpty) {
  CheckScenario(2, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    RecoverBesideTwoOfThreeVoters(cluster, scenario);
    scenario.administrator().IgnoreTheCensus();
    scenario.Finish("a seat moves", [&] { scenario.administrator().Drain({NodeId{1}}); });
    cluster.RunFor(5s);
    for (const std::uint32_t id : {0, 3, 4}) cluster.Crash(NodeId{id}, 40s);
    cluster.Crash(NodeId{5}, 1s);
    cluster.disk(NodeId{5}).Erase("etcd/charter");
    cluster.RunFor(10s);
    scenario.Recover();
    scenario.Await("they rejoin", [&] { return CountVoters(cluster, NodeId{5}) == 4; });
    CheckNoJobIsTaken(cluster, scenario, 30s);
  });
}

// Two commands have each chosen a member while it had a log. The second order comes once its member has given that up:
// since the first order showed that it was gone, or since the first has had another member start over.
TEST(EtcdMembers, TwoOrdersToRecoverDoNotStartEtcdEmptyBesideASoundLog) {
  for (const NodeId first : {NodeId{0}, NodeId{1}}) {
    SCOPED_TRACE(ToString(first));
    CheckScenario(3, 5, [=](SimulatedCluster& cluster, Scenario& scenario) {
      cluster.RunEtcdOnNodes();
      scenario.SaveRun();
      const std::string key = "only in etcd";
      cluster.etcd().Commit(NodeId{0}, NodeId{0}, {.then = {etcd::Put{key, ""}}}).value();
      constexpr NodeId kSecond{0};
      for (std::uint32_t id = 0; id < 5; ++id) cluster.Crash(NodeId{id}, id < 2 ? 1s : 10min);
      cluster.RunFor(15s);
      const auto ask = [&](NodeId node, const UserRequest& request) {
        return cluster.Ask(node, EncodeRequest(request), kAdministrator).value_or(Bytes());
      };
      const auto has_log = [&](NodeId node) {
        return DecodeReply<etcd::Candidate>(ask(node, ShowCandidate())).value().has_log;
      };
      scenario.Finish("both orders are given", [&] {
        if (!has_log(first) || !has_log(kSecond)) return cluster.Breach("it had no log to begin with");
        if (first == kSecond) cluster.disk(first).model_state().reset();
        ask(first, RecoverEtcd{.needs_log = true});
        while (has_log(kSecond)) cluster.threads().Sleep(1ms);
        ask(kSecond, RecoverEtcd{.needs_log = true});
      });
      cluster.RunFor(10s);
      if (!cluster.process(NodeId{0})->votes() && !cluster.process(NodeId{1})->votes()) scenario.Recover();
      cluster.RunFor(10s);
      if (std::ranges::count(cluster.etcd().Contents(), key, &etcd::Entry::key) == 0)
        cluster.Breach("etcd was started empty");
    });
  }
}

TEST(EtcdMembers, ANodeThatComesLateToAnEmptiedEtcdAbortsNoJob) {
  CheckScenario(3, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    ModelClient& earlier = scenario.SaveRun();
    for (const NodeId node : cluster.config().AllNodes()) {
      if (cluster.config().EtcdPosition(node)) scenario.Empty(node);
      if (!cluster.config().EtcdPosition(node)) cluster.Crash(node, 30s);
    }
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 40'000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    if (cluster.up(NodeId{6})) cluster.Breach("the node was not late");
    scenario.Finish("it ends", [&] {
      if (!client.Wait().acknowledged()) cluster.Breach("a job was aborted needlessly");
    });
    if (!cluster.up(NodeId{6})) cluster.Breach("the job was too short");
    const Result<Bytes> reply = [&] {
      Result<Bytes> found;
      scenario.Finish("it is asked for",
                      [&] { found = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(FindRun{earlier.run()}))); });
      return found;
    }();
    const Result<RunEntry> found = DecodeReply<RunEntry>(reply.value_or(Bytes()));
    if (!found && found.error().kind == ErrorKind::kNotFound) cluster.Breach("the earlier run was denied");
  });
}

// K45, which is open. tests/progress/test_one_lost_disk.py runs it, as expected to fail.
TEST(EtcdMembers, DISABLED_ADiskThatIsLostWhileOneOfThreeSeatsMovesLeavesAQuorum) {
  CheckScenario(1, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    cluster.threads().Start(cluster.client_host(), [&] { scenario.administrator().Drain({NodeId{0}}); });
    const auto is_voter = [](const auto& seat) { return !seat.second.learner; };
    scenario.Await("two vote", [&] {
      return std::ranges::count_if(cluster.etcd().Seats(NodeId{1}).value_or(EtcdSeats()), is_voter) == 2;
    });
    scenario.Empty(NodeId{2});
    scenario.SaveRun();
  });
}

TEST(EtcdMembers, ANodeWhoseDiskHasHungGoesStraightToTheLatestConfiguration) {
  CheckScenario(2, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kLate{5};
    cluster.Afflict(kLate, {.until = cluster.now() + 30s, .delay = 30s});
    ClusterConfig& config = cluster.config();
    const etcd::MemberAddress last = config.etcd.back();
    const HostPort address = config.address(kLate);
    for (const etcd::MemberAddress& seat : {last, {kLate, {address.host, 1}, {address.host, 2}}, last}) {
      config.etcd.back() = seat;
      ++config.generation;
      scenario.Finish("the cluster is changed", [&] {
        std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(WriteConfig{config})), kAdministrator);
      });
      cluster.RunFor(3s);
    }
    scenario.Await("it has caught up", [&] {
      if (cluster.process(kLate)->cluster().EtcdPosition(kLate)) cluster.Breach("it took a seat that it had lost");
      return cluster.process(kLate)->cluster().generation == config.generation;
    });
  });
}

TEST(EtcdMembers, AProofOutlivesTheNodeThatFoundIt) {
  CheckScenario(12, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    const std::vector<NodeId> nodes = cluster.config().AllNodes();
    for (const NodeId node : nodes) cluster.Crash(node, 1s + cluster.dice().Below(3000ms));
    const auto is_proved = [&](NodeId node) {
      return cluster.roles(node) && cluster.roles(node)->proved_store().Check();
    };
    scenario.Await("one has a proof", [&] { return std::ranges::any_of(nodes, is_proved); });
    cluster.Destroy(*std::ranges::find_if(nodes, is_proved));
    scenario.SaveRun();
  });
}

// The survivor's own disk was replaced long before, so the census finds three that are not their nodes' first.
TEST(EtcdMembers, AResultIsKeptHoweverManyDisksACensusCountsAsLost) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    for (const NodeId node : cluster.config().AllNodes()) scenario.Empty(node), cluster.RunFor(30s);
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const auto last = NodeId((std::to_underlying(scenario.EntryOf(client).lead.node) + 1) % 3);
    cluster.Crash(last, 30s);
    scenario.Finish("a client is told", [&] { client.Wait(); });
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != last) scenario.Empty(node);
    }
    scenario.Await("it is back", [&] { return cluster.process(last) != nullptr; });
    scenario.Recover();
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

TEST(EtcdMembers, AnOrderToRecoverThatIsFoundAfterAPauseIsNotObeyedBesideAQuorum) {
  CheckScenario(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    const etcd::Era era = scenario.EntryOf(scenario.SaveRun()).era();
    constexpr NodeId kLate{0};
    for (std::uint32_t id = 2; id < 5; ++id) cluster.Pause(NodeId{id}, 12s);
    cluster.RunFor(10s);
    scenario.Finish("the order is sent", [&] {
      std::ignore = cluster.Ask(kLate, EncodeRequest(UserRequest(ShowCandidate())), kAdministrator);
      cluster.Pause(kLate, 12s);
      std::ignore = cluster.Ask(kLate, EncodeRequest(UserRequest(RecoverEtcd())), kAdministrator);
    });
    cluster.RunFor(30s);
    if (scenario.EntryOf(scenario.SaveRun()).era() != era) cluster.Breach("etcd was started over");
  });
}

TEST(EtcdMembers, AnOrderToRecoverIsNotObeyedInALaterOutage) {
  CheckScenario(2, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    const etcd::Era era = scenario.EntryOf(scenario.SaveRun()).era();
    for (std::uint32_t id = 2; id < 5; ++id) cluster.Pause(NodeId{id}, 30s);
    cluster.RunFor(15s);
    scenario.Finish("the order comes", [&] {
      std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(RecoverEtcd())), kAdministrator);
    });
    cluster.RunFor(30s);
    if (scenario.EntryOf(scenario.SaveRun()).era() != era) cluster.Breach("etcd was started over");
  });
}

// The fourth has given up its log, but etcd has yet to evict it. So it needs the other three, of which two lag.
TEST(EtcdMembers, APowerCutWhileTheFourthSeatIsDroppedLeavesAQuorum) {
  CheckScenario(4, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    constexpr NodeId kAhead{0};
    const std::vector<NodeId> nodes = cluster.config().AllNodes();
    for (const NodeId node : nodes) cluster.etcd().HandOver(node, kAhead);
    cluster.RunFor(2s);
    cluster.etcd().AppendUncommitted(kAhead);
    for (const NodeId node : nodes) cluster.Crash(node, 1s);
    cluster.config().inactive[NodeId{3}] = NodeState::kDraining;
    cluster.config().etcd.pop_back();
    ++cluster.config().generation;
    scenario.SaveRun();
  });
}

}  // namespace
}  // namespace tine::simulation
