// Scenarios on whole nodes, each for a bug that a sweep of unclean faults found. See journal/recover.md.
#include <gtest/gtest.h>

#include "node/testing/model_administrator.h"
#include "node/testing/model_client.h"
#include "node/testing/trial.h"
#include "simulation/seeds.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

class Scenario {
 public:
  explicit Scenario(SimulatedCluster& cluster) : cluster_(cluster) {}

  // `body` runs on the client host.
  void Finish(const std::string& what, const std::function<void()>& body) {
    const auto done = std::make_shared<bool>();
    cluster_.threads().Start(cluster_.client_host(), [=] { body(), *done = true; });
    Await(what, [=] { return *done; });
  }
  void Await(const std::string& what, const std::function<bool()>& condition) {
    if (!cluster_.RunUntil([&] { return cluster_.breach() || condition(); }, 2min)) cluster_.Breach("never: " + what);
  }

  ModelClient& NewClient() {
    return clients_.emplace_back(cluster_, WithLoggedCalls(schedule::testing::RandomProgram(cluster_.dice().Roll())));
  }
  ModelClient& SaveRun() {
    ModelClient& client = NewClient();
    Finish("a job is acknowledged", [this, &client] {
      client.Submit();
      if (!client.Wait().acknowledged()) cluster_.Breach("a job was aborted");
    });
    cluster_.RunFor(3s);
    return client;
  }
  RunEntry EntryOf(const ModelClient& client) const { return cluster_.entries().at(client.run()); }

  void Recover() {
    Finish("etcd is started over", [this] {
      while (!administrator_.Recover()) cluster_.threads().Sleep(1s);
    });
  }
  void Empty(NodeId node) {
    cluster_.Crash(node, 500ms);
    cluster_.disk(node).Empty();
  }
  void EmptySiteEtcd() {
    cluster_.etcd().Kill(cluster_.etcd_host());
    cluster_.etcd().Found(cluster_.etcd_host(), "another", {cluster_.etcd_host()});
    cluster_.etcd().Start(cluster_.etcd_host());
  }
  // From a backup that lacks nothing. It begins a new era all the same.
  void RestoreSiteEtcd() {
    cluster_.etcd().Kill(cluster_.etcd_host());
    cluster_.etcd().Restore(cluster_.etcd_host());
    cluster_.etcd().Start(cluster_.etcd_host());
  }
  ModelAdministrator& administrator() { return administrator_; }

 private:
  SimulatedCluster& cluster_;
  std::deque<ModelClient> clients_;
  const std::set<NodeId> none_;
  ModelAdministrator administrator_{cluster_, none_};
};

void Check(std::uint64_t seeds, std::uint32_t nodes, const std::function<void(SimulatedCluster&, Scenario&)>& script) {
  ForEachSeed(seeds, [&](std::uint64_t seed) {
    const auto breach = RunTrial(seed, nodes, [&](SimulatedCluster& cluster) {
                          Scenario scenario(cluster);
                          script(cluster, scenario);
                        }).breach;
    if (breach) ADD_FAILURE() << *breach;
  });
}

TEST(Recovery, KeepsAResultWhoseLastHolderNeverHeardThatItWasSettled) {
  Check(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const auto last = NodeId((std::to_underlying(scenario.EntryOf(client).lead.node) + 1) % 3);
    cluster.Crash(last, 30s);
    scenario.Finish("a client is told", [&] { client.Wait(); });
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != last) scenario.Empty(node);
    }
    scenario.EmptySiteEtcd();
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

// Only one holder is left that has the result, and it never heard that it was settled. The other two disks, and etcd,
// go back to before the job was submitted, or to when it had its log.
void CheckTwoOldDisks(bool etcd_keeps_its_id, bool was_running) {
  Check(6, 3, [=](SimulatedCluster& cluster, Scenario& scenario) {
    using namespace schedule::testing;
    scenario.SaveRun();
    ModelClient client(
        cluster,
        WithLoggedCalls(ByDepth({{{Op::kFork, 1}, {Op::kJoin}, {Op::kCompute, 6'000}}, {{Op::kCompute, 10}}})));
    const auto submit = [&] { scenario.Finish("it is submitted", [&] { client.Submit(); }); };
    if (was_running) {
      submit();
      scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    }
    for (const NodeId host : {NodeId{0}, NodeId{1}, NodeId{2}, cluster.etcd_host()}) cluster.disk(host).TakeCopy();
    if (!was_running) submit();
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const auto last = NodeId((std::to_underlying(scenario.EntryOf(client).lead.node) + 1) % 3);
    const RunEntry recorded = scenario.EntryOf(client);
    cluster.Crash(last, 30s);
    // What it remembers of etcd is saved only now and then.
    if (etcd_keeps_its_id) cluster.disk(last).Erase("era");
    scenario.Finish("a client is told", [&] { client.Wait(); });
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node == last) continue;
      cluster.Crash(node, 500ms);
      cluster.disk(node).RollBack();
    }
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.disk(cluster.etcd_host()).RollBack();
    if (!etcd_keeps_its_id) cluster.etcd().Restore(cluster.etcd_host());
    cluster.etcd().Start(cluster.etcd_host());
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
    if (!cluster.breach() && !scenario.EntryOf(client).HasResultsOf(recorded)) cluster.Breach("it was computed again");
  });
}

TEST(Recovery, TwoOldDisksDoNotHaveAnAcknowledgedRunAborted) {
  for (const bool was_running : {false, true}) CheckTwoOldDisks(/*etcd_keeps_its_id=*/false, was_running);
}

TEST(Recovery, TwoOldDisksDoNotProveThatASitesEtcdHasForgottenNothing) {
  for (const bool was_running : {false, true}) CheckTwoOldDisks(/*etcd_keeps_its_id=*/true, was_running);
}

TEST(Recovery, ASitesEtcdIsProvedByAnyNodeThatReachesAllTheOthers) {
  Check(2, 10, [](SimulatedCluster& cluster, Scenario& scenario) {
    const auto is_cut = [](NodeId one, NodeId other) { return one < NodeId{3} && other == NodeId{9}; };
    cluster.Partition([=](NodeId from, NodeId to) { return is_cut(from, to) || is_cut(to, from); }, kForever);
    scenario.SaveRun();
  });
}

TEST(Recovery, ALeadThatIsReplacedWhileStuckOnItsDiskLetsGoOfTheRun) {
  Check(4, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, ANewLeadDoesNotWaitOutAReplicaOfTheLogWhoseDiskHangs) {
  Check(6, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, ALeadThatReachesOnlyAWorkerHearsFromItThatTheRunIsOver) {
  Check(6, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, ALeadThatIsStuckOnItsDiskEndsARunThatAnotherHasSettled) {
  Check(6, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, ALeadThatCannotReachALiveCopyOfTheLogHandsTheRunOver) {
  Check(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, APackThatWasNeverSyncedIsSyncedWhenItIsSalvaged) {
  Check(1, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, ADeafLeadStopsHandingOutCopies) {
  Check(4, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, ANodeThatIsCutOffFromEtcdPlacesNoFile) {
  Check(2, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    const FileRef file = scenario.EntryOf(scenario.SaveRun()).spec.job.program;
    cluster.CutOneWay(NodeId{0}, cluster.etcd_host(), kForever);
    cluster.RunFor(20s);
    scenario.Finish("it answers", [&] {
      const Result<Bytes> reply = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(PlaceFile{file})));
      if (DecodeReply<PlaceFile::Reply>(reply.value_or(Bytes()))) cluster.Breach("it chose from a stale list");
    });
  });
}

TEST(Recovery, ALeadThatGivesUpSavingARunStillDoesSoAfterItsWriteHasFailed) {
  Check(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, PassesOverTheOnlyLogIfItsMemberIsDeafOrCannotBeDialled) {
  Check(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, PassesOverAMemberThatHasJustStartedOnASlowDisk) {
  Check(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, MembersThatWereAwayFollowAnEtcdThatStartedOverEmpty) {
  Check(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    cluster.Destroy(NodeId{0});
    for (const NodeId node : {NodeId{1}, NodeId{2}}) scenario.Empty(node);
    for (const NodeId node : {NodeId{3}, NodeId{4}}) cluster.Crash(node, 30s);
    scenario.Recover();
    scenario.Await("they vote", [&] { return cluster.process(NodeId{4}) && cluster.process(NodeId{4})->votes(); });
  });
}

TEST(Recovery, AMemberWhoseDiskFailsDoesNotKeepAnotherFromRejoining) {
  Check(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, AMemberWhoseDiskFailsDoesNotFloodTheOthers) {
  Check(2, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, TwoDeadMembersOfFiveCanBeRemoved) {
  Check(6, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    std::vector<NodeId> dead = Rank(PlacementKey{cluster.dice().Roll()}, cluster.config().AllNodes());
    dead.resize(2);
    for (const NodeId node : dead) cluster.Destroy(node);
    scenario.Finish("their seats are given up", [&] { scenario.administrator().Drain(dead); });
    scenario.SaveRun();
  });
}

TEST(Recovery, ALeaderOfEtcdThatReachesOnlyDrainingMembersHandsOverThroughThem) {
  Check(2, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, AnyNumberOfEmptyDisksWaitForTheOneThatHasTheRun) {
  Check(3, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const NodeId holder = scenario.EntryOf(client).results()->holders[0].node;
    cluster.Crash(holder, 20s);
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != holder) scenario.Empty(node);
    }
    scenario.EmptySiteEtcd();
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(1s); });
    scenario.Await("it is put back", [&] { return cluster.entries().contains(client.run()); });
  });
}

TEST(Recovery, ARepeatedSubmissionDoesNotComputeARunThatEtcdHasForgotten) {
  Check(4, 14, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const RunEntry first = scenario.EntryOf(client);
    for (const NodeId node : first.Keepers()) cluster.Crash(node, 40s);
    scenario.EmptySiteEtcd();
    cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
    const auto is_back = [&] {
      return cluster.entries().contains(client.run()) && scenario.EntryOf(client).era() != first.era();
    };
    scenario.Await("etcd has it again", is_back);
    if (is_back() && !scenario.EntryOf(client).HasResultsOf(first)) cluster.Breach("it was taken for a new run");
  });
}

TEST(Recovery, ARunThatIsPutBackIsSettledEvenIfItsProgramIsLost) {
  Check(6, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    const RunEntry entry = scenario.EntryOf(client);
    const auto with_program = NodesOf(std::ranges::find(entry.parts, entry.spec.job.program, &Part::file)->holders);
    if (std::ranges::is_permutation(with_program, NodesOf(entry.results()->holders))) return;
    for (const NodeId node : with_program) scenario.Empty(node);
    scenario.EmptySiteEtcd();
    scenario.Await("it is settled", [&] {
      return cluster.entries().contains(client.run()) && scenario.EntryOf(client).stage == RunStage::kSettled;
    });
  });
}

TEST(Recovery, ARunThatIsPutBackIsSettledAndRepairedWithNoLead) {
  Check(3, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const RunEntry before = scenario.EntryOf(client);
    cluster.Destroy(before.results()->holders[0].node);
    scenario.EmptySiteEtcd();
    scenario.Await("it is put back", [&] {
      return cluster.entries().contains(client.run()) && scenario.EntryOf(client).era() > before.era();
    });
    if (!scenario.EntryOf(client).acknowledged()) return cluster.Breach("it went back unsettled");
    const auto is_proved = [&] { return std::ranges::all_of(scenario.EntryOf(client).parts, &Part::is_proved); };
    if (!cluster.RunUntil(is_proved, 20s)) cluster.Breach("it was not repaired soon");
  });
}

TEST(Recovery, AHolderThatLetGoForAWriteThatEtcdHasForgottenStopsCounting) {
  Check(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const RunEntry before = scenario.EntryOf(client);
    const NodeId relieved = before.results()->holders[0].node;
    RunEntry forgotten = before.Tombstone();
    ++forgotten.version;
    cluster.threads().Start(relieved, [&] {
      const auto verdict = cluster.roles(relieved)->holdings().Review({forgotten, /*revision=*/1});
      if (verdict != Verdict::kRelease) cluster.Breach("it did not let go");
    });
    cluster.RunFor(1s);
    scenario.RestoreSiteEtcd();
    scenario.Finish("each copy that counts is there", [&] {
      while (!client.Audit(cluster.config().AllNodes(), {}, false)) cluster.threads().Sleep(4s);
    });
  });
}

TEST(Recovery, ACopyThatAStaleEntryDoesNotNameIsFoundAndNotLetGo) {
  Check(3, 8, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    // A node that holds none of the results is left with an entry that names only other such nodes for them.
    RunEntry stale = scenario.EntryOf(client);
    const std::vector<NodeId> holders = NodesOf(stale.results()->holders);
    std::vector<NodeId> others = cluster.config().AllNodes();
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(holders, node) > 0; });
    ++stale.version;
    stale.parts.back().holders = {{others[1]}, {others[2]}, {others[3]}};
    cluster.threads().Start(others[0], [&] { std::ignore = cluster.roles(others[0])->holdings().Keep(stale); });
    cluster.RunFor(100ms);
    for (const NodeId node : holders) cluster.Crash(node, 40s);
    scenario.EmptySiteEtcd();
    cluster.RunFor(45s);
    scenario.Finish("it is whole", [&] {
      while (!client.Audit(cluster.config().AllNodes(), {}, false)) cluster.threads().Sleep(4s);
    });
  });
}

TEST(Recovery, ARunThatComesOutOfTheBinJustAfterItIsPutBackIsNotDenied) {
  Check(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    scenario.Finish("it is removed", [&] { client.Stop(/*remove=*/true); });
    cluster.RunFor(3s);
    scenario.EmptySiteEtcd();
    scenario.Finish("it is restored and found", [&] {
      client.Restore();
      for (Result<RunEntry> found = client.Find(); !found; found = client.Find()) {
        if (found.error().kind == ErrorKind::kNotFound) return cluster.Breach("it was denied");
        cluster.threads().Sleep(100ms);
      }
    });
  });
}

TEST(Recovery, ARunDoesNotStayRecordedOnceItsFilesAreLost) {
  Check(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const RunEntry recorded = scenario.EntryOf(client);
    const std::vector<NodeId> lost = NodesOf(recorded.results()->holders);
    if (std::ranges::count(lost, recorded.lead.node) == 0) scenario.Empty(recorded.lead.node);
    if (cluster.dice().OneIn(2)) {
      for (const NodeId node : lost) scenario.Empty(node);
    } else {
      for (const NodeId node : lost) cluster.Destroy(node);
      scenario.Finish("they are removed", [&] { scenario.administrator().Remove(lost); });
    }
    scenario.Await("it is settled", [&] { return scenario.EntryOf(client).stage == RunStage::kSettled; });
  });
}

TEST(Recovery, AProposalThatIsAdoptedWithoutItsResultsIsNeverAcknowledged) {
  Check(3, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    // The only node that has the proposal puts it back, and is emptied before the last node is heard.
    RunEntry proposed = scenario.EntryOf(client);
    const NodeId holder = NodeId((std::to_underlying(proposed.lead.node) + 1) % 9);
    ++proposed.version;
    proposed.stage = RunStage::kRecorded;
    proposed.status = RunStatus::kOk;
    cluster.threads().Start(holder, [&] {
      MemoryBlobs blobs;
      const FileRef results = SavedResults().Save(blobs).value();
      proposed.parts.push_back({results,
                                /*is_results=*/true,
                                {{holder}, {proposed.lead.node}, {NodeId((std::to_underlying(holder) + 1) % 9)}}});
      Holdings& holdings = cluster.roles(holder)->holdings();
      const bool is_put = holdings.Put({FileReader(blobs, results).ReadAll().value()}).has_value();
      if (!is_put || holdings.Keep(proposed) != std::vector<FileRef>()) cluster.Breach("it was never kept");
    });
    cluster.RunFor(1s);
    cluster.Crash(proposed.lead.node, 20s);
    scenario.EmptySiteEtcd();
    scenario.Await("it is put back", [&] {
      return cluster.entries().contains(client.run()) && IsOnlyProposed(scenario.EntryOf(client));
    });
    scenario.Empty(holder);
    scenario.Finish("it is given up", [&] {
      if (!WasGivenUp(client.Wait())) cluster.Breach("a client was told of a result that is on no disk");
    });
  });
}

TEST(Recovery, ALeadThatHasNotHeardOfANewEraSettlesNothingOnThoseWhoHave) {
  Check(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const RunEntry recorded = scenario.EntryOf(client);
    const NodeId lead = recorded.lead.node;
    // Its word that the run is settled is long on its way, and it hears nothing more from etcd.
    cluster.SetWeather({.long_delay = 1});
    cluster.RunFor(1ms);
    cluster.SetWeather({});
    cluster.CutOneWay(lead, cluster.etcd_host(), kForever);
    scenario.RestoreSiteEtcd();
    std::vector<NodeId> others = NodesOf(recorded.results()->holders);
    std::erase(others, lead);
    scenario.Finish("the holders hear of it", [&] {
      for (const NodeId node : others) std::ignore = cluster.Ask(node, EncodeRequest(UserRequest(WeighUsers())));
    });
    cluster.RunFor(5s);
    for (const NodeId node : others) {
      cluster.threads().Start(node, [&, node] {
        const Result<Holdings::Held> held = cluster.roles(node)->holdings().Find(recorded.id);
        if (held && held->entry.stage == RunStage::kSettled && held->entry.era() == recorded.era()) {
          cluster.Breach("it was settled behind the census");
        }
      });
    }
    cluster.RunFor(1s);
  });
}

TEST(Recovery, AReplacedLeadsResultDoesNotOutliveAPurgeThatEtcdForgets) {
  Check(4, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 2000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    RunEntry loser = scenario.EntryOf(client);
    const NodeId replaced = loser.lead.node;
    cluster.Isolate(replaced, 30s);
    scenario.Finish("it is acknowledged", [&] { client.Wait(); });
    const std::vector<NodeId> keepers = scenario.EntryOf(client).Keepers();

    bool is_kept = false;
    cluster.threads().Start(replaced, [&] {
      Vault& vault = cluster.roles(replaced)->vault();
      ++loser.version;
      loser.stage = RunStage::kRecorded;
      loser.status = RunStatus::kOk;
      const FileRef results = SavedResults{{.status = RunStatus::kOk}}.Save(vault).value();
      loser.parts.push_back({results, /*is_results=*/true, {loser.lead, {keepers[0]}, {keepers[1]}}});
      is_kept = cluster.roles(replaced)->holdings().Keep(loser) == std::vector<FileRef>();
    });
    scenario.Await("the loser is kept", [&] { return is_kept; });
    cluster.Crash(replaced, 40s);
    scenario.Finish("it is purged", [&] { client.Stop(/*remove=*/true), client.Purge(); });
    cluster.RunFor(10s);
    scenario.EmptySiteEtcd();
    for (const NodeId node : std::span(keepers).first(2)) scenario.Empty(node);
    cluster.RunFor(1min);
    if (!cluster.entries().contains(client.run()) || scenario.EntryOf(client).stage != RunStage::kRemoved) {
      cluster.Breach("it has not stayed purged");
    }
  });
}

TEST(Recovery, AFileThatIsLostEverywhereDoesNotHoldUpADrain) {
  Check(4, 6, [](SimulatedCluster& /*cluster*/, Scenario& scenario) {
    const RunEntry entry = scenario.EntryOf(scenario.SaveRun());
    const std::vector<NodeId> holders = NodesOf(entry.results()->holders);
    for (const NodeId node : holders) scenario.Empty(node);
    scenario.Finish("it is idle", [&] {
      scenario.administrator().Drain({holders[0]});
      scenario.administrator().AwaitIdle({holders[0]});
    });
  });
}

TEST(Recovery, ACopyForAProposalThatEtcdHasForgottenIsFreed) {
  Check(4, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    RunEntry proposed = scenario.EntryOf(scenario.SaveRun());
    std::vector<NodeId> others = cluster.config().AllNodes();
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(proposed.Keepers(), node) > 0; });
    if (others.empty()) return;
    proposed.version += 5;
    proposed.stage = RunStage::kRecorded;
    bool freed = false;
    cluster.threads().Start(others[0], [&] {
      Holdings& holdings = cluster.roles(others[0])->holdings();
      if (!holdings.Keep(proposed) || !holdings.Find(proposed.id)) cluster.Breach("it was never kept");
      while (holdings.Find(proposed.id)) cluster.threads().Sleep(1s);
      freed = true;
    });
    cluster.RunFor(1s);
    scenario.RestoreSiteEtcd();
    scenario.Await("it is freed", [&] { return freed; });
  });
}

TEST(Recovery, AnEraIsNotNumberedAgainByAClockThatIsBehind) {
  Check(2, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    const etcd::Era first = scenario.EntryOf(client).era();
    const std::vector<NodeId> nodes = cluster.config().AllNodes();
    cluster.disk(cluster.etcd_host()).TakeCopy();
    for (const NodeId node : nodes) cluster.threads().skew(node) = -1h, cluster.disk(node).TakeCopy();
    std::set<etcd::Era> eras;
    for (int times = 0; times < 2; ++times) {
      for (const NodeId node : nodes) cluster.Crash(node, 500ms), cluster.disk(node).RollBack();
      cluster.disk(cluster.etcd_host()).RollBack();
      scenario.RestoreSiteEtcd();
      scenario.Await("an era begins", [&] { return scenario.EntryOf(client).era() > first; });
      if (!eras.insert(scenario.EntryOf(client).era()).second) cluster.Breach("two eras have one number");
    }
  });
}

// As a node has it that crashed before it could save the era, on the side of a split that was given up.
TEST(Recovery, ACopyFromAForgottenEraWithAHigherNumberIsFreed) {
  Check(4, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    RunEntry proposed = scenario.EntryOf(scenario.SaveRun());
    std::vector<NodeId> others = cluster.config().AllNodes();
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(proposed.Keepers(), node) > 0; });
    if (others.empty()) return;
    proposed.version = RunEntry::FirstVersionOf(etcd::Era{std::to_underlying(proposed.era()) + 3600});
    proposed.stage = RunStage::kOpen;
    bool freed = false;
    cluster.threads().Start(others[0], [&] {
      Holdings& holdings = cluster.roles(others[0])->holdings();
      if (!holdings.Keep(proposed) || !holdings.Find(proposed.id)) cluster.Breach("it was never kept");
      while (holdings.Find(proposed.id)) cluster.threads().Sleep(1s);
      freed = true;
    });
    scenario.Await("it is freed", [&] { return freed; });
  });
}

TEST(Recovery, AFileIsCopiedAcrossACutThroughANodeThatReachesBothSides) {
  Check(8, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, AnInputLogIsReadAcrossACutThroughANodeThatReachesBothSides) {
  Check(10, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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

}  // namespace
}  // namespace tine::simulation
