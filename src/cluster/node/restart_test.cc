// A restart costs only what it lost.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

void ExpectNoneShort(SimulatedCluster& cluster, Scenario& scenario) {
  scenario.Finish("the short runs are counted", [&] {
    const Result<Bytes> reply = cluster.Ask(NodeId{0}, EncodeRequest(UserRequest(CountShortRuns())));
    if (!reply || DecodeReply<std::uint64_t>(*reply) != 0U) cluster.Breach("some run does not count as copied");
  });
}

TEST(Restart, ANodeThatKeptItsDiskReadsNoFileAndHasNoEntryRewritten) {
  CheckScenario(3, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    cluster.RunFor(10s);
    const std::uint64_t version = scenario.EntryOf(client).version;
    cluster.Crash(NodeId{1}, 1s);
    cluster.RunFor(30s);
    ExpectNoneShort(cluster, scenario);
    if (scenario.EntryOf(client).version != version) cluster.Breach("its entry was rewritten");
    if (cluster.roles(NodeId{1})->holdings().proofs().bytes_read() != 0) cluster.Breach("its files were read again");
  });
}

TEST(Restart, ANodeWithAnOldDiskIsRepairedOnlyForWhatItLacks) {
  CheckScenario(3, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& older = scenario.SaveRun();
    cluster.RunFor(10s);
    const std::uint64_t version = scenario.EntryOf(older).version;
    cluster.disk(NodeId{1}).TakeCopy();
    ModelClient& newer = scenario.SaveRun();
    cluster.Crash(NodeId{1}, 1s);
    cluster.disk(NodeId{1}).RollBack();
    cluster.RunFor(30s);
    ExpectNoneShort(cluster, scenario);
    if (scenario.EntryOf(older).version != version) cluster.Breach("a run that it still had was repaired");
    scenario.Finish("its copies are counted", [&] {
      const Result<> sound = newer.Audit(cluster.config().AllNodes(), {}, /*lead_may_not_know=*/false);
      if (!sound) cluster.Breach(sound.error().message);
    });
  });
}

// No entry says that their copies have been found again, so the node that has the spare one must ask them itself.
void CheckSpareCopyIsFreed(bool is_cut_off) {
  CheckScenario(2, 9, [=](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    const NodeId former = scenario.EntryOf(client).results()->holders[0].node;
    cluster.Crash(former, 2min);
    cluster.RunFor(40s);
    for (const NodeId node : scenario.EntryOf(client).Holders()) cluster.Crash(node, 1s), cluster.RunFor(8s);
    for (const NodeId holder :
         is_cut_off ? NodesOf(scenario.EntryOf(client).results()->holders) : std::vector<NodeId>()) {
      cluster.CutOneWay(former, holder, 1h);
      cluster.CutOneWay(holder, former, 1h);
    }
    cluster.RunFor(3min);
    const RunEntry entry = scenario.EntryOf(client);
    scenario.Finish("its vault is looked at", [&] {
      const auto held = cluster.roles(former)->holdings().Find(client.run());
      if (held && std::ranges::count(held->pins, entry.results()->file) > 0) cluster.Breach("it is never freed");
    });
  });
}

TEST(Restart, ASpareCopyIsFreedThoughEveryHolderHasRestartedSinceItsProof) {
  CheckSpareCopyIsFreed(/*is_cut_off=*/false);
}

TEST(Restart, SoIsOneWhoseNodeIsCutOffFromThem) { CheckSpareCopyIsFreed(/*is_cut_off=*/true); }

// The holders' copies count for the steward, but this node cannot ask after them.
TEST(Restart, AProposalThatWasNeverNeededIsFreedThoughItsNodeIsCutOffFromARestartedHolder) {
  CheckScenario(3, 12, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    cluster.RunFor(1min);
    const NodeId holder = scenario.EntryOf(client).results()->holders[0].node;
    cluster.Crash(holder, 1s);
    cluster.RunFor(30s);
    std::vector<NodeId> spares = Rank(KeyOf(client.run()), cluster.config().AllNodes());
    for (const NodeId keeper : scenario.EntryOf(client).Keepers()) std::erase(spares, keeper);
    if (spares.empty()) return;
    const NodeId spare = spares.back();
    cluster.CutOneWay(spare, holder, 1h);
    cluster.CutOneWay(holder, spare, 1h);
    cluster.RunFor(30s);
    RunEntry proposal = scenario.EntryOf(client);
    ++proposal.version;
    Holdings& holdings = cluster.roles(spare)->holdings();
    bool is_freed = false;
    cluster.threads().Start(spare, [&] {
      if (!holdings.Keep(proposal)) cluster.Breach("it was never kept");
      while (holdings.Find(proposal.id)) cluster.threads().Sleep(1s);
      is_freed = true;
    });
    scenario.Await("it is freed", [&] { return is_freed; });
  });
}

}  // namespace
}  // namespace tine::simulation
