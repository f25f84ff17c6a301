// Whole nodes under simulation. docs/testing.md says what is real in it, and how to sweep.
#include <gtest/gtest.h>

#include "base/simulation/seeds.h"
#include "cluster/node/testing/model_client.h"
#include "cluster/node/testing/ordeal.h"
#include "cluster/node/testing/trial.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

// Most are small, where faults meet.
std::uint32_t NodesFor(std::uint64_t seed) {
  Dice dice(~seed);
  if (dice.OneIn(2000)) return 10 + dice.Below(200);
  return 1 + dice.Below(dice.OneIn(50) ? 30 : 7);
}

// Mostly enough to do without two.
std::uint32_t NodesForUnclean(std::uint64_t seed) {
  constexpr std::array kCounts = {3U, 4U, 5U, 5U, 5U, 6U, 6U, 7U, 7U, 9U};
  return kCounts[Dice(~seed).Below(kCounts.size())];
}

void Check(std::uint64_t seed, std::uint32_t nodes, const std::function<void(SimulatedCluster&)>& script) {
  if (const auto breach = RunTrial(seed, nodes, script).breach)
    ADD_FAILURE() << "on " << nodes << " nodes, " << *breach;
}

TEST(WholeNodes, KeepThePromisesUnderRandomFaults) {
  ForEachSeed(1000, [](std::uint64_t seed) { Check(seed, NodesFor(seed), RunOrdeal); });
}

TEST(WholeNodes, KeepThemUnderUncleanFaults) {
  ForEachSeed(120, [](std::uint64_t seed) { Check(seed, NodesForUnclean(seed), RunUncleanOrdeal); });
}

TEST(WholeNodes, KeepThemUnderFurtherFaults) {
  ForEachSeed(40, [](std::uint64_t seed) { Check(seed, NodesForUnclean(seed), RunFurtherOrdeal); });
}

TEST(WholeNodes, KeepThemWithSevenMembers) {
  ForEachSeed(
      6, [](std::uint64_t seed) { Check(seed, 12 + seed % 3, seed % 2 == 0 ? RunUncleanOrdeal : RunFurtherOrdeal); });
}

TEST(WholeNodes, KeepThemBesideAnOldConfiguration) {
  ForEachSeed(10, [](std::uint64_t seed) { Check(seed, 4 + seed % 3, RunOldConfigurationOrdeal); });
}

TEST(WholeNodes, KeepThemForLargeJobs) {
  ForEachSeed(60, [](std::uint64_t seed) {
    const bool is_unclean = seed % 10 == 0;
    Check(seed, is_unclean ? NodesForUnclean(seed) : NodesFor(seed), [&](SimulatedCluster& cluster) {
      cluster.MakeJobsLarge();
      (!is_unclean ? RunOrdeal : seed % 20 == 0 ? RunUncleanOrdeal : RunFurtherOrdeal)(cluster);
    });
  });
}

// A minute, and 3 GB.
TEST(WholeNodes, DISABLED_KeepThemOnAThousandNodes) {
  ForEachSeed(1, [](std::uint64_t seed) { Check(seed, 1000, RunOrdeal); });
}

// Runs a logged job on nine nodes, and calls `strike` soon after its log has been opened. The job must be acknowledged
// within a minute of simulated time.
void CheckFinishesDespite(const std::function<void(SimulatedCluster&, const RunEntry&)>& strike) {
  ForEachSeed(30, [&](std::uint64_t seed) {
    Check(seed, 9, [&](SimulatedCluster& cluster) {
      ModelClient client(cluster, WithLoggedCalls(schedule::testing::RandomProgram(seed)));
      cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
      cluster.RunUntil([&] { return cluster.entries().contains(client.run()); }, 1min);
      const RunEntry& entry = cluster.entries().at(client.run());
      cluster.RunUntil([&] { return entry.log.has_value(); }, 1min);
      strike(cluster, RunEntry(entry));
      if (!cluster.RunUntil([&] { return entry.acknowledged(); }, 1min)) cluster.Breach("the job has stalled");
    });
  });
}

NodeId Beside(const Member& member, std::uint64_t steps) {
  return NodeId((std::to_underlying(member.node) + steps) % 9);
}

TEST(WholeNodes, AJobFinishesWhileTwoOtherNodesAreCutOff) {
  CheckFinishesDespite([](SimulatedCluster& cluster, const RunEntry& entry) {
    cluster.RunFor(cluster.dice().Below(300ms));
    for (const int first : {1, 5}) cluster.Isolate(Beside(entry.lead, first + cluster.Below(4)), 1h);
  });
}

TEST(WholeNodes, AJobLeavesALeadThatReachesOnlyEtcdAndOneOtherNode) {
  CheckFinishesDespite([](SimulatedCluster& cluster, const RunEntry& entry) {
    cluster.RunFor(cluster.dice().Below(300ms));
    const std::set<NodeId> inside = {entry.lead.node, Beside(entry.lead, 1 + cluster.Below(4))};
    const NodeId etcd = cluster.etcd_host();
    cluster.Partition(
        [=](NodeId from, NodeId to) {
          return from != etcd && to != etcd && inside.contains(from) != inside.contains(to);
        },
        1h);
  });
}

TEST(WholeNodes, APausedLeadIsReplacedBeforeItsLeaseRunsOut) {
  ForEachSeed(10, [](std::uint64_t seed) {
    Check(seed, 5, [](SimulatedCluster& cluster) {
      ModelClient client(cluster, schedule::testing::FlatProgram(200, 200));
      cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
      cluster.RunUntil([&] { return cluster.entries().contains(client.run()); }, 1min);
      const RunEntry& entry = cluster.entries().at(client.run());
      cluster.RunFor(1s);
      cluster.Pause(entry.lead.node, 1h);
      if (!cluster.RunUntil([&] { return entry.epoch == Epoch{2}; }, 2s)) cluster.Breach("nobody has taken over");
      if (!cluster.RunUntil([&] { return entry.acknowledged(); }, 1min)) cluster.Breach("the job has stalled");
    });
  });
}

// The node that takes the submission stands still for longer than the holders wait for etcd to have the run.
TEST(WholeNodes, ASlowSubmissionIsAcceptedOnlyWithAllItsCopies) {
  ForEachSeed(30, [](std::uint64_t seed) {
    Check(seed, 5, [&](SimulatedCluster& cluster) {
      const std::vector<NodeId> nodes = cluster.config().AllNodes();
      cluster.RunFor(20s);
      const RunId run{cluster.dice().Roll() >> 16};
      cluster.Define(run, schedule::testing::FlatProgram(2, 2));
      MemoryBlobs files;
      const Bytes program = Encode(run);
      SubmitRun submission{run};
      submission.spec.job.program = WriteFile(files, program).value();
      // Each node stores the program, and says when it keeps the run.
      std::set<NodeId> keepers;
      for (const NodeId node : nodes) {
        cluster.threads().Start(node, [&, node] {
          Holdings& holdings = cluster.roles(node)->holdings();
          EXPECT_TRUE(holdings.Put({program}));
          for (const Time end = cluster.now() + 1s; cluster.now() < end; cluster.threads().Sleep(100us)) {
            if (holdings.Find(run)) return void(keepers.insert(node));
          }
        });
      }
      cluster.RunFor(200ms);
      cluster.threads().Start(cluster.client_host(), [&] {
        std::ignore = cluster.Ask(nodes[0], EncodeRequest(UserRequest(submission)), kAdministrator);
      });
      // It stops once all the holders have the run, or else as soon as one has.
      const bool is_late = seed % 30 < 20;
      const auto is_kept = [&] { return is_late ? keepers.size() == kCopies : !keepers.empty(); };
      if (!cluster.RunUntil(is_kept, 1s)) return cluster.Breach("it is not kept");
      if (is_late) cluster.RunFor(cluster.dice().Below(1ms * (1 << seed % 5)));
      cluster.Pause(nodes[0], 12min);
      if (!cluster.RunUntil([&] { return cluster.entries().contains(run); }, 13min)) return;
      for (const NodeId node : cluster.entries().at(run).Holders()) {
        cluster.threads().Start(node, [&, node] {
          if (!cluster.roles(node)->holdings().Find(run)) cluster.Breach(ToString(node) + " has let go of the run");
        });
      }
      cluster.RunFor(1s);
    });
  });
}

// It has left the roster, so nobody judges it.
TEST(WholeNodes, AJobDoesNotWaitForAnUnregisteredWorkerWhoseDiskHangs) {
  ForEachSeed(10, [](std::uint64_t seed) {
    Check(seed, 6, [&](SimulatedCluster& cluster) {
      using namespace schedule::testing;
      ModelClient client(cluster,
                         ByDepth({{{Op::kFork, 18}, {Op::kJoin}}, {{Op::kCompute, 40'000}, {Op::kReadSaved}}}));
      cluster.threads().Start(cluster.client_host(), [&] { client.Submit(); });
      cluster.RunUntil([&] { return cluster.entries().contains(client.run()); }, 1min);
      const RunEntry& entry = cluster.entries().at(client.run());
      const auto worker = NodeId((std::to_underlying(entry.lead.node) + 1) % 6);
      cluster.CutOneWay(worker, cluster.etcd_host(), kForever);
      cluster.RunFor(7s);
      cluster.Afflict(worker, {.until = kForever, .delay = kForever, .everywhere = true});
      if (!cluster.RunUntil([&] { return entry.acknowledged(); }, 5min)) cluster.Breach("the job has stalled");
    });
  });
}

TEST(WholeNodes, TwoOldCopiesOfALogDoNotVouchForEachOther) {
  CheckFinishesDespite([](SimulatedCluster& cluster, const RunEntry& entry) {
    const std::vector<NodeId> replicas = NodesOf(entry.log->replicas);
    for (const NodeId node : replicas) cluster.disk(node).TakeCopy();
    cluster.RunFor(300ms);
    cluster.Crash(replicas[2], 30s);
    for (const NodeId node : {replicas[0], replicas[1], entry.lead.node}) cluster.Crash(node, 1s);
    for (const NodeId node : {replicas[0], replicas[1]}) cluster.disk(node).RollBack();
  });
}

// Saves a hundred runs on nine nodes, calls `strike`, and reads them all.
void CheckRunsOutlast(const std::function<void(SimulatedCluster&)>& strike) {
  ForEachSeed(3, [&](std::uint64_t seed) {
    Check(seed, 9, [&](SimulatedCluster& cluster) {
      std::deque<ModelClient> clients;
      std::size_t done = 0;
      const auto for_each_client = [&](const auto& use) {
        done = 0;
        for (ModelClient& client : clients)
          cluster.threads().Start(cluster.client_host(), [&] { use(client), ++done; });
        cluster.RunUntil([&] { return done == clients.size(); }, 10min);
      };
      while (clients.size() < 100) clients.emplace_back(cluster, schedule::testing::RandomProgram(seed, 2));
      for_each_client([](ModelClient& client) { client.Submit(), client.Wait(); });
      strike(cluster);
      for_each_client([&](ModelClient& client) {
        while (!client.Verify()) cluster.threads().Sleep(1s);
      });
      if (done < clients.size()) cluster.Breach("a run was lost");
    });
  });
}

// Three disks go for good, one every 15 s, while other nodes keep restarting. So every run needs repair all the time.
TEST(WholeNodes, RepairKeepsUpWithNodesThatNeverReturn) {
  CheckRunsOutlast([](SimulatedCluster& cluster) {
    for (const NodeId lost : NodesOf(std::vector(cluster.entries().begin()->second.results()->holders))) {
      cluster.Crash(lost, 24h);
      for (int restarts = 0; restarts < 5; ++restarts) {
        cluster.Crash(NodeId(cluster.Below(9)), 500ms);
        cluster.RunFor(3s);
      }
    }
  });
}

// Two at a time, every 15 s, until each disk has been emptied.
TEST(WholeNodes, RepairKeepsUpWithNodesThatReturnEmpty) {
  CheckRunsOutlast([](SimulatedCluster& cluster) {
    for (std::uint32_t first = 0; first < 9; first += 2) {
      for (const NodeId node : {NodeId{first}, NodeId{(first + 1) % 9}}) {
        cluster.Crash(node, 500ms);
        cluster.disk(node).Empty();
      }
      cluster.RunFor(15s);
    }
  });
}

// Returns its entry, which follows etcd's.
const RunEntry& SaveOneRun(SimulatedCluster& cluster, std::uint64_t seed) {
  ModelClient client(cluster, schedule::testing::RandomProgram(seed, 2));
  bool done = false;
  cluster.threads().Start(cluster.client_host(), [&] { client.Submit(), client.Wait(), done = true; });
  cluster.RunUntil([&] { return done; }, 10min);
  return cluster.entries().at(client.run());
}

// It is paused as it hears that a holder has come back, and would keep its lease for 3.75 s at the least.
void CheckRepairWithoutSteward(SimulatedCluster& cluster, std::uint64_t seed) {
  const RunEntry& entry = SaveOneRun(cluster, seed);
  const NodeId steward =
      *First(PlacementKey{std::to_underlying(entry.id) % RunTable::kShards}, cluster.config().AllNodes());
  const Member holder =
      *std::ranges::find_if(entry.results()->holders, [&](const Member& member) { return member.node != steward; });
  cluster.Crash(holder.node, 1s);
  cluster.disk(holder.node).Empty();
  cluster.RunFor(1s);
  cluster.Pause(steward, 1min);
  const auto is_repaired = [&] { return std::ranges::count(entry.results()->holders, holder) == 0; };
  if (!cluster.RunUntil(is_repaired, 3700ms)) cluster.Breach("repair waited for the steward");
}

TEST(WholeNodes, RepairDoesNotWaitForTheLeaseOfASilentSteward) {
  ForEachSeed(10, [](std::uint64_t seed) {
    Check(seed, 9, [&](SimulatedCluster& cluster) { CheckRepairWithoutSteward(cluster, seed); });
  });
}

// H945. The run is saved at any moment between two rounds of the indexes.
TEST(WholeNodes, RepairDoesNotWaitForAnIndexsNextRound) {
  ForEachSeed(20, [](std::uint64_t seed) {
    Check(seed, 9, [&](SimulatedCluster& cluster) {
      cluster.RunFor(5s + (seed % 20 * 250ms));
      CheckRepairWithoutSteward(cluster, seed);
    });
  });
}

// The program's last copy is out of reach. The results must be repaired without it.
TEST(WholeNodes, APartThatIsOutOfReachHoldsUpNoOther) {
  ForEachSeed(10, [](std::uint64_t seed) {
    Check(seed, 9, [&](SimulatedCluster& cluster) {
      const RunEntry entry = SaveOneRun(cluster, seed);
      const auto empty = [&](NodeId node) {
        cluster.Crash(node, 500ms);
        cluster.disk(node).Empty();
      };
      // Those that also have the results go first.
      const std::vector<NodeId> with_results = NodesOf(entry.results()->holders);
      std::vector<NodeId> with_program =
          NodesOf(std::ranges::find(entry.parts, entry.spec.job.program, &Part::file)->holders);
      std::ranges::partition(with_program, [&](NodeId node) { return std::ranges::count(with_results, node) > 0; });
      const NodeId away = with_program[2];
      cluster.Crash(away, 100s);
      for (const NodeId node : std::span(with_program).first(2)) empty(node);
      cluster.RunFor(30s);
      const Part& results = *cluster.entries().at(entry.id).results();
      for (const NodeId node : NodesOf(results.holders)) {
        if (node == away) continue;
        const Result<Holdings::Held> held = cluster.roles(node)->holdings().Find(entry.id);
        if (!held || std::ranges::count(held->pins, results.file) == 0) cluster.Breach("a copy is missing");
      }
    });
  });
}

// As the administrator, until some node answers.
template <class Request>
Request::Reply Administer(SimulatedCluster& cluster, const Request& request) {
  for (;; cluster.threads().Sleep(200ms)) {
    const Result<Bytes> bytes =
        cluster.Ask(NodeId(cluster.Below(cluster.node_count())), EncodeRequest(UserRequest(request)), kAdministrator);
    if (auto reply = DecodeReply<typename Request::Reply>(bytes.value_or(Bytes()))) return *reply;
  }
}

TEST(WholeNodes, DrainedNodesCanAllBeLostAtOnce) {
  ForEachSeed(30, [](std::uint64_t seed) {
    Check(seed, 7, [&](SimulatedCluster& cluster) {
      ModelClient client(cluster, WithLoggedCalls(schedule::testing::RandomProgram(seed)));
      bool kept = false;
      cluster.threads().Start(cluster.client_host(), [&] {
        client.Submit();
        cluster.threads().Sleep(cluster.dice().Below(3000ms));
        CountDuties drained{cluster.entries().at(client.run()).Holders()};
        drained.nodes.resize(3);
        ClusterConfig config = cluster.config();
        for (const NodeId node : drained.nodes) config.inactive[node] = NodeState::kDraining;
        ++config.generation;
        Administer(cluster, WriteConfig{config});
        cluster.InjectFault(7);
        client.Wait();
        while (Administer(cluster, drained).runs_held > 0) cluster.threads().Sleep(1s);
        cluster.At(0s, [&cluster, drained] {
          for (const NodeId node : drained.nodes) cluster.Crash(node, 24h);
        });
        do cluster.threads().Sleep(1s);
        while (!(kept = client.Verify().has_value()));
      });
      if (!cluster.RunUntil([&] { return kept; }, 5min)) cluster.Breach("the run was not moved");
    });
  });
}

// Otherwise it would go on as a steward, and undo the repairs of those who know better.
TEST(WholeNodes, ANodeThatCannotSaveTheConfigurationStillFollowsTheCluster) {
  ForEachSeed(4, [](std::uint64_t seed) {
    Check(seed, 6, [&](SimulatedCluster& cluster) {
      constexpr NodeId kHung{0};
      SaveOneRun(cluster, seed);
      cluster.Afflict(kHung, {.until = kForever, .delay = kForever, .everywhere = seed % 2 == 0});
      cluster.threads().Start(cluster.client_host(), [&] {
        ClusterConfig config = cluster.config();
        ++config.generation;
        std::ignore = cluster.Ask(NodeId{1}, EncodeRequest(UserRequest(WriteConfig{config})), kAdministrator);
      });
      const auto has_heard = [&] {
        return cluster.roles(kHung)->health().StandingOf(kHung) == health::Standing::kFailed;
      };
      if (!cluster.RunUntil(has_heard, 1min)) cluster.Breach("it never heard that it has failed");
      if (cluster.process(NodeId{1})->cluster().generation == 0) cluster.Breach("the configuration never changed");
    });
  });
}

TEST(WholeNodes, NoRunExpiresByTwoWrongClocks) {
  ForEachSeed(10, [](std::uint64_t seed) {
    Check(seed, 5, [&](SimulatedCluster& cluster) {
      ModelClient client(cluster, schedule::testing::RandomProgram(seed));
      cluster.threads().Start(cluster.client_host(), [&] {
        ClusterConfig config = cluster.config();
        config.retention = {200s, 200s};
        ++config.generation;
        Administer(cluster, WriteConfig{config});
        client.Submit();
        client.Wait();
        const std::size_t first = cluster.Below(4);
        for (const std::size_t id : {first, first + 1}) cluster.threads().skew(NodeId(id)) = 24h;
      });
      const auto expired = [&] {
        return cluster.entries().contains(client.run()) && cluster.entries().at(client.run()).removed();
      };
      if (cluster.RunUntil(expired, 200s)) cluster.Breach("it expired early");
      if (!cluster.RunUntil(expired, 200s)) cluster.Breach("it never expired");
    });
  });
}

TEST(WholeNodes, NoRunIsPurgedByTwoWrongClocks) {
  ForEachSeed(10, [](std::uint64_t seed) {
    Check(seed, 5, [&](SimulatedCluster& cluster) {
      ModelClient client(cluster, schedule::testing::RandomProgram(seed));
      cluster.threads().Start(cluster.client_host(), [&] {
        ClusterConfig config = cluster.config();
        config.retention.bin = 200s;
        ++config.generation;
        Administer(cluster, WriteConfig{config});
        client.Submit();
        client.Wait();
        client.Stop(/*remove=*/true);
        const std::size_t first = cluster.Below(4);
        for (const std::size_t id : {first, first + 1}) cluster.threads().skew(NodeId(id)) = 24h;
      });
      const auto purged = [&] {
        return cluster.entries().contains(client.run()) &&
               cluster.entries().at(client.run()).stage == RunStage::kRemoved;
      };
      if (cluster.RunUntil(purged, 200s)) cluster.Breach("it was purged early");
      if (!cluster.RunUntil(purged, 200s)) cluster.Breach("it was never purged");
    });
  });
}

// As a repair leaves it, if the node that it was to replace turns out to be staying.
TEST(WholeNodes, ACopyThatWasProposedAndNeverNeededIsFreed) {
  ForEachSeed(5, [](std::uint64_t seed) {
    Check(seed, 9, [&](SimulatedCluster& cluster) {
      RunEntry proposed = SaveOneRun(cluster, seed);
      std::vector<NodeId> others = cluster.config().AllNodes();
      std::erase_if(others, [&](NodeId node) { return std::ranges::count(proposed.Keepers(), node) > 0; });
      if (others.empty()) return;
      ++proposed.version;
      Holdings& holdings = cluster.roles(others[0])->holdings();
      bool freed = false;
      cluster.threads().Start(others[0], [&] {
        if (!holdings.Keep(proposed) || !holdings.Find(proposed.id)) cluster.Breach("it was never kept");
        while (holdings.Find(proposed.id)) cluster.threads().Sleep(1s);
        freed = true;
      });
      if (!cluster.RunUntil([&] { return freed; }, 1min)) cluster.Breach("it is kept for ever");
    });
  });
}

TEST(WholeNodes, AListHasARunWhoseEntryIsDamaged) {
  ForEachSeed(10, [](std::uint64_t seed) {
    Check(seed, 5, [&](SimulatedCluster& cluster) {
      const RunId run = SaveOneRun(cluster, seed).id;
      for (const etcd::Entry& entry : cluster.etcd().Contents()) {
        if (entry.key.contains("/runs/")) cluster.etcd().FlipBit(cluster.etcd_host(), entry, cluster.Below(800));
      }
      bool done = false;
      cluster.threads().Start(cluster.client_host(), [&] {
        for (int lists = 0; lists < 8; ++lists) {
          if (std::ranges::count(Administer(cluster, ListRuns()), run, &RunSummary::id) != 1)
            cluster.Breach("it has not");
        }
        done = true;
      });
      if (!cluster.RunUntil([&] { return done; }, 1min)) cluster.Breach("there is no list");
    });
  });
}

TEST(WholeNodes, ASeedRepeatsExactly) {
  ForEachSeed(20, [](std::uint64_t seed) {
    EXPECT_EQ(RunTrial(seed, NodesFor(seed), RunOrdeal).trace, RunTrial(seed, NodesFor(seed), RunOrdeal).trace);
    const auto unclean = [&] { return RunTrial(seed, NodesForUnclean(seed), RunUncleanOrdeal).trace; };
    EXPECT_EQ(unclean(), unclean());
  });
}

}  // namespace
}  // namespace tine::simulation
