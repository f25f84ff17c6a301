// Shuffles on a simulated cluster: a node may run makers itself, in place of waiting for their blobs.

#include <gtest/gtest.h>

#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kLead{0};
constexpr std::uint32_t kMakers = 200;
constexpr std::uint32_t kBlobsEach = 10;

// `extra` gives what else a maker does first.
ModelProgram Shuffle(std::uint32_t making_ms, const std::function<Script(std::uint32_t)>& extra = {}) {
  return [=](const TaskId& task) -> Script {
    if (task.is_root()) return {{Op::kFork, kMakers}, {Op::kJoin}, {Op::kFork, 24}, {Op::kJoin}};
    if (task.depth() > 1) return {{Op::kWrite}};
    if (task.number() >= kMakers) return {{Op::kGather}, {Op::kCompute, 200}};
    Script script = extra ? extra(task.number()) : Script();
    script.push_back({Op::kCompute, making_ms});
    script.insert(script.end(), kBlobsEach, {Op::kWrite});
    return script;
  };
}

void ExpectSerialAnswer(Simulation& cluster, const Job& job) {
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, 600s));
  const Answer* answer = job.ending ? std::get_if<Answer>(&*job.ending) : nullptr;
  ASSERT_NE(answer, nullptr);
  EXPECT_EQ(*answer->bytes, *RunSerially(job.program).bytes);
  EXPECT_EQ(job.stalls, 0);
}

struct Outcome {
  int remade = 0;
  int blobs_sent = 0;
};

Outcome RunOnSlowLinks(const ModelProgram& program, std::uint64_t task_bytes = UINT64_MAX) {
  constexpr std::uint32_t kNodes = 4;
  Simulation cluster(1, kNodes, 4);
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    cluster.SetTaskBytes(NodeId{node}, task_bytes);
    cluster.SetTimePerBlobSent(NodeId{node}, 2ms);
  }
  const Job& job = cluster.Submit(program, kLead);
  ExpectSerialAnswer(cluster, job);
  Outcome outcome;
  for (std::uint32_t maker = 0; maker < kMakers; ++maker) {
    outcome.remade += job.starts.at(TaskId::Root().Child(maker)) - 1;
  }
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    for (const auto& [hash, copies] : cluster.traffic(NodeId{node}).copies_sent) outcome.blobs_sent += copies;
  }
  return outcome;
}

TEST(StandIns, CheapMakersAreRunRatherThanFetchedAndDearOnesAreNot) {
  const Outcome cheap = RunOnSlowLinks(Shuffle(8));
  const Outcome dear = RunOnSlowLinks(Shuffle(200));
  EXPECT_EQ(dear.remade, 0);
  EXPECT_GT(cheap.remade, kMakers);
  EXPECT_LT(cheap.blobs_sent, dear.blobs_sent * 2 / 3);
}

TEST(StandIns, WhatWouldNotFitInMemoryIsFetched) { EXPECT_EQ(RunOnSlowLinks(Shuffle(8), 100'000).remade, 0); }

TEST(StandIns, MakersThatReadMuchAreFetched) {
  const auto reads = [](std::uint32_t maker) -> Script { return {{Op::kUseParents, 1000, maker}}; };
  const ModelProgram shuffle = Shuffle(8, reads);
  const ModelProgram program = [=](const TaskId& task) {
    Script script = shuffle(task);
    if (task.is_root()) script.insert(script.begin(), {Op::kMake, 1});
    return script;
  };
  EXPECT_LT(RunOnSlowLinks(program).remade, kMakers / 10);
}

// A few makers are unlike those that a node has seen.
TEST(StandIns, EveryShuffleHasTheSerialAnswerUnderFaults) {
  simulation::ForEachSeed(6, [](std::uint64_t seed) {
    const auto nodes = static_cast<std::uint32_t>(3 + (seed % 4));
    Simulation cluster(seed, nodes, static_cast<std::uint32_t>(2 + (seed % 3)));
    for (std::uint32_t node = 0; node < nodes; ++node) cluster.SetTimePerBlobSent(NodeId{node}, 2ms);
    const auto oddity = [seed](std::uint32_t maker) -> Script {
      if (maker % 67 != seed % 67) return {};
      const std::vector<Script> kinds = {
          {{Op::kNeedHeap}}, {{Op::kFork, 3}, {Op::kJoin}}, {{Op::kCompute, 3000}}, {{Op::kReadSaved, 1}}};
      return kinds[(seed + maker) % kinds.size()];
    };
    const Job& job = cluster.Submit(Shuffle(4, oddity), kLead);
    for (std::uint64_t faults = cluster.Below(5); faults > 0; --faults) {
      cluster.RunFor(1ms * static_cast<int>(cluster.Below(1500)));
      cluster.InjectFault(nodes);
    }
    ExpectSerialAnswer(cluster, job);
  });
}

}  // namespace
}  // namespace tine::schedule::testing
