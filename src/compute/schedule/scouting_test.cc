// Scouts, on a simulated cluster whose links carry 200 MB a second.

#include <gtest/gtest.h>

#include <numeric>

#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kLead{0};
constexpr std::uint32_t kNodes = 8;
constexpr std::uint32_t kSlots = 4;

using Order = std::vector<std::uint32_t>;

Order InOrder(std::uint32_t count) {
  Order order(count);
  std::iota(order.begin(), order.end(), 0);
  return order;
}

Order Shuffled(std::uint32_t count, std::uint64_t seed = 1) {
  Order order = InOrder(count);
  std::ranges::shuffle(order, std::mt19937_64(seed));
  return order;
}

// Children make `pieces` of 1 MB. Then each round of children reads those that its order lists.
ModelProgram ReadBack(std::uint32_t pieces, const std::vector<Order>& rounds, std::uint32_t milliseconds = 10) {
  Script root{{Op::kFork, pieces}, {Op::kJoin}};
  Order all;
  for (const Order& order : rounds) {
    root.insert(root.end(), {{Op::kFork, static_cast<std::uint32_t>(order.size())}, {Op::kJoin}});
    all.insert(all.end(), order.begin(), order.end());
  }
  return [=](const TaskId& task) -> Script {
    if (task.is_root()) return root;
    // Each child decodes the list of all blobs, so only a few are made.
    const Op last{task.number() < 32 ? Op::kWrite : Op::kRead};
    if (task.number() < pieces) return {{Op::kMake, 1000, task.number()}, {Op::kCompute, milliseconds}, last};
    return {{Op::kUseSiblings, 1000, all[task.number() - pieces]}, {Op::kCompute, milliseconds}, {Op::kRead}};
  };
}

void Finish(Simulation& cluster, const Job& job) {
  EXPECT_TRUE(cluster.RunUntil([&] { return job.ending.has_value(); }, 1000s));
  EXPECT_EQ(job.stalls, 0);
  EXPECT_EQ(*std::get<Answer>(job.ending.value()).bytes, *RunSerially(job.program).bytes);
}

const Job& RunToEnd(Simulation& cluster, ModelProgram program) {
  const Job& job = cluster.Submit(std::move(program), kLead);
  Finish(cluster, job);
  return job;
}

std::uint64_t MovedMegabytes(const Job& job) {
  std::uint64_t bytes = 0;
  for (const auto& [task, moved] : job.moved_bytes) bytes += moved;
  return bytes / 1'000'000;
}

// Over the time that all slots need for the children's work.
double RatioToBound(const Job& job, std::uint64_t children) {
  return std::chrono::duration<double>(job.ended_at) / (10ms * children) * (kNodes * kSlots);
}

TEST(Scouting, ChildrenThatReadInAnyOrderRunWhereTheirDataIs) {
  for (const std::uint32_t pieces : {1000U, 3 * Scouting::kWindow + 77}) {
    Simulation cluster(1, kNodes, kSlots);
    const Job& job = RunToEnd(cluster, ReadBack(pieces, {Shuffled(pieces)}));
    EXPECT_LT(MovedMegabytes(job), pieces / 10);
    EXPECT_LT(RatioToBound(job, 2 * pieces), 1.3);
  }
}

TEST(Scouting, AFewPopularPiecesDoNotKeepTheOtherNodesIdle) {
  std::mt19937_64 random(1);
  Order skewed(4000);
  for (std::uint32_t& piece : skewed) piece = random() % (1U << random() % 10);
  Simulation cluster(1, kNodes, kSlots);
  const Job& job = RunToEnd(cluster, ReadBack(512, {skewed}));
  EXPECT_LT(RatioToBound(job, 4512), 1.5);
}

TEST(Scouting, ALoopThatIsAlreadyInPlaceCostsOnlyASampleForEachRound) {
  Simulation cluster(1, kNodes, kSlots);
  EXPECT_LE(RunToEnd(cluster, ReadBack(1000, std::vector(10, InOrder(1000)))).scouts, 12 * 16);
}

TEST(Scouting, AReadInAnotherOrderIsFoundAfterManyRoundsInPlace) {
  std::vector rounds(10, InOrder(1000));
  rounds.push_back(Shuffled(1000));
  Simulation cluster(1, kNodes, kSlots);
  EXPECT_LT(MovedMegabytes(RunToEnd(cluster, ReadBack(1000, rounds))), 250);
}

TEST(Scouting, NoneIsSentForChildrenThatAreLongOrHaveLittleDataOrAreTests) {
  Simulation cluster(1, kNodes, kSlots);
  EXPECT_EQ(RunToEnd(cluster, FlatProgram(5000, 1)).scouts, 0);
  EXPECT_EQ(RunToEnd(cluster, ReadBack(500, {Shuffled(500)}, /*milliseconds=*/2000)).scouts, 0);
  const RunTicket list{.lead = kLead, .job = {.tests = FileRef()}};
  const Job& tests = cluster.Submit(ReadBack(500, {Shuffled(500)}), list);
  Finish(cluster, tests);
  EXPECT_EQ(tests.scouts, 0);
}

TEST(Scouting, ScoutsThatFindNothingAreNotSentEveryRound) {
  const ModelProgram loop = ReadBack(1000, std::vector(10, InOrder(1000)));
  const auto late = [&](const TaskId& task) {
    Script script = loop(task);
    script.insert(script.begin(), {Op::kCompute, 1});
    return script;
  };
  Simulation cluster(1, kNodes, kSlots);
  EXPECT_LE(RunToEnd(cluster, late).scouts, 3 * 16);
}

TEST(Scouting, AForkThatIsAbandonedIsScoutedOnlyABoundedWayAhead) {
  constexpr std::uint32_t kReaders = 20 * Scouting::kWindow;
  Order order = Shuffled(kReaders);
  for (std::uint32_t& piece : order) piece %= 20'000;
  const ModelProgram program = ReadBack(20'000, {order});
  const auto impatient = [&](const TaskId& task) {
    Script script = program(task);
    if (task.is_root()) script.insert(script.erase(script.end() - 1), {{Op::kCompute, 500}, {Op::kAbandon}});
    return script;
  };
  Simulation cluster(1, kNodes, kSlots);
  const std::uint64_t scouts = RunToEnd(cluster, impatient).scouts;
  EXPECT_GT(scouts, Scouting::kWindow);
  EXPECT_LT(scouts, 3 * Scouting::kWindow);
}

TEST(Scouting, APausedNodeCostsUnderATenth) {
  const ModelProgram program = ReadBack(8000, {Shuffled(8000), Shuffled(8000, 2)});
  Simulation calm(1, kNodes, kSlots);
  const Time usual = RunToEnd(calm, program).ended_at;
  for (const Duration when : {usual * 2 / 5, usual * 3 / 4}) {
    Simulation cluster(1, kNodes, kSlots);
    cluster.At(when, [&] { cluster.Pause(NodeId{5}, 1s); });
    const Job& job = RunToEnd(cluster, program);
    EXPECT_LT(job.ended_at, usual * 11 / 10);
  }
}

// Scouts also give up, fall silent and lie.
TEST(Scouting, EveryJobFinishesWithTheSerialAnswerUnderFaults) {
  std::uint64_t scouts = 0;
  simulation::ForEachSeed(60, [&](std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const auto nodes = static_cast<std::uint32_t>(1 + random() % 9);
    const auto pieces = static_cast<std::uint32_t>(32 + random() % 400);
    std::vector<Order> rounds(1 + random() % 3);
    for (Order& order : rounds) {
      order = random() % 4 == 0 ? InOrder(pieces) : Shuffled(32 + random() % 600, random());
      const auto range = static_cast<std::uint32_t>(random() % 3 == 0 ? 1 + random() % 4 : pieces);
      for (std::uint32_t& piece : order) piece %= range;
    }
    Simulation cluster(seed, nodes, static_cast<std::uint32_t>(1 + random() % 3));
    const auto chance = [&](double most) { return most * static_cast<double>(random() % 4) / 3; };
    cluster.SetWeather({chance(0.1), chance(0.1), chance(0.05), chance(0.01)});
    const Job& job = cluster.Submit(ReadBack(pieces, rounds), NodeId(cluster.Below(nodes)));
    for (std::uint64_t faults = cluster.Below(6); faults > 0; --faults) {
      cluster.RunFor(cluster.dice().Below(1000ms));
      cluster.InjectFault(nodes);
    }
    cluster.SetWeather({});
    Finish(cluster, job);
    scouts += job.scouts;
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.AllForgotten(); }, 300s));
  });
  EXPECT_GT(scouts, 0);
}

}  // namespace
}  // namespace tine::schedule::testing
