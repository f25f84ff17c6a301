// Scenarios on whole nodes: nodes that are cut off, or whose disks let them down. See journal/sweeps.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

TEST(StuckNodes, ALeadThatIsReplacedWhileStuckOnItsDiskLetsGoOfTheRun) {
  CheckScenario(4, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    // A young run would be moved while its lead was still live, and so would hear of the next epoch.
    cluster.RunFor(11s);
    cluster.Afflict(scenario.EntryOf(client).lead.node, {.until = kForever, .delay = kForever, .everywhere = true});
    scenario.Await("it is acknowledged", [&] { return scenario.EntryOf(client).acknowledged(); });
    const auto is_free = [&](NodeId node) { return cluster.node(node).empty(); };
    if (!cluster.RunUntil([&] { return std::ranges::all_of(cluster.config().AllNodes(), is_free); }, 5min)) {
      cluster.Breach("a scheduler never freed it");
    }
  });
}

TEST(StuckNodes, ANewLeadDoesNotWaitOutAReplicaOfTheLogWhoseDiskHangs) {
  CheckScenario(6, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it has a log",
                   [&] { return scenario.EntryOf(client).log || scenario.EntryOf(client).stage != RunStage::kOpen; });
    const RunEntry before = scenario.EntryOf(client);
    if (before.stage != RunStage::kOpen) return;
    std::vector<NodeId> others = NodesOf(before.log->replicas);
    std::erase(others, before.lead.node);
    cluster.Destroy(before.lead.node);
    cluster.Afflict(others[0], {.until = kForever, .delay = kForever, .everywhere = true});
    for (const NodeId node : std::span(others).subspan(1)) cluster.Pause(node, 15s);
    if (!cluster.RunUntil([&] { return scenario.EntryOf(client).acknowledged(); }, 50s)) cluster.Breach("it stalled");
  });
}

// Returns the lead of a job that has had time to spread, and whose tasks go on making logged calls.
NodeId StartLongJob(SimulatedCluster& cluster, Scenario& scenario, ModelClient& client) {
  scenario.Finish("it is submitted", [&] { client.Submit(); });
  scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
  cluster.RunFor(1s);
  return scenario.EntryOf(client).lead.node;
}

void ExpectFreed(SimulatedCluster& cluster, NodeId except) {
  const auto is_free = [&](NodeId node) { return node == except || cluster.node(node).empty(); };
  if (!cluster.RunUntil([&] { return std::ranges::all_of(cluster.config().AllNodes(), is_free); }, 5min)) {
    cluster.Breach("a scheduler never freed it");
  }
}

TEST(StuckNodes, ALeadThatReachesOnlyAWorkerHearsFromItThatTheRunIsOver) {
  CheckScenario(6, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, WithLoggedCalls(schedule::testing::FlatProgram(60, 3000)));
    const NodeId lead = StartLongJob(cluster, scenario, client);
    const auto worker = NodeId((std::to_underlying(lead) + 1 + cluster.Below(8)) % 9);
    // So the next lead ends it at once, and no worker hears of that epoch.
    cluster.Partition(
        [=](NodeId from, NodeId to) { return (from == lead) != (to == lead) && from != worker && to != worker; },
        kForever);
    scenario.Finish("it is cancelled", [&] { client.Stop(/*remove=*/false), client.Wait(); });
    ExpectFreed(cluster, lead);
  });
}

TEST(StuckNodes, ALeadThatFindsItselfReplacedResignsThoughItsLogIsStuckOnItsDisk) {
  CheckScenario(12, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, WithLoggedCalls(schedule::testing::FlatProgram(12, 1000)));
    const NodeId lead = StartLongJob(cluster, scenario, client);
    cluster.Afflict(lead, {.until = kForever, .delay = kForever, .everywhere = true});
    cluster.Isolate(lead, 2s + cluster.dice().Below(2000ms));
    scenario.Finish("it is cancelled", [&] { client.Stop(/*remove=*/false), client.Wait(); });
    ExpectFreed(cluster, lead);
  });
}

TEST(StuckNodes, ALeadThatIsStuckOnItsDiskEndsARunThatAnotherHasSettled) {
  CheckScenario(6, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(12, 1000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const NodeId lead = scenario.EntryOf(client).lead.node;
    // So it chooses another holder, for which it must read its own disk. A client has the run settled meanwhile.
    cluster.Afflict(lead, {.until = kForever, .delay = kForever, .everywhere = true});
    // The steward would replace it first.
    const PlacementKey shard{std::to_underlying(client.run()) % RunTable::kShards};
    std::vector<NodeId> others = cluster.config().AllNodes();
    std::erase(others, lead);
    cluster.CutOneWay(*First(shard, others), cluster.etcd_host(), 3500ms);
    scenario.Finish("it is acknowledged", [&] { client.Wait(); });
    ExpectFreed(cluster, lead);
  });
}

TEST(StuckNodes, ALeadThatCannotReachALiveCopyOfTheLogHandsTheRunOver) {
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    const NodeId lead = scenario.EntryOf(client).lead.node;
    // The lead starts again, and for a while all links are cut, so that no node can be blamed.
    cluster.Crash(lead, 100ms);
    cluster.Partition([](NodeId from, NodeId to) { return from != to && from < NodeId{7} && to < NodeId{7}; }, 100s);
    cluster.RunFor(100s);
    scenario.Await("it is acknowledged", [&] { return scenario.EntryOf(client).acknowledged(); });
  });
}

TEST(StuckNodes, APackThatWasNeverSyncedIsSyncedWhenItIsSalvaged) {
  CheckScenario(1, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    constexpr NodeId kNode{0};
    const std::filesystem::path pack = "vault/packs/0000000000000001";
    scenario.SaveRun();
    Disk& disk = cluster.disk(kNode);
    Disk::WriteOut({{pack, std::string(kChunkBytes, 'x')}}, disk.folder());
    disk.Erase("vault/index.db");
    const Hash hash = HashBytes(Bytes(kChunkBytes, 'x'));
    bool is_salvaged = false;
    cluster.threads().Start(kNode, [&] {
      while (!cluster.roles(kNode)->vault().Contains(hash).value_or(false)) cluster.threads().Sleep(1s);
      is_salvaged = true;
    });
    scenario.Await("it is salvaged", [&] { return is_salvaged; });
    if (disk.Durable()[pack].empty()) cluster.Breach("a power cut would lose it");
  });
}

TEST(StuckNodes, ADeafLeadStopsHandingOutCopies) {
  CheckScenario(4, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(1, 3000));
    const NodeId lead = StartLongJob(cluster, scenario, client);
    cluster.Partition([=](NodeId from, NodeId to) { return to == lead && from != lead; }, kForever);
    scenario.Finish("it is purged", [&] { client.Wait(), client.Stop(/*remove=*/true), client.Purge(); });
    cluster.RunFor(1min);
    scenario.Finish("no node keeps it", [&] {
      for (int looks = 0; looks < 30; ++looks, cluster.threads().Sleep(1s)) {
        for (const NodeId node : cluster.config().AllNodes()) {
          if (node != lead && cluster.roles(node)->holdings().Find(client.run())) cluster.Breach("a copy came back");
        }
      }
    });
  });
}

TEST(StuckNodes, ANodeThatIsCutOffFromEtcdPlacesNoFile) {
  CheckScenario(2, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    const FileRef file = scenario.EntryOf(scenario.SaveRun()).spec.job.program;
    cluster.CutOneWay(NodeId{0}, cluster.etcd_host(), kForever);
    cluster.RunFor(20s);
    scenario.Finish("it answers", [&] {
      const Result<Bytes> reply = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(PlaceFile{file})));
      if (DecodeReply<PlaceFile::Reply>(reply.value_or(Bytes()))) cluster.Breach("it chose from a stale list");
    });
  });
}

TEST(StuckNodes, ALeadThatGivesUpSavingARunStillDoesSoAfterItsWriteHasFailed) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    cluster.RunFor(2s);
    cluster.threads().Start(cluster.client_host(), [&] { client.Stop(/*remove=*/false); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    for (const NodeId node : cluster.config().AllNodes()) cluster.Afflict(node, {.until = kForever, .fails = true});
    cluster.RunFor(50ms);
    cluster.Isolate(cluster.etcd_host(), 40s);
    scenario.Await("it is settled", [&] { return scenario.EntryOf(client).stage == RunStage::kSettled; });
  });
}

TEST(StuckNodes, AFileIsCopiedAcrossACutThroughANodeThatReachesBothSides) {
  CheckScenario(8, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(2, 15'000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    const RunEntry entry = scenario.EntryOf(client);
    const auto far = NodesOf(std::ranges::find(entry.parts, entry.spec.job.program, &Part::file)->holders);
    const NodeId bridge = Rank(KeyOf(entry.spec.job.program), cluster.config().AllNodes()).back();
    const auto is_far = [=](NodeId node) { return std::ranges::count(far, node) > 0; };
    const auto has_side = [=](NodeId node) { return node != bridge && node < NodeId{9}; };
    cluster.Partition(
        [=](NodeId from, NodeId to) { return has_side(from) && has_side(to) && is_far(from) != is_far(to); }, kForever);
    scenario.Await("it is acknowledged", [&] { return scenario.EntryOf(client).acknowledged(); });
  });
}

TEST(StuckNodes, AnInputLogIsReadAcrossACutThroughANodeThatReachesBothSides) {
  CheckScenario(10, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
    scenario.Await("it has a log",
                   [&] { return cluster.entries().contains(client.run()) && scenario.EntryOf(client).log; });
    const RunEntry entry = scenario.EntryOf(client);
    std::set<NodeId> far = {entry.lead.node};
    for (const NodeId node : NodesOf(entry.log->replicas)) far.insert(node);
    NodeId bridge{};
    while (far.contains(bridge)) bridge = NodeId(std::to_underlying(bridge) + 1);
    const auto has_side = [=](NodeId node) { return node != bridge && node < NodeId{9}; };
    cluster.Partition(
        [=](NodeId from, NodeId to) {
          return has_side(from) && has_side(to) && far.contains(from) != far.contains(to);
        },
        kForever);
    cluster.Crash(entry.lead.node, 10s);
    scenario.Await("it is acknowledged", [&] { return scenario.EntryOf(client).acknowledged(); });
  });
}

TEST(StuckNodes, AJobOutlastsAHangOfAllTheDisksThatHoldItsLog) {
  CheckScenario(3, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, WithLoggedCalls(schedule::testing::FlatProgram(60, 3000)));
    const NodeId lead = StartLongJob(cluster, scenario, client);
    scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    const std::vector<NodeId> replicas = NodesOf(scenario.EntryOf(client).log->replicas);
    cluster.Destroy(lead);
    for (const NodeId node : replicas) {
      cluster.Afflict(node, {.until = cluster.now() + 100s, .delay = kForever, .everywhere = true});
    }
    cluster.RunFor(100s);
    scenario.Finish("it ends", [&] {
      if (!client.Wait().acknowledged()) cluster.Breach("it was aborted");
    });
  });
}

// Each hangs at its own moment, so that leads come and go. One disk hangs for good.
TEST(StuckNodes, AJobOutlastsHangsOfFourDisksOfFive) {
  CheckScenario(12, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    std::vector<NodeId> spared = cluster.config().AllNodes();
    const std::uint64_t lasting = cluster.Below(4);
    for (std::uint64_t hang = 0; hang < 4; ++hang) {
      cluster.RunFor(cluster.dice().Below(cluster.dice().OneIn(3) ? 6000ms : 300ms));
      const auto lead = std::ranges::find(spared, scenario.EntryOf(client).lead.node);
      const auto victim =
          lead != spared.end() && cluster.dice().OneIn(2) ? lead : spared.begin() + cluster.Below(spared.size());
      const Duration time = hang == lasting ? kForever : cluster.dice().Below(60s);
      cluster.Afflict(*victim,
                      {.until = cluster.now() + time, .delay = kForever, .everywhere = cluster.dice().OneIn(2)});
      spared.erase(victim);
    }
    cluster.RunFor(60s);
    scenario.Finish("it ends", [&] {
      if (!client.Wait().acknowledged()) cluster.Breach("it was aborted");
    });
  });
}

// `ls` asks the holders of each run that is just ending, one run at a time.
TEST(StuckNodes, RunsAreListedSoonThoughManyAreEndingOnADiskThatHangs) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    std::deque<ModelClient> clients;
    while (clients.size() < 60) {
      ModelClient& client = clients.emplace_back(cluster, schedule::testing::FlatProgram(1, 1));
      cluster.threads().Start(cluster.client_host(), [&client] { client.Submit(); });
    }
    const auto is_ending = [](const auto& run) { return run.second.stage == RunStage::kRecorded; };
    scenario.Await("one is ending", [&] { return std::ranges::any_of(cluster.entries(), is_ending); });
    cluster.Afflict(NodeId{0}, {.until = kForever, .delay = kForever, .everywhere = true});
    const Time hung = cluster.now();
    scenario.Finish("they are listed", [&] {
      while (!DecodeReply<ListRuns::Reply>(
          cluster.Ask(NodeId{1}, EncodeRequest(UserRequest(ListRuns()))).value_or(Bytes()))) {
        cluster.threads().Sleep(200ms);
      }
    });
    if (cluster.now() - hung > 20s) cluster.Breach("`ls` was slow");
  });
}

// Returns the replica of the job's log that stays down for that long, while the others restart at once.
NodeId CutPowerUnderLog(SimulatedCluster& cluster, Scenario& scenario, ModelClient& client, Duration longest) {
  const NodeId lead = StartLongJob(cluster, scenario, client);
  scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
  const std::vector<NodeId> replicas = NodesOf(scenario.EntryOf(client).log->replicas);
  for (const NodeId node : replicas) cluster.Crash(node, node == replicas.back() ? longest : 1s);
  if (std::ranges::count(replicas, lead) == 0) cluster.Crash(lead, 1s);
  return replicas.back();
}

TEST(StuckNodes, AJobWaitsForTheLastReplicaOfItsLogToStartAgain) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, WithLoggedCalls(schedule::testing::FlatProgram(60, 3000)));
    CutPowerUnderLog(cluster, scenario, client, 10min);
    cluster.RunFor(10min);
    scenario.Await("it is acknowledged", [&] { return IsAnswer(scenario.EntryOf(client).status); });
  });
}

TEST(StuckNodes, AJobWaitsForAReplicaOfItsLogForOverAnHour) {
  CheckScenario(1, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, WithLoggedCalls(schedule::testing::FlatProgram(60, 3000)));
    CutPowerUnderLog(cluster, scenario, client, 65min);
    cluster.RunFor(65min);
    scenario.Await("it is acknowledged", [&] { return IsAnswer(scenario.EntryOf(client).status); });
  });
}

TEST(StuckNodes, AJobDoesNotWaitForAReplicaOfItsLogThatIsLeaving) {
  CheckScenario(1, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, WithLoggedCalls(schedule::testing::FlatProgram(60, 3000)));
    const NodeId lost = CutPowerUnderLog(cluster, scenario, client, 10h);
    cluster.RunFor(2min);
    // The wait outlasts its lead.
    cluster.Crash(scenario.EntryOf(client).lead.node, 1s);
    cluster.RunFor(2min);
    if (scenario.EntryOf(client).stage != RunStage::kOpen) cluster.Breach("it did not wait");
    cluster.config().inactive[lost] = NodeState::kDraining;  // As a removal begins.
    ++cluster.config().generation;
    scenario.Finish("the cluster is changed", [&] {
      const Bytes request = EncodeRequest(UserRequest(WriteConfig{cluster.config()}));
      std::ignore = cluster.Ask(scenario.EntryOf(client).lead.node, request, kAdministrator);
    });
    scenario.Await("it is aborted", [&] { return scenario.EntryOf(client).status == RunStatus::kAborted; });
  });
}

// They all reach etcd, so the replicas count as failed or as live, and never as down.
TEST(StuckNodes, AJobOutlastsALongSplitThatKeepsItsLeadFromItsLog) {
  for (const bool is_total : {false, true}) {
    CheckScenario(2, 9, [=](SimulatedCluster& cluster, Scenario& scenario) {
      ModelClient client(cluster, WithLoggedCalls(schedule::testing::FlatProgram(60, 3000)));
      const NodeId lead = StartLongJob(cluster, scenario, client);
      scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
      const std::vector<NodeId> replicas = NodesOf(scenario.EntryOf(client).log->replicas);
      const auto is_far = [=](NodeId node) { return std::ranges::count(replicas, node) > 0; };
      for (const NodeId node : replicas) cluster.Crash(node, 100ms);
      if (!is_far(lead)) cluster.Crash(lead, 100ms);
      cluster.Partition(
          [=](NodeId from, NodeId to) {
            return from != to && from < NodeId{9} && to < NodeId{9} && (is_total || is_far(from) != is_far(to));
          },
          6min);
      cluster.RunFor(6min);
      scenario.Await("it is acknowledged", [&] { return IsAnswer(scenario.EntryOf(client).status); });
    });
  }
}

TEST(StuckNodes, ALateFirstWriteOfALogMakesNoCopyOnADiskThatHasBeenEmptiedSince) {
  CheckScenario(2, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    constexpr NodeId kSender{0};
    constexpr NodeId kReplica{1};
    Peers& peers = cluster.roles(kSender)->peers();
    const ExtendLog first{{RunId{1}, {Epoch{1}, 1}}, 0, Bytes(8), Place(*peers.view(), PlacementKey{})};
    const auto is_taken = [&] {
      std::optional<bool> taken;
      cluster.threads().Start(kSender, [&] { taken = Errand(peers).Ask(kReplica, first).has_value(); });
      scenario.Await("it answers", [&] { return taken.has_value(); });
      return taken == true;
    };
    if (!is_taken()) cluster.Breach("it was refused at first");
    scenario.Empty(kReplica);
    cluster.RunFor(5s);
    if (is_taken()) cluster.Breach("it was taken again");
  });
}

TEST(StuckNodes, ALeadThatHasRestartedDoesNotWaitForAStuckNodeThatLeftBeforeThat) {
  CheckScenario(4, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    using namespace schedule::testing;
    ModelClient client(cluster, ByDepth({{{Op::kFork, 8}, {Op::kJoin}}, {{Op::kCompute, 1500}, {Op::kReadSaved}}}));
    const NodeId lead = StartLongJob(cluster, scenario, client);
    const auto stuck = NodeId((std::to_underlying(lead) + 1) % 4);
    cluster.Afflict(stuck, {.until = kForever, .delay = kForever, .everywhere = true});
    cluster.disk(stuck).Erase("input-logs");
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != stuck) cluster.Crash(node, 8s);
    }
    scenario.Await("it is acknowledged", [&] { return scenario.EntryOf(client).acknowledged(); });
  });
}

// Ends its lead that often, with no word of why, and returns how it ended.
RunEntry KillLeads(SimulatedCluster& cluster, Scenario& scenario, std::uint32_t count) {
  ModelClient client(cluster, schedule::testing::FlatProgram(2, 3000));
  scenario.Finish("it is submitted", [&] { client.Submit(); });
  const auto has_ended = [&] { return scenario.EntryOf(client).stage == RunStage::kSettled; };
  for (Epoch killed{}; killed < Epoch{count} && !has_ended() && !cluster.breach();) {
    scenario.Await("it has another lead", [&] { return scenario.EntryOf(client).epoch > killed || has_ended(); });
    killed = scenario.EntryOf(client).epoch;
    cluster.Crash(scenario.EntryOf(client).lead.node, 100ms);
  }
  scenario.Await("it ends", has_ended);
  return scenario.EntryOf(client);
}

TEST(StuckNodes, ARunThatHasLostAHundredLeadsIsAborted) {
  CheckScenario(1, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry entry = KillLeads(cluster, scenario, 100);
    EXPECT_EQ(entry.status, RunStatus::kAborted);
    EXPECT_TRUE(entry.reason.contains("lost 100 leads")) << entry.reason;
  });
}

TEST(StuckNodes, ARunOutlivesNinetyLeads) {
  CheckScenario(1, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry entry = KillLeads(cluster, scenario, 90);
    EXPECT_TRUE(entry.acknowledged()) << entry.reason;
    EXPECT_GT(entry.epoch, Epoch{90});
  });
}

}  // namespace
}  // namespace tine::simulation
