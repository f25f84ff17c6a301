// Scenarios on whole nodes: what is put back after etcd has forgotten it. See journal/recover.md.
#include <ranges>

#include "cluster/node/mend.h"
#include "cluster/node/testing/census.h"
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

// On three nodes. Returns the client, which has been told the result.
ModelClient& LoseAllButAHolderThatMissedTheSettling(SimulatedCluster& cluster, Scenario& scenario) {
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
  return client;
}

TEST(Recovery, KeepsAResultWhoseLastHolderNeverHeardThatItWasSettled) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = LoseAllButAHolderThatMissedTheSettling(cluster, scenario);
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

// The disks go between the recording of a run and its settling, and etcd begins a new era with the run as recorded.
RunEntry LoseDisksOfARecordedRun(std::size_t disks, SimulatedCluster& cluster, Scenario& scenario) {
  ModelClient& client = scenario.NewClient();
  scenario.Finish("it is submitted", [&] { client.Submit(); });
  scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
  const std::vector<NodeId> holders = NodesOf(scenario.EntryOf(client).results()->holders);
  for (const NodeId node : cluster.config().AllNodes()) cluster.Crash(node, 500ms);
  for (const NodeId node : holders | std::views::take(disks)) cluster.disk(node).Empty();
  scenario.RestoreSiteEtcd();
  scenario.Await("it is settled", [&] { return scenario.EntryOf(client).stage == RunStage::kSettled; });
  return scenario.EntryOf(client);
}

TEST(Recovery, ARecordedResultIsGivenUpOnlyWithItsThirdDisk) {
  CheckScenario(4, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    if (!LoseDisksOfARecordedRun(2, cluster, scenario).acknowledged()) cluster.Breach("it was given up");
  });
  CheckScenario(4, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    if (!WasGivenUp(LoseDisksOfARecordedRun(3, cluster, scenario))) cluster.Breach("it has an answer, and no copy");
  });
}

TEST(Recovery, AnAdoptedResultIsNeverShownAsRunning) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = LoseAllButAHolderThatMissedTheSettling(cluster, scenario);
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(100ms); });
    cluster.RunFor(1min);
  });
}

// Only one holder is left that has the result, and it never heard that it was settled. The other two disks, and etcd,
// go back to before the job was submitted, or to when it had its log.
void CheckTwoOldDisks(bool etcd_keeps_its_id, bool was_running) {
  CheckScenario(6, 3, [=](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(2, 10, [](SimulatedCluster& cluster, Scenario& scenario) {
    const auto is_cut = [](NodeId one, NodeId other) { return one < NodeId{3} && other == NodeId{9}; };
    cluster.Partition([=](NodeId from, NodeId to) { return is_cut(from, to) || is_cut(to, from); }, kForever);
    scenario.SaveRun();
  });
}

TEST(Recovery, AnyNumberOfEmptyDisksWaitForTheOneThatHasTheRun) {
  CheckScenario(3, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(4, 14, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(6, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(3, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(3, 8, [](SimulatedCluster& cluster, Scenario& scenario) {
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

// Each request is served again after later ones, as by a node that was paused with it.
TEST(Recovery, ALateRequestUndoesNoLaterOne) {
  CheckScenario(2, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const auto call = [&]<class Request>(const Request& request) -> Result<typename Request::Reply> {
      return DecodeReply<typename Request::Reply>(
          TRY(cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(request)), kAdministrator)));
    };
    scenario.Finish("the requests are served", [&] {
      const SeenRun first = SeenRun::Of(scenario.EntryOf(client));
      client.Stop(/*remove=*/true);
      if (!call(RestoreRun{first}) || !call(RestoreRun{first})) cluster.Breach("a restore or its retry failed");
      if (call(StopRun{first, /*remove=*/true}) || !client.Find()) cluster.Breach("a late removal was made");

      if (!call(StopRun{SeenRun::Of(scenario.EntryOf(client)), /*remove=*/true})) cluster.Breach("a removal failed");
      std::ignore = call(RestoreRun{first});
      std::ignore = call(PurgeRuns{{first}});
      if (!scenario.EntryOf(client).binned) cluster.Breach("a late restore or purge was made");

      const WeighUsers raise{{{"ann", 5}}, call(ReadWeightsRevision()).value()};
      if (!call(raise) || !call(raise)) cluster.Breach("a change of weight or its retry failed");
      std::ignore = call(WeighUsers{{{"ann", 1}}, call(ReadWeightsRevision()).value()});
      if (call(raise) || call(WeighUsers()) != Weights()) cluster.Breach("a late change of weight was made");
    });
  });
}

// Or else the run would stay purged.
void LoseTheTombstones(SimulatedCluster& cluster) {
  for (const NodeId node : cluster.config().AllNodes()) cluster.disk(node).Erase("tombstones");
}

TEST(Recovery, ARunWhosePurgeIsForgottenDoesNotCountAsCopied) {
  CheckScenario(2, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const std::vector<Part> parts = scenario.EntryOf(client).parts;
    cluster.disk(cluster.etcd_host()).TakeCopy();
    scenario.Finish("it is purged", [&] { client.Stop(/*remove=*/true), client.Purge(); });
    cluster.RunFor(60s);
    LoseTheTombstones(cluster);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.disk(cluster.etcd_host()).RollBack();
    scenario.RestoreSiteEtcd();
    cluster.RunFor(60s);
    scenario.Finish("the short runs are counted", [&] {
      const Result<Bytes> reply = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(CountShortRuns())));
      if (reply && DecodeReply<std::uint64_t>(*reply) == 1U) return;
      // Some vault may not have freed the files yet, and then repair makes true copies.
      const std::vector<NodeId> nodes = cluster.config().AllNodes();
      Census disks(cluster, nodes);
      for (const Part& part : parts) {
        const auto has_copy = [&](NodeId node) { return disks.CheckCopy(node, client.run(), part).has_value(); };
        if (!reply || std::ranges::count_if(nodes, has_copy) < 3) cluster.Breach("it counts as copied");
      }
    });
  });
}

// Long enough for every vault to have freed its files, even those that it was offered and never pinned.
TEST(Recovery, ARunWhosePurgeIsForgottenLongAfterwardsIsShortOfCopies) {
  CheckScenario(2, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    cluster.disk(cluster.etcd_host()).TakeCopy();
    scenario.Finish("it is purged", [&] { client.Stop(/*remove=*/true), client.Purge(); });
    cluster.RunFor(12min);
    LoseTheTombstones(cluster);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.disk(cluster.etcd_host()).RollBack();
    scenario.RestoreSiteEtcd();
    cluster.RunFor(60s);
    scenario.Finish("the short runs are counted", [&] {
      const Result<Bytes> reply = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(CountShortRuns())));
      if (!reply || DecodeReply<std::uint64_t>(*reply) != 1U) cluster.Breach("it counts as copied");
    });
  });
}

TEST(Recovery, ARepairThatCannotSucceedDoesNotKeepLaterRunsFromBeingFreed) {
  CheckScenario(1, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    for (const NodeId node : cluster.config().AllNodes()) scenario.Empty(node);
    cluster.RunFor(60s);
    ModelClient& later = scenario.SaveRun();
    const Hash record = scenario.EntryOf(later).results()->file.root;
    scenario.Finish("it is purged", [&] { later.Stop(/*remove=*/true), later.Purge(); });
    cluster.RunFor(12min);
    scenario.Finish("the vaults are looked at", [&] {
      for (const NodeId node : cluster.config().AllNodes()) {
        if (cluster.roles(node)->vault().Contains(record) != false) cluster.Breach("its space has not been freed");
      }
    });
  });
}

// To the node that is an old disk, and it cannot tell. But it is asked for its copies after each start.
TEST(Recovery, ACopyIsMadeAgainIfAVaultsLogLostItsEndWhileItsNodeWasDown) {
  CheckScenario(3, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    const auto log = cluster.disk(NodeId{1}).folder() / "vault/index.db-wal";
    const std::uintmax_t size = std::filesystem::file_size(log);
    ModelClient& client = scenario.SaveRun();
    cluster.Crash(NodeId{1}, 1s);
    std::filesystem::resize_file(log, size);
    cluster.RunFor(30s);
    scenario.Finish("its copies are counted", [&] {
      const Result<> sound = client.Audit(cluster.config().AllNodes(), {}, /*lead_may_not_know=*/false);
      if (!sound) cluster.Breach(sound.error().message);
    });
  });
}

TEST(Recovery, ARestoreReplacesAHolderThatIsDown) {
  CheckScenario(2, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    scenario.Finish("it is removed", [&] { client.Stop(/*remove=*/true); });
    const std::vector<NodeId> holders = NodesOf(scenario.EntryOf(client).results()->holders);
    cluster.Crash(holders[0], 60s);
    scenario.Finish("it is restored", [&] {
      const Bytes request = EncodeRequest(UserRequest(RestoreRun{{client.run()}}));
      const Result<Bytes> reply = cluster.Ask(holders[1], request, kAdministrator);
      if (!reply || !DecodeReply<Done>(*reply)) cluster.Breach("a restore failed, though four nodes are up");
    });
  });
}

TEST(Recovery, ARestoreSucceedsOnlyOnThreeDisks) {
  CheckScenario(2, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    scenario.Finish("it is removed", [&] { client.Stop(/*remove=*/true); });
    cluster.Crash(NodeId{2}, 60s);
    cluster.RunFor(15s);
    scenario.Finish("it is restored", [&] {
      const Bytes request = EncodeRequest(UserRequest(RestoreRun{{client.run()}}));
      const Result<Bytes> reply = cluster.Ask(NodeId{0}, request, kAdministrator);
      if (!reply || DecodeReply<Done>(*reply)) cluster.Breach("a restore did not say that a holder is down");
      client.Restore();
    });
  });
}

TEST(Recovery, ARunThatComesOutOfTheBinJustAfterItIsPutBackIsNotDenied) {
  CheckScenario(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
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

TEST(Recovery, AResultThatIsLostBeforeItIsSettledIsNeverCalledAcknowledged) {
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const RunEntry recorded = scenario.EntryOf(client);
    for (const NodeId node : NodesOf(recorded.results()->holders)) scenario.Empty(node);
    if (cluster.up(recorded.lead.node)) scenario.Empty(recorded.lead.node);
    scenario.Await("it is settled", [&] { return scenario.EntryOf(client).stage == RunStage::kSettled; });
    if (scenario.EntryOf(client).acknowledged()) cluster.Breach("it is acknowledged, and on no disk");
  });
}

// The lead reaches neither of the other holders, and makes its write in seeking proof. Then its disk is emptied.
TEST(Recovery, NoClientIsToldOfAProposalThatOnlyALostDiskHad) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.AllowLostProposals();
    ModelClient client(cluster, schedule::testing::FlatProgram(1, 1000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    const NodeId lead = scenario.EntryOf(client).lead.node;
    const auto is_cut = [=](NodeId one, NodeId other) { return one == lead && other != lead && other < NodeId{3}; };
    cluster.Partition([=](NodeId from, NodeId to) { return is_cut(from, to) || is_cut(to, from); }, 20s);
    cluster.RunFor(3s);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.etcd().Start(cluster.etcd_host());
    scenario.Await("it has a result", [&] { return scenario.EntryOf(client).results() != nullptr; });
    scenario.Empty(lead);
    scenario.Finish("it ends", [&] {
      if (IsAnswer(client.Wait().status) && !client.Verify()) cluster.Breach("a client was told of a lost result");
    });
  });
}

TEST(Recovery, ADiskFromBeforeARunMovedKeepsItsCopyWhileNoHolderIsKnownToHaveOne) {
  CheckScenario(2, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const std::vector<NodeId> first = NodesOf(scenario.EntryOf(client).results()->holders);
    for (const NodeId node : cluster.config().AllNodes()) cluster.disk(node).TakeCopy();
    ModelAdministrator& administrator = scenario.administrator();
    scenario.Finish("it moves", [&] { administrator.Drain(first), administrator.AwaitIdle(first); });
    cluster.RunFor(1min);
    const std::vector<NodeId> later = NodesOf(scenario.EntryOf(client).results()->holders);
    for (const NodeId node : later) cluster.Crash(node, 40s), cluster.disk(node).RollBack();
    cluster.RunFor(10s);
    for (const NodeId node : first) cluster.Crash(node, 1s), cluster.disk(node).RollBack();
    cluster.RunFor(40s);
    scenario.Finish("it is served again", [&] {
      while (!client.Verify()) cluster.threads().Sleep(1s);
    });
  });
}

TEST(Recovery, RepairWritesNothingWhileItCanDoNothing) {
  CheckScenario(8, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    for (const NodeId node : NodesOf(scenario.EntryOf(client).parts.front().holders)) cluster.Destroy(node);
    scenario.RestoreSiteEtcd();
    cluster.RunFor(3min);
    const std::uint64_t version = scenario.EntryOf(client).version;
    cluster.RunFor(3min);
    if (scenario.EntryOf(client).version != version) cluster.Breach("its entry is written over and over");
  });
}

// In a real cluster that part is a program, and the others are the results of all its runs.
TEST(Recovery, ToReplaceAHolderOfOnePartReadsNoOtherPartAgain) {
  CheckScenario(3, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    cluster.RunFor(1min);
    const RunEntry before = scenario.EntryOf(client);
    const NodeId victim = before.results()->holders.front().node;
    const auto is_named = [&](NodeId node, const RunEntry& entry, const auto& is_wanted) {
      return std::ranges::any_of(entry.parts, [&](const Part& part) {
        return is_wanted(part) && std::ranges::count(part.holders, node, &Member::node) > 0;
      });
    };
    std::map<NodeId, std::uint64_t> bytes_read;
    for (const NodeId node : before.Holders()) bytes_read[node] = cluster.roles(node)->holdings().proofs().bytes_read();
    cluster.Destroy(victim);
    cluster.RunFor(1min);
    const RunEntry after = scenario.EntryOf(client);
    if (std::ranges::count(after.Holders(), victim) > 0) cluster.Breach("it was not repaired");
    const auto has_moved = [&](const Part& part) { return std::ranges::count(before.parts, part) == 0; };
    std::erase_if(bytes_read,
                  [&](const auto& one) { return one.first == victim || is_named(one.first, after, has_moved); });
    for (const auto& [node, bytes] : bytes_read) {
      if (cluster.roles(node)->holdings().proofs().bytes_read() != bytes)
        cluster.Breach(ToString(node) + " read again");
    }
  });
}

// The newcomer learns that the moving run has the file only once it has fetched that run's record.
TEST(Recovery, AFileThatIsProvedForOneRunIsReadForAnotherThatMovesIn) {
  CheckScenario(2, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry saved = scenario.EntryOf(scenario.SaveRun());
    const Member holder = saved.results()->holders[0];
    const Member source = saved.results()->holders[1];
    // Another record, which names the same files.
    RunEntry moving = saved;
    moving.id = RunId{1};
    cluster.threads().Start(source.node, [&] {
      Vault& vault = cluster.roles(source.node)->vault();
      SavedResults results = SavedResults::Load(vault, saved.results()->file).value();
      results.record.reason = "another";
      moving.parts = {Part::OfResults(results.Save(vault).value(), vault).value()};
      moving.parts[0].holders = {holder, source};
    });
    cluster.RunFor(100ms);
    cluster.threads().Start(holder.node, [&] {
      const Catalog& catalog = cluster.roles(holder.node)->catalog();
      const std::uint64_t before = catalog.holdings.proofs().bytes_read();
      Mend(catalog, {{{.entry = saved, .credited = {holder}}, {.entry = moving, .credited = {holder}}}}, {});
      if (catalog.holdings.proofs().bytes_read() - before != moving.parts[0].bytes())
        cluster.Breach("it was not read once");
    });
    cluster.RunFor(1s);
  });
}

TEST(Recovery, ACopyThatWasProposedIsFreedThoughItsRunHasLostAPart) {
  CheckScenario(3, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    cluster.RunFor(1min);  // Its lead has the files too, until it collects them.
    for (const NodeId node : NodesOf(scenario.EntryOf(client).results()->holders)) scenario.Empty(node);
    scenario.Await("its results are lost", [&] { return scenario.EntryOf(client).has_lost_part; });
    cluster.RunFor(1min);
    RunEntry proposal = scenario.EntryOf(client);
    const auto is_spare = [&](NodeId node) {
      return std::ranges::count(scenario.EntryOf(client).Keepers(), node) == 0;
    };
    const std::vector<NodeId> nodes = cluster.config().AllNodes();
    ++proposal.version;
    for (const NodeId node : nodes | std::views::filter(is_spare)) {
      cluster.threads().Start(node, [&, node] { std::ignore = cluster.roles(node)->holdings().Keep(proposal); });
    }
    cluster.RunFor(1min);
    const std::uint64_t version = scenario.EntryOf(client).version;
    cluster.RunFor(1min);
    if (scenario.EntryOf(client).version != version) cluster.Breach("its entry is written over and over");
    scenario.Finish("the vaults are looked at", [&] {
      for (const NodeId node : nodes | std::views::filter(is_spare)) {
        if (cluster.roles(node)->holdings().Find(client.run())) cluster.Breach("a spare copy is never freed");
      }
    });
  });
}

// Its steward died before it could write that, and then the old holders lost their disks.
void LoseAllButASpareCopy(bool is_reviewed_at_once) {
  CheckScenario(3, 16, [=](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    cluster.RunFor(1min);  // Its lead has the files too, until it collects them.
    const RunEntry before = scenario.EntryOf(client);
    std::vector<NodeId> spares = Rank(KeyOf(client.run()), cluster.config().AllNodes());
    std::erase_if(spares, [&](NodeId node) { return std::ranges::count(before.Keepers(), node) > 0; });
    const NodeId newcomer = spares.back();
    const Catalog& catalog = cluster.roles(newcomer)->catalog();
    RunEntry proposal = before;
    const std::vector<NodeId> emptied = NodesOf(before.results()->holders);
    for (Part& part : proposal.parts) {
      // An input may happen to lie on the same three nodes.
      if (part.is_output() || std::ranges::is_permutation(NodesOf(part.holders), emptied))
        part.holders[0] = {newcomer, catalog.peers.view()->live.at(newcomer)};
    }
    const auto propose = [&] {
      ++proposal.version;
      cluster.threads().Start(newcomer, [&] { Mend(catalog, {{{proposal, before.Holders()}}}, {}); });
      cluster.RunFor(1s);
    };
    // While the holders seem well, a full review rightly frees such a copy. So the one that matters is made just after.
    propose();
    scenario.Finish("a copy that is not needed is freed", [&] {
      while (catalog.holdings.Find(client.run())) cluster.threads().Sleep(100ms);
    });
    if (scenario.EntryOf(client).version != proposal.version) cluster.Breach("its proposal was not ended by one write");
    propose();
    for (const NodeId node : emptied) scenario.Empty(node);
    if (is_reviewed_at_once) {
      cluster.threads().Start(newcomer, [&] { catalog.peers.Tell({&newcomer, 1}, ReviewRun{client.run()}); });
      scenario.Await("the spare copy is freed", [&] { return !catalog.holdings.Find(client.run()); });
      return;
    }
    cluster.RunFor(1min);
    scenario.Finish("it is whole", [&] {
      while (!client.Audit(cluster.config().AllNodes(), {}, false)) cluster.threads().Sleep(4s);
    });
  });
}

TEST(Recovery, TheLastCopyIsNotLetGoThoughOnlyAnUnfinishedRepairMadeIt) { LoseAllButASpareCopy(false); }

// NOA2, a limit.
TEST(Recovery, ASpareCopyIsFreedIfItIsReviewedJustAfterThreeLosses) { LoseAllButASpareCopy(true); }

TEST(Recovery, ARunWhoseEntryCannotBeReadDoesNotCountAsCopied) {
  CheckScenario(2, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry entry = scenario.EntryOf(scenario.SaveRun());
    const std::vector<NodeId> holders = NodesOf(entry.results()->holders);
    cluster.RunFor(1min);  // Its lead has the files too, until it collects them.
    for (const NodeId node : holders) cluster.Crash(node, 5min);
    cluster.RunFor(20s);
    scenario.DamageEntry(entry.id);
    NodeId asked{};
    while (!cluster.up(asked)) asked = NodeId(std::to_underlying(asked) + 1);
    scenario.Finish("the short runs are counted", [&] {
      const Result<Bytes> reply = cluster.Ask(asked, EncodeRequest(UserRequest(CountShortRuns())));
      if (!reply || DecodeReply<std::uint64_t>(*reply) == 0U) cluster.Breach("it counts as copied");
    });
  });
}

// On nine nodes. Returns the only one that has the result which the lead has proposed.
NodeId ProposeToOneHolder(SimulatedCluster& cluster, Scenario& scenario, ModelClient& client) {
  scenario.Finish("it is submitted", [&] { client.Submit(); });
  scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
  RunEntry proposed = scenario.EntryOf(client);
  const NodeId holder = NodeId((std::to_underlying(proposed.lead.node) + 1) % 9);
  ++proposed.version;
  proposed.stage = RunStage::kRecorded;
  proposed.status = RunStatus::kOk;
  cluster.threads().Start(holder, [&] {
    MemoryBlobs blobs;
    const FileRef results = SavedResults().Save(blobs).value();
    proposed.parts.push_back({results,
                              PartRole::kResults,
                              {{holder}, {proposed.lead.node}, {NodeId((std::to_underlying(holder) + 1) % 9)}}});
    Holdings& holdings = cluster.roles(holder)->holdings();
    const bool is_put = holdings.Put({FileReader(blobs, results).ReadAll().value()}).has_value();
    if (!is_put || holdings.Keep(proposed) != std::vector<FileRef>()) cluster.Breach("it was never kept");
  });
  cluster.RunFor(1s);
  return holder;
}

TEST(Recovery, AProposalThatIsAdoptedWithoutItsResultsIsNeverAcknowledged) {
  CheckScenario(3, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    // The only node that has the proposal puts it back, and is emptied before the last node is heard.
    const NodeId holder = ProposeToOneHolder(cluster, scenario, client);
    cluster.Crash(scenario.EntryOf(client).lead.node, 20s);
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

TEST(Recovery, AJobOutlastsTheOnlyDiskThatHadItsProposalWhenEtcdRestarted) {
  CheckScenario(1, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    const NodeId holder = ProposeToOneHolder(cluster, scenario, client);
    cluster.Crash(scenario.EntryOf(client).lead.node, 20s);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.etcd().Start(cluster.etcd_host());
    scenario.Await("the holder writes it", [&] { return scenario.EntryOf(client).stage != RunStage::kOpen; });
    scenario.Empty(holder);
    scenario.Finish("it ends", [&] {
      if (!client.Wait().acknowledged()) cluster.Breach("a job was aborted needlessly");
    });
  });
}

TEST(Recovery, AJobOutlastsTheOnlyDiskThatHadAProposalWhileTheOtherNodesWereDown) {
  CheckScenario(1, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    const NodeId holder = ProposeToOneHolder(cluster, scenario, client);
    for (const NodeId node : cluster.config().AllNodes()) cluster.Crash(node, node == holder ? 1s : 1min);
    scenario.Await("the holder writes it", [&] { return scenario.EntryOf(client).stage != RunStage::kOpen; });
    scenario.Empty(holder);
    scenario.Finish("it ends", [&] {
      if (!client.Wait().acknowledged()) cluster.Breach("a job was aborted needlessly");
    });
  });
}

// The holder reaches only one other node, which hears every witness but whose disk hangs. So nothing else holds up the
// proof.
void LoseAProposalThatCouldNotBeCopied(SimulatedCluster& cluster, Scenario& scenario, ModelClient& client) {
  const NodeId holder = ProposeToOneHolder(cluster, scenario, client);
  const NodeId lead = scenario.EntryOf(client).lead.node;
  const auto hub = NodeId((std::to_underlying(holder) + 4) % 9);
  const auto is_cut = [=](NodeId one, NodeId other) {
    return one == holder && other != one && other != hub && other < NodeId{9};
  };
  cluster.Partition([=](NodeId from, NodeId to) { return is_cut(from, to) || is_cut(to, from); }, 100s);
  cluster.Afflict(hub, {.until = cluster.now() + 100s, .delay = 100s});
  cluster.Crash(lead, 1s);
  cluster.etcd().Kill(cluster.etcd_host());
  cluster.etcd().Start(cluster.etcd_host());
  const Time began = cluster.now();
  scenario.Await("the holder writes it", [&] { return scenario.EntryOf(client).stage != RunStage::kOpen; });
  if (cluster.now() > began + 90s) cluster.Breach("the cluster waited for the cut to heal");
  scenario.Empty(holder);
}

// NX7, a limit: the job may be given up, but only before anybody has had its answer.
TEST(Recovery, AProposalThatCannotBeCopiedHoldsUpNoProof) {
  CheckScenario(4, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.AllowLostProposals();
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    LoseAProposalThatCouldNotBeCopied(cluster, scenario, client);
    scenario.Finish("it ends", [&] {
      const RunEntry told = client.Wait();
      if (!WasGivenUp(told) && !told.acknowledged()) cluster.Breach("a client was told of a lost result");
    });
  });
}

TEST(Recovery, AJobOutlastsTheOnlyDiskThatHadAProposalWhichIsSlowToCopy) {
  CheckScenario(1, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    const NodeId holder = ProposeToOneHolder(cluster, scenario, client);
    cluster.Crash(scenario.EntryOf(client).lead.node, 20s);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.etcd().Start(cluster.etcd_host());
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != holder) cluster.Afflict(node, {.until = cluster.now() + 1min, .delay = 6s});
    }
    scenario.Await("the holder writes it", [&] { return scenario.EntryOf(client).stage != RunStage::kOpen; });
    scenario.Empty(holder);
    scenario.Finish("it ends", [&] {
      if (!client.Wait().acknowledged()) cluster.Breach("a job was aborted needlessly");
    });
  });
}

// Returns once the run's lead is about to tell the other holders that it is settled.
RunEntry RecordARun(SimulatedCluster& cluster, Scenario& scenario) {
  ModelClient& client = scenario.NewClient();
  scenario.Finish("it is submitted", [&] { client.Submit(); });
  scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
  const RunEntry recorded = scenario.EntryOf(client);
  // etcd's reply may take over a millisecond, so it is kept until the fault is in place.
  cluster.Pause(recorded.lead.node, 20ms);
  cluster.RunFor(19'900us);
  return recorded;
}

std::vector<NodeId> OtherHolders(const RunEntry& recorded) {
  std::vector<NodeId> others = NodesOf(recorded.results()->holders);
  std::erase(others, recorded.lead.node);
  return others;
}

// etcd goes back, and the lead hears nothing more from it. A holder that does not have the run as settled when it hears
// of that must never have it so.
void CheckNoneSettlesInTheNextEra(SimulatedCluster& cluster, Scenario& scenario, const RunEntry& recorded) {
  const auto is_settled_on = [&cluster, recorded](NodeId node) {
    const Result<Holdings::Held> held = cluster.roles(node)->holdings().Find(recorded.id);
    return held && held->entry.stage == RunStage::kSettled && held->entry.era() == recorded.era();
  };
  for (const NodeId node : OtherHolders(recorded)) {
    cluster.threads().Start(node, [=, &cluster] {
      while (cluster.roles(node)->era() == recorded.era()) cluster.threads().Sleep(1ms);
      // A disk that hangs has saved nothing, and would hold this thread up too.
      if (cluster.disk_trouble(node) == nullptr) {
        cluster.roles(node)->holdings().AwaitPins();
        if (is_settled_on(node)) return;
      }
      for (int looks = 0; looks < 500; ++looks, cluster.threads().Sleep(10ms)) {
        if (is_settled_on(node)) return cluster.Breach("it was settled behind the census");
      }
    });
  }
  cluster.CutOneWay(recorded.lead.node, cluster.etcd_host(), kForever);
  scenario.RestoreSiteEtcd();
  scenario.Finish("the holders hear of it", [&] {
    for (const NodeId node : OtherHolders(recorded))
      std::ignore = cluster.Ask(node, EncodeRequest(UserRequest(WeighUsers())));
  });
  cluster.RunFor(10s);
}

TEST(Recovery, ALeadThatHasNotHeardOfANewEraSettlesNothingOnThoseWhoHave) {
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry recorded = RecordARun(cluster, scenario);
    // Its word that the run is settled is long on its way.
    cluster.SetWeather({.long_delay = 1});
    cluster.RunFor(1ms);
    cluster.SetWeather({});
    CheckNoneSettlesInTheNextEra(cluster, scenario, recorded);
  });
}

TEST(Recovery, NorOnThoseWhoHearOfItWhileTheyProveTheirCopies) {
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry recorded = RecordARun(cluster, scenario);
    for (const NodeId node : OtherHolders(recorded)) {
      cluster.Afflict(node, {.until = cluster.now() + 1500ms, .delay = kForever, .everywhere = true});
    }
    cluster.RunFor(10ms);
    CheckNoneSettlesInTheNextEra(cluster, scenario, recorded);
  });
}

// It was still waiting for a silent witness when another of its threads opened an era. Leads make their own writes
// then.
TEST(Recovery, ANodeThatHasGotItsProofMakesNoWriteThatWasOnlyProposedToIt) {
  CheckScenario(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    RunEntry proposal = scenario.EntryOf(scenario.SaveRun());
    const std::vector nodes = {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}};
    const auto has_proof = [&](NodeId node) { return cluster.roles(node)->proved_store().Check().has_value(); };
    cluster.Pause(NodeId{4}, 20s);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.etcd().Start(cluster.etcd_host());
    scenario.Finish("all have begun to seek proof", [&] {
      std::ignore = std::ranges::count_if(nodes, has_proof);
      cluster.threads().Sleep(200ms);
    });
    scenario.RestoreSiteEtcd();
    NodeId opener{};
    scenario.Finish("an era is opened", [&] {
      while (std::ranges::none_of(nodes, has_proof)) cluster.threads().Sleep(1ms);
      opener = *std::ranges::find_if(nodes, has_proof);
    });
    bool is_kept = false;
    cluster.threads().Start(opener, [&] {
      Roles& roles = *cluster.roles(opener);
      while (roles.era() == proposal.era()) cluster.threads().Sleep(1ms);
      proposal.id = RunId{1};
      proposal.version = RunEntry::FirstVersionOf(roles.era());
      proposal.stage = RunStage::kRecorded;
      const FileRef results = SavedResults{{.status = RunStatus::kOk}}.Save(roles.vault()).value();
      proposal.parts = {
          {results, PartRole::kResults, {{opener}, {NodeId{4}}, {NodeId((std::to_underlying(opener) + 1) % 4)}}}};
      is_kept = roles.holdings().Keep(proposal) == std::vector<FileRef>();
    });
    scenario.Await("the proposal is kept", [&] { return is_kept; });
    cluster.RunFor(5s);
    if (cluster.entries().contains(proposal.id)) cluster.Breach("a node that had its proof wrote a proposal to etcd");
  });
}

TEST(Recovery, AReplacedLeadsResultDoesNotOutliveAPurgeThatEtcdForgets) {
  CheckScenario(4, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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
      loser.parts.push_back({results, PartRole::kResults, {loser.lead, {keepers[0]}, {keepers[1]}}});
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

// etcd goes back under its own id, and no copy is left to show it. The run was under way then, or had just ended.
void CheckStaysPurged(bool was_under_way, bool loses_power) {
  CheckScenario(4, 3, [&](SimulatedCluster& cluster, Scenario& scenario) {
    const NodeId etcd = cluster.etcd_host();
    const NodeId old = cluster.AnyNode();
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 2000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    if (!was_under_way) scenario.Finish("it is acknowledged", [&] { client.Wait(); });
    for (const NodeId host : {etcd, old}) cluster.disk(host).TakeCopy();
    scenario.Finish("it is purged", [&] { client.Wait(), client.Stop(/*remove=*/true), client.Purge(); });
    cluster.RunFor(5s);
    for (const NodeId node : cluster.config().AllNodes()) {
      cluster.Crash(node, 5s);
      if (loses_power) cluster.disk(node).LoseUnsyncedWrites();
    }
    cluster.etcd().Kill(etcd);
    cluster.disk(etcd).RollBack();
    if (was_under_way) cluster.disk(old).RollBack();
    cluster.etcd().Start(etcd);
    scenario.Await("etcd answers", [&] { return cluster.etcd().Commit(etcd, etcd, {}).has_value(); });
    // A node that enrols writes this key, proof or no proof. Then nothing that the others remember is later.
    for (const etcd::Entry& entry : cluster.etcd().Contents()) {
      for (int writes = 0; entry.key == "/tine/last-write" && writes < 200; ++writes) {
        std::ignore = cluster.etcd().Commit(etcd, etcd, {.then = {etcd::Put{entry.key, entry.value}}});
      }
    }
    cluster.threads().Start(cluster.client_host(), [&] { client.KeepAsking(1s); });
    cluster.RunFor(1min);
    if (scenario.EntryOf(client).stage != RunStage::kRemoved) cluster.Breach("it has not stayed purged");
    scenario.SaveRun();
  });
}

TEST(Recovery, ATombstoneAloneShowsThatEtcdHasGoneBack) {
  for (const bool was_under_way : {true, false}) CheckStaysPurged(was_under_way, /*loses_power=*/false);
}

TEST(Recovery, ATombstoneOutlastsAPowerCut) { CheckStaysPurged(/*was_under_way=*/true, /*loses_power=*/true); }

// Some reads of it are sound and some are not, as when they go to different members.
TEST(Recovery, AHolderThatMissedAPurgeDoesNotOverwriteATombstoneWithOneWrongBit) {
  CheckScenario(30, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const NodeId holder = scenario.EntryOf(client).results()->holders.back().node;
    cluster.disk(holder).TakeCopy();
    scenario.Finish("it is purged", [&] { client.Stop(/*remove=*/true), client.Purge(); });
    cluster.RunFor(3s);
    cluster.Crash(holder, 100ms);
    cluster.disk(holder).RollBack();
    scenario.DamageEntry(client.run());
    cluster.RunFor(10s);
    if (scenario.EntryOf(client).stage != RunStage::kRemoved) cluster.Breach("it has not stayed purged");
  });
}

TEST(Recovery, ACopyOfAPurgedRunGoesOnlyOnceItsTombstoneIsSaved) {
  CheckScenario(2, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 2000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    cluster.Isolate(scenario.EntryOf(client).lead.node, 30s);
    scenario.Finish("it is acknowledged", [&] { client.Wait(); });
    const NodeId holder = scenario.EntryOf(client).Holders().front();
    const auto is_kept = [&] {
      std::optional<bool> found;
      cluster.threads().Start(holder,
                              [&] { found = cluster.roles(holder)->holdings().Find(client.run()).has_value(); });
      scenario.Await("its vault is read", [&] { return found.has_value(); });
      return found == true;
    };
    const std::filesystem::path in_the_way = cluster.disk(holder).folder() / "tombstones";
    Disk::WriteOut({{in_the_way.filename(), ""}}, in_the_way.parent_path());
    scenario.Finish("it is purged", [&] { client.Stop(/*remove=*/true), client.Purge(); });
    cluster.RunFor(30s);
    if (!is_kept()) cluster.Breach("the copy went without a tombstone");
    std::filesystem::remove(in_the_way);
    cluster.RunFor(30s);
    if (is_kept()) cluster.Breach("the copy has stayed");
  });
}

// Or it could take a later era of the same number for that one.
TEST(Recovery, AHolderRemembersTheEraOfARunThroughAPowerCut) {
  CheckScenario(8, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    // So an era begins with the next request, and no connection breaks to tell the others.
    const etcd::Transaction forget{.then = {etcd::Delete{"/tine/era"}, etcd::Delete{"/tine/last-write"}}};
    if (!cluster.etcd().Commit(cluster.etcd_host(), NodeId{0}, forget)) cluster.Breach("etcd is away");
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    const RunEntry entry = scenario.EntryOf(client);
    cluster.etcd().Kill(cluster.etcd_host());
    for (const NodeId node : entry.Holders()) cluster.Crash(node, 500ms);
    for (const NodeId node : entry.Holders()) {
      scenario.Await("it is back", [&] { return cluster.roles(node) != nullptr; });
      if (cluster.roles(node)->era() != entry.era()) cluster.Breach("a holder has forgotten the era");
    }
  });
}

// Its next life could register at the very revision that etcd has forgotten, and would then pass for it.
TEST(Recovery, NoCopyIsCreditedToARegistrationThatEtcdHasForgotten) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    RunEntry entry = scenario.EntryOf(scenario.SaveRun());
    const Member holder = entry.results()->holders.front();
    // So that it does not notice that its lease has gone.
    cluster.Pause(holder.node, 1s);
    scenario.EmptySiteEtcd();
    cluster.CutOneWay(holder.node, cluster.etcd_host(), 1min);
    const auto asker = NodeId((std::to_underlying(holder.node) + 1) % 5);
    scenario.Await("an era begins", [&] { return cluster.roles(asker)->era() > entry.era(); });
    entry.version = RunEntry::FirstVersionOf(cluster.roles(asker)->era()) + 1;
    std::optional<bool> is_kept;
    cluster.threads().Start(asker, [&] {
      is_kept = Errand(cluster.roles(asker)->peers()).Ask(holder.node, KeepRun{entry, {holder}}).has_value();
    });
    scenario.Await("it answers", [&] { return is_kept.has_value(); });
    if (is_kept == true) cluster.Breach("it was credited");
  });
}

TEST(Recovery, ARunIsNotCalledAcknowledgedWhileItsResultsAreLost) {
  CheckScenario(3, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    const std::vector<NodeId> holders = NodesOf(scenario.EntryOf(client).results()->holders);
    cluster.RunFor(1min);  // Its lead has the files too, until it collects them.
    cluster.disk(holders[0]).TakeCopy();
    for (const NodeId node : holders) scenario.Empty(node);
    scenario.Await("the loss is known", [&] { return !scenario.EntryOf(client).acknowledged(); });
    cluster.Crash(holders[0], 500ms);
    cluster.disk(holders[0]).RollBack();
    scenario.Await("the disk that was put back counts", [&] { return scenario.EntryOf(client).acknowledged(); });
  });
}

TEST(Recovery, OneHolderAnswersWithoutEtcdAfterTheClusterHasGrown) {
  constexpr std::uint32_t kNodes = 64;
  CheckScenario(1, kNodes, [](SimulatedCluster& cluster, Scenario& scenario) {
    // So the runs are placed as if there were only the first three.
    for (std::uint32_t id = 3; id < kNodes; ++id) cluster.config().inactive[NodeId{id}] = NodeState::kDraining;
    ++cluster.config().generation;
    cluster.RunFor(10s);
    scenario.Finish("the cluster is changed", [&] {
      std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(WriteConfig{cluster.config()})), kAdministrator);
    });
    cluster.RunFor(5s);
    std::vector<RunId> runs(8);
    for (RunId& run : runs) run = scenario.SaveRun().run();
    cluster.etcd().Kill(cluster.etcd_host());
    for (const NodeId node : {NodeId{1}, NodeId{2}}) cluster.Crash(node, 10min);
    for (const RunId run : runs) {
      scenario.Finish("it is sought", [&] {
        const Result<Bytes> reply = cluster.Ask(NodeId{3}, EncodeRequest(UserRequest(FindRun{run})));
        if (!reply || !DecodeReply<RunEntry>(*reply)) cluster.Breach("its holder was not asked");
      });
    }
  });
}

// Whether it was among the six best ranked when it was added: for the run's placement group, or for its whole id.
bool WasOnceBestRanked(NodeId node, RunId run) {
  std::vector<NodeId> then;
  for (std::uint32_t id = 0; NodeId{id} <= node; ++id) then.push_back(NodeId{id});
  return std::ranges::any_of(std::array{KeyOf(run), PlacementKey{std::to_underlying(run)}}, [&](PlacementKey key) {
    return std::ranges::count(Rank(key, then) | std::views::take(2 * kCopies), node) > 0;
  });
}

TEST(Recovery, AHolderOfAnyRankIsFoundWithoutEtcd) {
  constexpr std::uint32_t kNodes = 48;
  CheckScenario(1, kNodes, [](SimulatedCluster& cluster, Scenario& scenario) {
    std::optional<ModelClient> drawn;
    std::vector<NodeId> ranked;
    NodeId holder{};
    // Those that were once among the best ranked are asked at the first try, so this takes a run whose holder never
    // was.
    while (!drawn || WasOnceBestRanked(holder, drawn->run())) {
      drawn.emplace(cluster, schedule::testing::FlatProgram(1, 1));
      ranked = Rank(KeyOf(drawn->run()), cluster.config().AllNodes());
      holder = std::ranges::max(std::span(ranked).last(kCopies));
    }
    ModelClient& client = *drawn;
    for (const NodeId node : std::span(ranked).first(kNodes - kCopies)) {
      cluster.config().inactive[node] = NodeState::kDraining;
    }
    ++cluster.config().generation;
    cluster.RunFor(10s);
    scenario.Finish("the cluster is changed", [&] {
      std::ignore = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(WriteConfig{cluster.config()})), kAdministrator);
    });
    cluster.RunFor(5s);
    scenario.Finish("it is acknowledged", [&] { client.Submit(), client.Wait(); });
    cluster.RunFor(3s);
    cluster.etcd().Kill(cluster.etcd_host());
    for (const NodeId node : scenario.EntryOf(client).Keepers()) {
      if (node != holder) cluster.Crash(node, 10min);
    }
    const auto is_found = [&](NodeId node, const UserRequest& request) {
      return DecodeReply<RunEntry>(cluster.Ask(node, EncodeRequest(request)).value_or(Bytes())).has_value();
    };
    scenario.Finish("it is sought", [&] {
      const FindRun find{client.run()};
      if (!is_found(holder, find)) cluster.Breach("its holder did not ask itself");
      if (is_found(ranked[0], find)) cluster.Breach("every node was asked at the first try");
      if (!is_found(ranked[0], SearchForRun{find})) cluster.Breach("its holder was not asked");
    });
  });
}

TEST(Recovery, AHolderThatLosesPowerJustAfterARemovalDoesNotServeTheRun) {
  CheckScenario(4, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const std::vector<NodeId> holders = scenario.EntryOf(client).Holders();
    cluster.Crash(holders[1], 10min);
    scenario.Finish("it is removed", [&] {
      client.Stop(/*remove=*/true);
      const Result<Bytes> reply = cluster.Ask(holders[2], EncodeRequest(UserRequest(SpreadRemoval{client.run()})));
      if (DecodeReply<SpreadRemoval::Reply>(reply.value_or(Bytes())) != std::vector{holders[1]}) {
        cluster.Breach("the holder that is down was not named, or another was");
      }
    });
    cluster.etcd().Kill(cluster.etcd_host());
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != holders[1]) cluster.Crash(node, node == holders[0] ? 1s : 10min);
    }
    cluster.disk(holders[0]).LoseUnsyncedWrites();
    cluster.RunFor(10s);
    scenario.Finish("it is sought", [&] {
      const Result<Bytes> reply = cluster.Ask(holders[0], EncodeRequest(UserRequest(FindRun{client.run()})));
      if (!reply || DecodeReply<RunEntry>(*reply)) cluster.Breach("it was served");
    });
  });
}

// As by a node that was paused for ten minutes between its holders' last answer and its write.
TEST(Recovery, AJobThatIsWrittenAfterItsHoldersHaveLetGoIsAbortedOrAnsweredOnThreeDisks) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(4, 12'000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    const RunEntry submitted = scenario.EntryOf(client);
    for (const NodeId node : submitted.Holders()) {
      cluster.threads().Start(node, [&, node] {
        Holdings& holdings = cluster.roles(node)->holdings();
        if (!holdings.Abandon(submitted.id) || !cluster.roles(node)->vault().Collect(0s)) cluster.Breach("it is kept");
      });
    }
    scenario.Await("it ends", [&] { return scenario.EntryOf(client).stage == RunStage::kSettled; });
    const RunEntry ended = scenario.EntryOf(client);
    if (!IsAnswer(ended.status)) return;
    scenario.Finish("the copies are counted", [&] {
      Census census(cluster, cluster.config().AllNodes());
      for (const Part& part : ended.parts) {
        for (const NodeId holder : NodesOf(part.holders)) {
          if (!census.CheckCopy(holder, ended.id, part)) cluster.Breach(ToString(holder) + " has no copy");
        }
      }
    });
  });
}

TEST(Recovery, AFileThatIsLostEverywhereDoesNotHoldUpADrain) {
  CheckScenario(4, 6, [](SimulatedCluster& /*cluster*/, Scenario& scenario) {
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
  CheckScenario(4, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(2, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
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
  CheckScenario(4, 9, [](SimulatedCluster& cluster, Scenario& scenario) {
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

// The lead is the only holder that heard that the run was settled. It is lost for good, so the census never hears it.
TEST(Recovery, AnAcknowledgedRunSurvivesTheRemovalOfTheOnlyHolderThatHadItAsSettled) {
  CheckScenario(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const RunEntry recorded = scenario.EntryOf(client);
    const NodeId lead = recorded.lead.node;
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node != lead) cluster.Crash(node, 5s);
    }
    cluster.RunFor(1s);
    cluster.Destroy(lead);
    cluster.dice().OneIn(2) ? scenario.RestoreSiteEtcd() : scenario.EmptySiteEtcd();
    scenario.Finish("it is removed", [&] { scenario.administrator().RemoveUnheard({lead}); });
    scenario.Finish("it is settled", [&] {
      if (!client.Wait().HasResultsOf(recorded)) cluster.Breach("it was given up");
    });
  });
}

// The lead is cut off from one holder, so its proposal is never whole. It then restarts, and makes the write in seeking
// proof, as any holder would.
TEST(Recovery, NoHolderHearsThatARunIsSettledBeforeAllHaveItsResults) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(1, 1000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    const NodeId lead = scenario.EntryOf(client).lead.node;
    const auto last = NodeId((std::to_underlying(lead) + 1) % 3);
    const auto stage_on = [&](NodeId node) {
      const Result<Holdings::Held> held = cluster.roles(node)->holdings().Find(client.run());
      return held ? held->entry.stage : RunStage::kOpen;
    };
    cluster.CutOneWay(lead, last, 8s);
    cluster.CutOneWay(last, lead, 8s);
    cluster.RunFor(7500ms);
    cluster.Crash(lead, 100ms);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.etcd().Start(cluster.etcd_host());
    scenario.Await("it has started", [&] { return cluster.roles(lead) != nullptr; });
    scenario.Finish("it is settled", [&] {
      while (stage_on(lead) != RunStage::kSettled) cluster.threads().Sleep(200us);
      if (stage_on(last) == RunStage::kOpen) cluster.Breach("a client could be told, with only two copies");
    });
  });
}

// As above, but no node restarts, so only the entry itself can show that the list of holders was never proved.
TEST(Recovery, AProposalThatIsWrittenInSeekingProofCountsNoCopyThatWasNeverMade) {
  CheckScenario(4, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, schedule::testing::FlatProgram(1, 1000));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is led", [&] { return scenario.EntryOf(client).epoch > Epoch{}; });
    const NodeId lead = scenario.EntryOf(client).lead.node;
    const auto last = NodeId((std::to_underlying(lead) + 1) % 3);
    cluster.CutOneWay(lead, last, 20s);
    cluster.CutOneWay(last, lead, 20s);
    cluster.RunFor(7500ms);
    cluster.etcd().Kill(cluster.etcd_host());
    cluster.etcd().Start(cluster.etcd_host());
    scenario.Await("it has a result", [&] { return scenario.EntryOf(client).results() != nullptr; });
    const RunEntry entry = scenario.EntryOf(client);
    const auto counts = [&](const Member& holder) { return holder.node == last && holder.incarnation != kUnproven; };
    if (std::ranges::any_of(entry.results()->holders, counts) &&
        !cluster.roles(last)->holdings().Find(client.run()).value().entry.HasResultsOf(entry)) {
      cluster.Breach("etcd counts a copy that was never made");
    }
    scenario.Await("it is acknowledged", [&] { return scenario.EntryOf(client).acknowledged(); });
  });
}

// A holder goes down as the run is being settled, and so have all that could take its place. The two that are left
// would give a client, or an etcd that has gone back, the holders that their own entries name.
TEST(Recovery, ASettledEntryNamesNoReplacementThatLacksItsCopy) {
  CheckScenario(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.NewClient();
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it is recorded", [&] { return scenario.EntryOf(client).stage >= RunStage::kRecorded; });
    const RunEntry recorded = scenario.EntryOf(client);
    std::set<NodeId> left = {recorded.lead.node};
    for (const NodeId node : NodesOf(recorded.results()->holders)) {
      if (left.size() < 2) left.insert(node);
    }
    for (const NodeId node : cluster.config().AllNodes()) {
      if (!left.contains(node)) cluster.Crash(node, 30s);
    }
    cluster.RunFor(10s);
    scenario.Finish("the copies are counted", [&] {
      Census census(cluster, cluster.config().AllNodes());
      for (const NodeId node : left) {
        const RunEntry held = cluster.roles(node)->holdings().Find(client.run()).value().entry;
        if (!held.acknowledged()) continue;
        for (const Part& part : held.parts) {
          for (const NodeId holder : NodesOf(part.holders)) {
            if (!census.CheckCopy(holder, client.run(), part)) cluster.Breach(ToString(holder) + " has no copy");
          }
        }
      }
    });
    scenario.Finish("it is acknowledged", [&] {
      if (!client.Wait().acknowledged()) cluster.Breach("it was aborted");
    });
  });
}

// Two holders are drained, and only one node can take a place. So each is to leave some parts, and to keep others.
TEST(Recovery, AHolderThatARepairWouldRelieveStillCallsTheRunAcknowledged) {
  CheckScenario(8, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();  // The first start needs every node.
    cluster.Crash(NodeId{3}, 30s);
    cluster.Crash(NodeId{4}, kForever);
    const ModelClient& client = scenario.SaveRun();
    const std::vector<NodeId> drained = {NodeId{1}, NodeId{2}};
    scenario.Finish("two are drained", [&] { scenario.administrator().Drain(drained); });
    scenario.Finish("a repair is tried", [&] {
      for (const Time end = cluster.now() + 40s; cluster.now() < end; cluster.threads().Sleep(10ms)) {
        for (const NodeId node : drained) {
          const Result<Holdings::Held> held = cluster.roles(node)->holdings().Find(client.run());
          if (held && !held->entry.acknowledged()) cluster.Breach(ToString(node) + " lists too few holders");
        }
      }
    });
  });
}

// So it does no harm to adopt its proposal, once the disks that had the winner's are lost.
TEST(Recovery, AReplacedLeadProposedTheSameAnswerAsItsSuccessor) {
  CheckScenario(8, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    using namespace schedule::testing;
    ModelClient client(
        cluster,
        WithLoggedCalls(ByDepth({{{Op::kFork, 2}, {Op::kJoin}, {Op::kCompute, 4'000}}, {{Op::kCompute, 10}}})));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    scenario.Await("it has a log", [&] { return scenario.EntryOf(client).log.has_value(); });
    cluster.RunFor(3s);  // Or the lead may be stuck in saving its children, and never get to its proposal.
    const RunEntry open = scenario.EntryOf(client);
    cluster.CutOneWay(open.lead.node, cluster.etcd_host(), kForever);
    const auto answer_in_epoch = [&](const auto& is_wanted) -> Bytes {
      for (;; cluster.threads().Sleep(10ms)) {
        for (const NodeId node : cluster.config().AllNodes()) {
          const Result<Holdings::Held> held = cluster.roles(node)->holdings().Find(client.run());
          if (!held || held->entry.results() == nullptr || !is_wanted(held->entry.epoch)) continue;
          if (std::ranges::count(held->entry.results()->holders, node, &Member::node) == 0) continue;
          const SavedResults saved =
              SavedResults::Load(cluster.roles(node)->vault(), held->entry.results()->file).value();
          return Encode(saved.input_log, saved.record.status, saved.record.exit_code, saved.record.gist().tasks);
        }
      }
    };
    scenario.Finish("both have proposed", [&] {
      const Bytes loser = answer_in_epoch([&](Epoch epoch) { return epoch == open.epoch; });
      if (loser != answer_in_epoch([&](Epoch epoch) { return epoch > open.epoch; })) cluster.Breach("they differ");
    });
  });
}

}  // namespace
}  // namespace tine::simulation
