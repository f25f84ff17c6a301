// Scenarios on whole nodes: what workers and leads save while a run is open. See journal/packs.md.
#include "cluster/node/progress_keeper.h"
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

using schedule::testing::ByDepth;
using schedule::testing::ModelProgram;
using schedule::testing::Op;

// Its root goes on for long after its tests.
ModelProgram Regression(std::uint32_t tests, std::uint32_t test_ms) {
  return WithLoggedCalls(ByDepth({{{Op::kFork, tests}, {Op::kJoin}, {Op::kCompute, 45'000}},
                                  {{Op::kCompute, test_ms}, {Op::kWrite}, {Op::kWrite}}}));
}

void CutPower(SimulatedCluster& cluster, NodeId node) {
  cluster.Crash(node, 1s);
  cluster.disk(node).LoseUnsyncedWrites();
}

void AwaitWholeRun(SimulatedCluster& cluster, Scenario& scenario, ModelClient& client) {
  if (!cluster.RunUntil([&] { return scenario.EntryOf(client).acknowledged(); }, 5min)) {
    return cluster.Breach("it is never acknowledged");
  }
  scenario.Finish("it is whole, and nothing else of it is left", [&] {
    client.Wait();
    std::vector<NodeId> up = cluster.config().AllNodes();
    std::erase_if(up, [&](NodeId node) { return !cluster.up(node); });
    while (!client.Audit(up, {}, /*lead_may_not_know=*/false)) cluster.threads().Sleep(1s);
  });
}

void CheckNoTestRunsAgain(const std::function<void(SimulatedCluster&, Scenario&, const RunEntry&)>& strike) {
  CheckScenario(8, 7, [&](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, Regression(30, 300));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    cluster.RunFor(10s);
    const int starts = cluster.CountStartsOfChildren(client.run());
    strike(cluster, scenario, scenario.EntryOf(client));
    AwaitWholeRun(cluster, scenario, client);
    if (cluster.CountStartsOfChildren(client.run()) != starts) cluster.Breach("a test that was saved ran again");
  });
}

TEST(Packs, NoSavedTestRunsAgainWhenTwoHoldersAreLostAndAllOtherNodesLosePower) {
  CheckNoTestRunsAgain([](SimulatedCluster& cluster, Scenario& scenario, const RunEntry& entry) {
    const std::vector<NodeId> lost(entry.progress->holders.begin() + 1, entry.progress->holders.end());
    for (const NodeId node : cluster.config().AllNodes()) {
      std::ranges::count(lost, node) > 0 ? scenario.Empty(node) : CutPower(cluster, node);
    }
  });
}

TEST(Packs, NoSavedTestRunsAgainWhenEveryDiskIsEmptiedInTurn) {
  CheckNoTestRunsAgain([](SimulatedCluster& cluster, Scenario& scenario, const RunEntry& entry) {
    for (const NodeId node : cluster.config().AllNodes()) {
      if (node == entry.lead.node) continue;
      scenario.Empty(node);
      cluster.RunFor(std::ranges::count(entry.progress->holders, node) > 0 ? 11s : 1s);
    }
  });
}

TEST(Packs, ThoseThatAreLostOnAllTheirHoldersAreMadeAgain) {
  CheckScenario(8, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient client(cluster, Regression(30, 300));
    scenario.Finish("it is submitted", [&] { client.Submit(); });
    cluster.RunFor(10s);
    // Only the packs go, so that the job keeps its program and its log.
    const RunEntry entry = scenario.EntryOf(client);
    for (const NodeId node : entry.progress->holders) {
      cluster.threads().Start(node, [&, node] {
        Vault& vault = cluster.roles(node)->vault();
        Manifest manifest = vault.LoadManifest(entry.id).value();
        std::erase_if(manifest.share->files,
                      [&](const FileRef& file) { return std::ranges::count(entry.parts, file, &Part::file) == 0; });
        EXPECT_TRUE(vault.SaveManifest(manifest));
        cluster.threads().Sleep(1s);
        EXPECT_TRUE(vault.Collect(0s));
      });
    }
    AwaitWholeRun(cluster, scenario, client);
  });
}

TEST(Packs, ProgressStaysPinnedIfAWriteThatSeemedToFailMayHaveNamedIt) {
  CheckScenario(2, 4, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry open{.id = RunId{77}, .version = scenario.EntryOf(scenario.SaveRun()).version, .epoch = Epoch{1}};
    bool is_done = false;
    cluster.threads().Start(NodeId{0}, [&] {
      RunEntry in_etcd = open;
      unsigned writes = 0;
      const auto write = [&](const std::function<void(RunEntry&)>& change) -> Result<> {
        RunEntry never_applied = open;
        change(writes++ == 0 ? in_etcd : never_applied);
        return Fail(ErrorKind::kUnavailable, "etcd did not answer in time");
      };
      const auto take_snapshot = [&](BlobSink& /*sink*/) {
        return ProgressKeeper::Snapshot{{.record = {.step_count = writes}}, writes + 1};
      };
      const Catalog& catalog = cluster.roles(NodeId{0})->catalog();
      RunPacks packs(catalog, open.id);
      ProgressKeeper keeper(catalog, packs, {[&] { return RunEntry(open); }, write, [] {}}, take_snapshot);
      while (writes < 4 && !keeper.MayShow(1)) cluster.threads().Sleep(100ms);
      keeper.Close();
      for (const NodeId node : in_etcd.progress->holders) {
        const std::vector<FileRef> pins = cluster.roles(node)->holdings().Find(open.id)->pins;
        if (std::ranges::count(pins, in_etcd.progress->file) == 0) cluster.Breach("what etcd names is not pinned");
      }
      is_done = true;
    });
    scenario.Await("it has saved a few times", [&] { return is_done; });
  });
}

// Each step of saving a pack, and then the progress that names it, ends with a message. So every trial is the same run,
// and loses power after one more of them.
TEST(Packs, PowerMayBeCutBetweenAnyTwoStepsOfSavingOne) {
  constexpr std::uint64_t kMostMessages = 160;
  for (std::uint64_t messages = 0; messages <= kMostMessages; ++messages) {
    const auto breach =
        RunTrial(/*seed=*/1, /*nodes=*/4, [&](SimulatedCluster& cluster) {
          Scenario scenario(cluster);
          ModelClient client(cluster, ByDepth({{{Op::kFork, 1}, {Op::kJoin}, {Op::kCompute, 4'000}},
                                               {{Op::kCompute, 1'150}, {Op::kWrite}}}));
          scenario.Finish("it is submitted", [&] { client.Submit(); });
          scenario.Await("the test ends", [&] { return cluster.HasEnded(client.run(), TaskId::Root().Child(0)); });
          const std::uint64_t end = cluster.messages_sent() + messages;
          cluster.RunUntil([&] { return cluster.messages_sent() >= end; }, 1min);
          const bool was_saved = scenario.EntryOf(client).progress.has_value();
          if (messages == kMostMessages && !was_saved) cluster.Breach("some steps have not been tried");
          for (const NodeId node : cluster.config().AllNodes()) CutPower(cluster, node);
          AwaitWholeRun(cluster, scenario, client);
          if (was_saved && cluster.CountStartsOfChildren(client.run()) != 1)
            cluster.Breach("it was saved, and ran again");
        }).breach;
    ASSERT_FALSE(breach) << "after " << messages << " messages: " << *breach;
  }
}

}  // namespace
}  // namespace tine::simulation
