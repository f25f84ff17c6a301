// What long tasks lose when nodes do. All times are simulated.

#include <gtest/gtest.h>

#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kLead{0};
constexpr Duration kForever = 10'000s;

void ExpectRightAnswer(Simulation& cluster, const Job& job) {
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, kForever));
  const Ending ending = job.ending.value_or(Error());
  ASSERT_TRUE(std::holds_alternative<Answer>(ending)) << std::get<Error>(ending).message;
  EXPECT_EQ(*std::get<Answer>(ending).bytes, *RunSerially(job.program).bytes);
  EXPECT_EQ(job.stalls, 0);
}

int StartsOfChildren(const Job& job) {
  int count = 0;
  for (const auto& [task, starts] : job.starts) count += task.is_root() ? 0 : starts;
  return count;
}

ModelProgram BootAndTests(std::uint32_t boot_ms, std::uint32_t tests, std::uint32_t test_ms) {
  return ByDepth({{{Op::kCompute, boot_ms}, {Op::kFork, tests}, {Op::kJoin}}, {{Op::kCompute, test_ms}}});
}

TEST(Failover, OnlyTheChildrenOfADeadNodeRunAgainHoweverManyLeadsDie) {
  constexpr int kNodes = 8;
  constexpr int kLosses = 6;
  Simulation cluster(1, kNodes, 1);
  const Job& job = cluster.Submit(BootAndTests(100, kNodes, 300'000), kLead);
  std::size_t lost_children = 0;
  for (int lost = 0; lost < kLosses; ++lost) {
    cluster.RunFor(30s);
    lost_children += cluster.node(job.ticket.lead).attempt_count() - 1;
    cluster.Crash(job.ticket.lead, kForever);
  }
  ExpectRightAnswer(cluster, job);
  EXPECT_EQ(StartsOfChildren(job), kNodes + lost_children);
}

TEST(Failover, ALeadThatIsReplacedAliveKeepsItsOwnChildRunning) {
  Simulation cluster(1, 4, 1);
  const Job& job = cluster.Submit(BootAndTests(100, 4, 100'000), kLead);
  cluster.RunFor(30s);
  cluster.Pause(kLead, 3s);
  ExpectRightAnswer(cluster, job);
  EXPECT_NE(job.ticket.lead, kLead);
  EXPECT_LT(job.ended_at, 105s);
}

TEST(Failover, OfTwoAttemptsTheOneThatIsBehindStopsAsSoonAsTheSilentNodeIsBack) {
  for (const bool is_paused : {true, false}) {
    for (const NodeId victim : {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}}) {
      for (const Duration moment : {3s, 20s}) {
        Simulation cluster(1, 4, 1);
        cluster.SetCheckpointInterval(50s);
        const Job& job = cluster.Submit(BootAndTests(100, 3, 100'000), {.lead = kLead, .level = kLevelOfLists});
        cluster.RunFor(moment);
        is_paused ? cluster.Pause(victim, 8s) : cluster.Isolate(victim == kLead ? NodeId{1} : victim, 8s);
        ExpectRightAnswer(cluster, job);
        EXPECT_LT(job.computed, 311s) << is_paused << ToString(victim) << " at " << moment / 1s;
        EXPECT_LT(job.ended_at, 110s);
      }
    }
  }
}

std::set<NodeId> NodesWithCheckpoints(Simulation& cluster) {
  std::set<NodeId> nodes;
  for (std::uint32_t i = 0; i < cluster.node_count(); ++i) {
    if (!cluster.checkpoints(NodeId{i}).empty()) nodes.insert(NodeId{i});
  }
  return nodes;
}

class Checkpoints : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kNodes = 6;
  static constexpr Duration kInterval = 3s;

  Checkpoints() { cluster_.SetCheckpointInterval(kInterval); }

  void Destroy(NodeId node) {
    cluster_.Crash(node, kForever);
    cluster_.checkpoints(node).clear();
  }
  NodeId FirstWorker() {
    NodeId node{1};
    while (cluster_.node(node).attempt_count() == 0) node = NodeId{std::to_underlying(node) + 1};
    return node;
  }

  Simulation cluster_{1, kNodes, 1};
};

TEST(Failover, LosingAnyNodeAtAnyMomentDelaysALongJobByOnlySeconds) {
  for (std::uint32_t node = 0; node < 5; ++node) {
    for (Duration moment = 1s; moment < 120s; moment += 13'100ms) {
      Simulation cluster(node, 5, 1);
      cluster.SetCheckpointInterval(3s);
      const Job& job = cluster.SubmitWithCheckpoints(BootAndTests(30'000, 4, 90'000), kLead);
      cluster.RunFor(moment);
      cluster.Crash(NodeId{node}, kForever);
      ExpectRightAnswer(cluster, job);
      EXPECT_LT(job.ended_at, 120s + 8s) << node << " at " << moment / 1ms;
      EXPECT_LT(job.computed, 120s + 3 * 90s + 7s);
    }
  }
}

TEST_F(Checkpoints, AreCopiedAfreshWhenTheirHolderIsLost) {
  cluster_.SetCheckpointInterval(50s);
  const Job& job = cluster_.SubmitWithCheckpoints(BootAndTests(100'000, 1, 1), kLead);
  cluster_.RunFor(51s);
  ASSERT_EQ(NodesWithCheckpoints(cluster_).size(), 2);
  Destroy(*NodesWithCheckpoints(cluster_).rbegin());
  cluster_.RunFor(4s);
  Destroy(kLead);
  ExpectRightAnswer(cluster_, job);
  EXPECT_LT(job.ended_at, 110s);
}

TEST_F(Checkpoints, SpareOneLeadAfterAnotherTheBoot) {
  const Job& job = cluster_.SubmitWithCheckpoints(BootAndTests(60'000, 1, 100'000), kLead);
  cluster_.RunFor(60s);
  for (int lost = 0; lost < 4; ++lost) {
    cluster_.RunFor(10s);
    Destroy(job.ticket.lead);
  }
  ExpectRightAnswer(cluster_, job);
  EXPECT_LT(job.computed, 160s + 4 * kInterval);
}

TEST_F(Checkpoints, AreCopiedToAnotherRack) {
  for (std::uint32_t other = 1; other < kNodes; ++other) {
    std::vector<std::uint32_t> racks(kNodes);
    racks[other] = 1;
    cluster_.node(kLead).Tell([&](Scheduler& scheduler) { scheduler.SetRacks(racks); });
    const Job& job = cluster_.SubmitWithCheckpoints(BootAndTests(10'000, 1, 1), kLead);
    cluster_.RunFor(5s);
    EXPECT_EQ(NodesWithCheckpoints(cluster_), (std::set{kLead, NodeId{other}}));
    ExpectRightAnswer(cluster_, job);
  }
}

TEST_F(Checkpoints, AreDroppedSoonAfterTheirTasksEnd) {
  const Job& job = cluster_.SubmitWithCheckpoints(
      ByDepth({{{Op::kFork, 12}, {Op::kJoin}, {Op::kCompute, 100'000}}, {{Op::kCompute, 10'000}}}), kLead);
  cluster_.RunFor(15s);
  EXPECT_EQ(NodesWithCheckpoints(cluster_).size(), kNodes);
  cluster_.RunFor(40s);
  EXPECT_TRUE(NodesWithCheckpoints(cluster_).empty());
  ExpectRightAnswer(cluster_, job);
}

TEST_F(Checkpoints, LetOnlyTheAttemptThatIsAheadGoOn) {
  for (const Duration pause : {1500ms, 10'000ms}) {
    const Job& job = cluster_.SubmitWithCheckpoints(BootAndTests(1, 2, 300'000), kLead);
    cluster_.RunFor(20s);
    cluster_.Pause(FirstWorker(), pause);
    ExpectRightAnswer(cluster_, job);
    EXPECT_EQ(StartsOfChildren(job), 3);
    EXPECT_LT(job.computed, 600s + 4 * kInterval);
  }
}

TEST_F(Checkpoints, MoveADrainingNodesTaskWithNoWorkLost) {
  cluster_.SetCheckpointInterval(kForever);
  const Job& job = cluster_.SubmitWithCheckpoints(BootAndTests(1, 2, 100'000), kLead);
  cluster_.RunFor(50s);
  SimulatedNode& worker = cluster_.node(FirstWorker());
  worker.Tell([](Scheduler& scheduler) { scheduler.SetDraining(true); });
  cluster_.RunFor(1s);
  EXPECT_EQ(worker.attempt_count(), 0);
  ExpectRightAnswer(cluster_, job);
  EXPECT_LT(job.ended_at, 101s);
}

TEST_F(Checkpoints, OutlastARestartOfEveryNode) {
  const Job& job = cluster_.SubmitWithCheckpoints(BootAndTests(30'000, kNodes, 100'000), kLead);
  cluster_.RunFor(100s);
  for (std::uint32_t i = 0; i < kNodes; ++i) cluster_.Crash(NodeId{i}, 1s);
  ExpectRightAnswer(cluster_, job);
  EXPECT_LT(job.ended_at, 140s);
  cluster_.RunFor(1s);
  EXPECT_TRUE(NodesWithCheckpoints(cluster_).empty());
}

TEST_F(Checkpoints, AreUsedThoughTheirNodesComeBackAfterTheOthers) {
  for (const Duration stopped_at : {80s, 200s}) {  // During the boot, and after it.
    Simulation cluster(1, 12, 1);
    cluster.SetCheckpointInterval(3s);
    const Job& job = cluster.SubmitWithCheckpoints(BootAndTests(100'000, 4, 200'000), kLead);
    cluster.RunFor(stopped_at);
    const std::set<NodeId> late = NodesWithCheckpoints(cluster);
    for (std::uint32_t i = 0; i < 12; ++i) cluster.Crash(NodeId{i}, late.contains(NodeId{i}) ? 15s : 1s);
    ExpectRightAnswer(cluster, job);
    EXPECT_LT(job.ended_at, 300s + 30s);
  }
}

TEST_F(Checkpoints, KeepATaskThatGetsFurtherFromUsingUpItsAttempts) {
  cluster_.SetWeather({.sandbox_failure = 0.2});
  const Job& job = cluster_.SubmitWithCheckpoints(ByDepth({Script(200, {Op::kCompute, 4000})}), kLead);
  ExpectRightAnswer(cluster_, job);
  EXPECT_GT(job.starts.at(TaskId::Root()), 20);
}

TEST(RandomFaults, ChangeNoAnswerOfAJobWithCheckpoints) {
  int resumed = 0;
  simulation::ForEachSeed(150, [&](std::uint64_t seed) {
    const auto nodes = static_cast<std::uint32_t>(2 + seed % 7);
    Simulation cluster(seed, nodes, 1 + seed % 3);
    const double bad = 0.03 * static_cast<double>(seed % 4);
    cluster.SetWeather({bad, bad, bad / 2, bad / 30});
    const Job& job = cluster.SubmitWithCheckpoints(RandomProgram(seed), NodeId(cluster.Below(nodes)));
    for (std::uint64_t faults = 2 + cluster.Below(14); faults > 0; --faults) {
      cluster.RunFor(cluster.dice().Below(1000ms));
      cluster.InjectFault(nodes);
    }
    cluster.SetWeather({});
    ExpectRightAnswer(cluster, job);
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.AllForgotten(); }, 300s)) << "a run was never freed";
    resumed += job.resumed;
  });
  RecordProperty("resumed", resumed);
}

}  // namespace
}  // namespace tine::schedule::testing
