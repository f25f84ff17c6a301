// Random programs on random clusters under random faults. To sweep further, or to repeat one seed:
//   TINE_FIRST_SEED=1000 TINE_SEEDS=100000 build/src/schedule/schedule_test --gtest_filter='RandomFaults.*'

#include <gtest/gtest.h>

#include "schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

std::uint64_t FromEnvironment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

void InjectFault(Simulation& cluster, std::uint32_t nodes) {
  const auto any_node = [&] { return NodeId(cluster.Below(nodes)); };
  const NodeId node = any_node();
  const Duration time = 1ms * static_cast<int>(cluster.Below(1U << (4 + cluster.Below(11))));
  switch (cluster.Below(4)) {
    case 0:
      return cluster.Crash(node, time);
    case 1:
      return cluster.Pause(node, time);
    case 2:
      return cluster.CutOneWay(node, any_node(), time);
    default:
      for (std::uint32_t other = 0; other < nodes; ++other) {
        cluster.CutOneWay(node, NodeId{other}, time);
        cluster.CutOneWay(NodeId{other}, node, time);
      }
  }
}

void CheckSeed(std::uint64_t seed) {
  SCOPED_TRACE(fmt::format("repeat with TINE_FIRST_SEED={} TINE_SEEDS=1", seed));
  std::mt19937_64 random(seed);
  const auto nodes = static_cast<std::uint32_t>(1 + random() % 9);
  Simulation cluster(seed, nodes, static_cast<std::uint32_t>(1 + random() % 3));
  const auto chance = [&](double most) { return most * static_cast<double>(random() % 4) / 3; };
  cluster.SetWeather({chance(0.1), chance(0.1), chance(0.05), chance(0.003)});

  std::vector<const Job*> jobs;
  for (const char* user : {"ann", "bob"}) {
    jobs.push_back(&cluster.Submit(RandomProgram(random()), NodeId(cluster.Below(nodes)), user));
  }
  for (std::uint64_t faults = cluster.Below(16); faults > 0; --faults) {
    cluster.RunFor(1ms * static_cast<int>(cluster.Below(2000)));
    InjectFault(cluster, nodes);
  }
  cluster.SetWeather({});

  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, 300s)) << "no progress after the faults stopped";
  for (const Job* job : jobs) {
    const Answer* answer = std::get_if<Answer>(&*job->ending);
    ASSERT_NE(answer, nullptr) << std::get<Error>(*job->ending).message;
    EXPECT_EQ(*answer->bytes, *RunSerially(job->program).bytes);
  }
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.AllForgotten(); }, 300s)) << "a run was never freed";
}

TEST(RandomFaults, EveryJobFinishesWithTheSerialAnswerAndIsFreed) {
  const std::uint64_t first = FromEnvironment("TINE_FIRST_SEED", 0);
  for (std::uint64_t i = 0; i < FromEnvironment("TINE_SEEDS", 400); ++i) CheckSeed(first + i);
}

}  // namespace
}  // namespace tine::schedule::testing
