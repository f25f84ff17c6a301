// Random programs on random clusters of Schedulers, under random faults.

#include <gtest/gtest.h>

#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

void CheckOutcome(Simulation& cluster, const std::vector<const Job*>& jobs) {
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, 300s)) << "no progress after the faults stopped";
  for (const Job* job : jobs) {
    EXPECT_EQ(job->stalls, 0) << "only the last guard got it going";
    const Answer* answer = std::get_if<Answer>(&*job->ending);
    ASSERT_NE(answer, nullptr) << std::get<Error>(*job->ending).message;
    EXPECT_EQ(*answer->bytes, *RunSerially(job->program).bytes);
  }
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.AllForgotten(); }, 300s)) << "a run was never freed";
}

// On 1 to 9 nodes, unless it is told how many. Returns the trace.
std::uint64_t CheckSeed(
    std::uint64_t seed, std::uint32_t widest_fork = 20, std::uint32_t node_count = 0,
    ModelProgram (*dress)(ModelProgram) = [](ModelProgram program) { return program; }) {
  std::mt19937_64 random(seed);
  const auto nodes = node_count > 0 ? node_count : static_cast<std::uint32_t>(1 + random() % 9);
  Simulation cluster(seed, nodes, static_cast<std::uint32_t>(1 + random() % 3));
  const auto chance = [&](double most) { return most * static_cast<double>(random() % 4) / 3; };
  cluster.SetWeather({chance(0.1), chance(0.1), chance(0.05), chance(0.003)});

  std::vector<const Job*> jobs;
  for (const char* user : {"ann", "bob"}) {
    jobs.push_back(&cluster.Submit(dress(RandomProgram(random(), widest_fork)), NodeId(cluster.Below(nodes)), user));
  }
  for (std::uint64_t faults = cluster.Below(16); faults > 0; --faults) {
    cluster.RunFor(1ms * static_cast<int>(cluster.Below(2000)));
    cluster.InjectFault(nodes);
  }
  cluster.SetWeather({});

  CheckOutcome(cluster, jobs);
  return cluster.trace();
}

TEST(RandomFaults, EveryJobFinishesWithTheSerialAnswerAndIsFreed) {
  simulation::ForEachSeed(400, [](std::uint64_t seed) { CheckSeed(seed); });
}

TEST(RandomFaults, TheSameHoldsWhenChildrenWaitForTheNodesThatHaveTheirData) {
  simulation::ForEachSeed(150, [](std::uint64_t seed) { CheckSeed(seed, 60, 0, WithBulkData); });
}

// One node, which may be the lead, cannot reach half of the others. All can still reach each other through a third.
TEST(RandomFaults, AJobFinishesDuringAPartialCut) {
  simulation::ForEachSeed(200, [](std::uint64_t seed) {
    Simulation cluster(seed, 9, 1);
    const auto is_cut = [](NodeId one, NodeId other) { return one == NodeId{8} && other >= NodeId{4} && other != one; };
    const Job& job = cluster.Submit(RandomProgram(seed), NodeId(cluster.Below(9)));
    cluster.RunFor(1ms * static_cast<int>(cluster.Below(300)));
    cluster.Partition([&](NodeId from, NodeId to) { return is_cut(from, to) || is_cut(to, from); }, 200s);
    ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, 199s)) << "it waits for the cut to heal";
    CheckOutcome(cluster, {&job});
  });
}

// Up to two nodes are deaf, deaf to some, or gone, for good. The first two kinds are judged within seconds.
TEST(RandomFaults, AJobFinishesBesideNodesThatHalfWork) {
  simulation::ForEachSeed(300, [](std::uint64_t seed) {
    const auto nodes = static_cast<std::uint32_t>(3 + seed % 7);
    Simulation cluster(seed, nodes, 1 + seed % 2);
    const Job& job = cluster.Submit(RandomProgram(seed), NodeId(cluster.Below(nodes)));
    for (int faults = 0; faults < 2; ++faults) {
      cluster.RunFor(cluster.dice().Below(500ms));
      const auto node = NodeId(cluster.Below(nodes));
      if (cluster.dice().OneIn(4)) {
        cluster.Destroy(node);
        continue;
      }
      const auto is_cut = [node, first = NodeId(cluster.Below(nodes))](NodeId from, NodeId to) {
        return to == node && from >= first && from != node;
      };
      cluster.dice().OneIn(2) ? cluster.ClosePort(node, simulation::kForever)
                              : cluster.Partition(is_cut, simulation::kForever);
      cluster.At(1s + cluster.dice().Below(9000ms), [&cluster, node] { cluster.JudgeFailed(node); });
    }
    CheckOutcome(cluster, {&job});
  });
}

// As when it left the roster while the lead's node was starting again.
TEST(RandomFaults, AJobFinishesThoughOnlyTheLeadTrustsAWorker) {
  simulation::ForEachSeed(200, [](std::uint64_t seed) {
    constexpr NodeId kLead{0};
    constexpr NodeId kDistrusted{1};
    Simulation cluster(seed, 4, 1 + seed % 2);
    const Job& job = cluster.Submit(RandomProgram(seed), kLead);
    cluster.RunFor(10ms + cluster.dice().Below(100ms));
    const std::vector<NodeId> others = {kLead, NodeId{2}, NodeId{3}};
    for (const NodeId node : std::span(others).subspan(1)) {
      cluster.node(node).Tell([&](Scheduler& scheduler) { scheduler.SetPeers(others, {kDistrusted}); });
    }
    CheckOutcome(cluster, {&job});
  });
}

// Nested rounds that read much of what came before, with several forks open at once.
ModelProgram TangledProgram(std::uint64_t seed) {
  return [=](const TaskId& task) {
    std::mt19937_64 random(std::to_underlying(FingerprintOf(Encode(seed, task))));
    const auto below = [&](std::uint32_t bound) { return static_cast<std::uint32_t>(random() % bound); };
    Script script{{Op::kReadLatest}, {Op::kRead}, {Op::kWrite}};
    int open = 0;
    for (std::uint32_t forks = task.is_root() ? 12 : task.depth() < 4 ? below(5) / 2 : 0; forks > 0; --forks) {
      script.insert(script.end(), {{Op::kFork, 1 + below(3)}, {Op::kCompute, below(60)}});
      for (++open; open > 0 && (forks == 1 || below(3) != 0); --open) {
        script.insert(script.end(), {{Op::kJoin}, {below(2) == 0 ? Op::kRead : Op::kReadLatest}, {Op::kWrite}});
      }
    }
    if (!task.is_root() && below(20) == 0) script.push_back({Op::kNeedHeap});
    script.insert(script.end(), {{Op::kCompute, below(100)}, {Op::kRead}, {Op::kWrite}});
    return script;
  };
}

TEST(RandomFaults, AJobFinishesOnNodesWithRoomForFewRemakes) {
  simulation::ForEachSeed(48, [](std::uint64_t seed) {
    const auto nodes = static_cast<std::uint32_t>(3 + seed % 4);
    Simulation cluster(seed, nodes, 1 + seed / 4 % 2);
    cluster.LimitWaitingRemakes(1 + seed / 8 % 3);
    const Job& job = cluster.Submit(TangledProgram(seed), NodeId(cluster.Below(nodes)));
    for (std::uint64_t faults = 2 + cluster.Below(6); faults > 0; --faults) {
      cluster.RunFor(cluster.dice().Below(4000ms));
      cluster.InjectFault(nodes);
    }
    CheckOutcome(cluster, {&job});
  });
}

void CheckWithCrawlers(std::uint64_t seed) {
  constexpr std::uint32_t kNodes = 6;
  Simulation cluster(seed, kNodes, 1 + seed % 2);
  const auto crawlers = static_cast<std::uint32_t>(1 + seed / 2 % 3);
  for (std::uint32_t i = 0; i < crawlers; ++i) cluster.Slow(NodeId{i}, 200);
  const Job& job = cluster.Submit(
      [program = seed % 4 < 2 ? RandomProgram(seed) : TangledProgram(seed)](const TaskId& task) {
        Script script = program(task);
        if (task.is_root()) std::erase_if(script, [](const Op& op) { return op.kind == Op::kCompute; });
        return script;
      },
      NodeId{0});
  for (int second = 0; second < 100 && !cluster.AllEnded(); ++second) {
    cluster.RunFor(1s);
    for (std::uint32_t i = 0; i < crawlers; ++i) cluster.node(NodeId{i}).SayThatItCrawls();
    if (cluster.dice().OneIn(10)) cluster.Crash(NodeId(crawlers + cluster.Below(kNodes - crawlers)), 500ms);
  }
  for (std::uint32_t i = 0; i < crawlers; ++i) cluster.Slow(NodeId{i}, 1);
  CheckOutcome(cluster, {&job});
}

TEST(RandomFaults, AJobFinishesThoughItsLeadAndOthersCrawl) {
  simulation::ForEachSeed(48, CheckWithCrawlers);
  // These hung while the crawling attempt, and not its backup, was the critical one.
  for (const std::uint64_t seed : {1208, 2145}) CheckWithCrawlers(seed);
}

TEST(RandomFaults, TheSameHoldsOnAThousandNodes) {
  simulation::ForEachSeed(1, [](std::uint64_t seed) { CheckSeed(seed, 500, 1000); });
}

TEST(RandomFaults, ASeedRepeatsExactly) {
  simulation::ForEachSeed(10, [](std::uint64_t seed) { EXPECT_EQ(CheckSeed(seed), CheckSeed(seed)); });
}

}  // namespace
}  // namespace tine::schedule::testing
