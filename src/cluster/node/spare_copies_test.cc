// A node that has a copy which etcd does not name, and is cut off from a holder, leaves the choice to repair.
#include "cluster/node/mend.h"
#include "cluster/node/pull.h"
#include "cluster/node/testing/census.h"
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

enum class Origin : std::uint8_t {
  kRepair,     // One that was never written.
  kOtherLead,  // It was given the files under one entry, and then a later entry that does not name it.
};

NodeId ChooseSpare(SimulatedCluster& cluster, const RunEntry& entry) {
  std::vector<NodeId> spares = Rank(KeyOf(entry.id), cluster.config().AllNodes());
  for (const NodeId keeper : entry.Keepers()) std::erase(spares, keeper);
  return spares.back();
}

void CutOffFromHolders(SimulatedCluster& cluster, NodeId spare, const RunEntry& entry) {
  for (const NodeId holder : NodesOf(entry.results()->holders)) {
    cluster.CutOneWay(spare, holder, 24h);
    cluster.CutOneWay(holder, spare, 24h);
  }
}

// Returns the node, which has the run's outputs, and is cut off for good from their holders, of which one has
// restarted.
NodeId MakeSpareCopy(SimulatedCluster& cluster, const RunEntry& entry, Origin origin) {
  cluster.Crash(entry.results()->holders[0].node, 1s);
  cluster.RunFor(30s);
  const NodeId spare = ChooseSpare(cluster, entry);
  const Catalog& catalog = cluster.roles(spare)->catalog();
  RunEntry proposal = cluster.entries().at(entry.id);
  proposal.version += origin == Origin::kRepair;
  for (Part& part : proposal.parts) {
    if (part.is_output()) part.holders[0] = {spare, catalog.peers.view()->live.at(spare)};
  }
  bool is_made = false;
  cluster.threads().Start(spare, [&] {
    const MendRuns::Reply outcomes = Mend(catalog, {{{proposal, entry.Holders()}}}, {});
    is_made = std::holds_alternative<Done>(outcomes.front());
    if (origin == Origin::kOtherLead) is_made &= catalog.holdings.Keep(cluster.entries().at(entry.id)).has_value();
  });
  if (!cluster.RunUntil([&] { return is_made; }, 1min)) cluster.Breach("the copy was never made");
  CutOffFromHolders(cluster, spare, entry);
  return spare;
}

class SpareCopy : public testing::TestWithParam<Origin> {};

TEST_P(SpareCopy, IsFreedThoughItsNodeIsCutOffFromAHolder) {
  CheckScenario(2, 16, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    cluster.RunFor(1min);  // Its lead has the files too, until it collects them.
    const NodeId spare = MakeSpareCopy(cluster, scenario.EntryOf(client), GetParam());
    scenario.Finish("it has three copies and no more", [&] {
      while (cluster.roles(spare)->holdings().Find(client.run())) cluster.threads().Sleep(1s);
      while (!client.Audit(cluster.config().AllNodes(), {}, /*lead_may_not_know=*/false)) cluster.threads().Sleep(4s);
    });
    const std::uint64_t version = scenario.EntryOf(client).version;
    cluster.RunFor(1min);
    if (scenario.EntryOf(client).version != version) cluster.Breach("its entry is written over and over");
  });
}

TEST_P(SpareCopy, SavesTheRunIfItsHoldersAreEmptiedWhileRepairIsAsked) {
  CheckScenario(2, 16, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    cluster.RunFor(1min);
    const RunEntry before = scenario.EntryOf(client);
    const NodeId spare = MakeSpareCopy(cluster, before, GetParam());
    const auto is_named = [&] { return std::ranges::count(scenario.EntryOf(client).Holders(), spare) > 0; };
    scenario.Await("it is named as a place to look", is_named);
    for (const NodeId node : NodesOf(before.results()->holders)) scenario.Empty(node);
    cluster.RunFor(2min);
    scenario.Finish("the copies are counted", [&] {
      const Part results = *scenario.EntryOf(client).results();
      Census census(cluster, cluster.config().AllNodes());
      for (const NodeId holder : NodesOf(results.holders)) {
        if (!census.CheckCopy(holder, client.run(), results)) cluster.Breach(ToString(holder) + " has no copy");
      }
    });
  });
}

TEST(PartialSpareCopy, IsNotOfferedOverAndOver) {
  CheckScenario(2, 16, [](SimulatedCluster& cluster, Scenario& scenario) {
    const ModelClient& client = scenario.SaveRun();
    cluster.RunFor(1min);
    const RunEntry entry = scenario.EntryOf(client);
    const NodeId spare = ChooseSpare(cluster, entry);
    bool is_made = false;
    cluster.threads().Start(spare, [&] {
      const Catalog& catalog = cluster.roles(spare)->catalog();
      Errand errand(catalog.peers);
      const std::vector<WantedFile> record{{entry.results()->file, entry.Holders()}};
      const Holdings::Stock stock{entry, {entry.results()->file}};
      is_made = PullFiles(errand, record, catalog.vault) && catalog.holdings.Pin({&stock, 1});
    });
    scenario.Await("it has the record, without the files that this names", [&] { return is_made; });
    CutOffFromHolders(cluster, spare, entry);
    cluster.RunFor(2min);
    const std::uint64_t version = scenario.EntryOf(client).version;
    cluster.RunFor(1min);
    const std::uint64_t writes = scenario.EntryOf(client).version - version;
    if (writes > 0) cluster.Breach(fmt::format("its entry is written {} times more", writes));
  });
}

INSTANTIATE_TEST_SUITE_P(, SpareCopy, testing::Values(Origin::kRepair, Origin::kOtherLead),
                         [](const auto& info) { return info.param == Origin::kRepair ? "OfRepair" : "OfOtherLead"; });

}  // namespace
}  // namespace tine::simulation
