// Where tasks with bulk data run, on a simulated cluster whose links carry 200 MB a second.

#include <gtest/gtest.h>

#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kLead{0};
constexpr std::uint32_t kNodes = 8;
constexpr std::uint32_t kSlots = 4;
constexpr std::uint64_t kMegabyte = 1'000'000;

using Child = std::function<Script(std::uint32_t round, std::uint32_t index)>;

// The root repeats `each_round`, which forks `width` children.
ModelProgram Loop(std::uint32_t rounds, std::uint32_t width, const Script& each_round, Child child, Script root = {}) {
  for (std::uint32_t round = 0; round < rounds; ++round) root.insert(root.end(), each_round.begin(), each_round.end());
  return
      [=](const TaskId& task) { return task.is_root() ? root : child(task.number() / width, task.number() % width); };
}

ModelProgram Loop(std::uint32_t rounds, std::uint32_t width, Child child) {
  return Loop(rounds, width, {{Op::kFork, width}, {Op::kJoin}}, std::move(child));
}

// Each child rewrites a band of 1 MB.
Child Bands(std::uint32_t width, std::uint32_t milliseconds) {
  return [=](std::uint32_t round, std::uint32_t index) {
    Script script{{Op::kCompute, milliseconds}, {Op::kMake, 1000}};
    if (round > 0) script.insert(script.begin(), {Op::kUseSiblings, 1000, (round - 1) * width + index});
    return script;
  };
}

const Job& RunToEnd(Simulation& cluster, ModelProgram program) {
  const Job& job = cluster.Submit(std::move(program), kLead);
  EXPECT_TRUE(cluster.RunUntil([&] { return job.ending.has_value(); }, 1000s));
  EXPECT_EQ(*std::get<Answer>(job.ending.value()).bytes, *RunSerially(job.program).bytes);
  return job;
}

std::uint64_t MovedMegabytes(const Job& job, std::uint32_t first_child = 0) {
  std::uint64_t bytes = 0;
  for (const auto& [task, moved] : job.moved_bytes) bytes += task.number() >= first_child ? moved : 0;
  return bytes / kMegabyte;
}

double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// Over its time on one node.
double Slowdown(const ModelProgram& program) {
  Simulation alone(1, 1, kSlots);
  Simulation cluster(1, kNodes, kSlots);
  return Seconds(RunToEnd(cluster, program).ended_at) / Seconds(RunToEnd(alone, program).ended_at);
}

TEST(Placement, LaterRoundsRunWhereTheirBandsAre) {
  Simulation cluster(1, kNodes, kSlots);
  const Job& job = RunToEnd(cluster, Loop(30, 256, Bands(256, 5)));
  EXPECT_LT(MovedMegabytes(job), 29 * 256 / 50);
  EXPECT_LT(Seconds(job.ended_at), 1.3 * 30 * 256 * 0.005 / (kNodes * kSlots));
}

TEST(Placement, BandsLeaveANodeThatBecomesSlowerAndStayAway) {
  Simulation cluster(1, kNodes, kSlots);
  cluster.At(300ms, [&] { cluster.Slow(NodeId{3}, 2); });
  const Job& job = RunToEnd(cluster, Loop(30, 256, Bands(256, 20)));
  EXPECT_LT(MovedMegabytes(job, 10 * 256), 20 * 256 / 50);
  EXPECT_LT(Seconds(job.ended_at), 1.3 * 30 * 256 * 0.020 / ((kNodes - 0.5) * kSlots));
}

TEST(Placement, ALoopThatReadsItsNeighboursEdgesEndsWithOneStretchForEachNode) {
  const auto child = [](std::uint32_t round, std::uint32_t index) {
    Script script = Bands(256, 5)(round, index);
    if (round == 0) script.insert(script.begin(), {Op::kCompute, index * 7919 % 64 == 0 ? 200U : 0});
    for (const std::uint32_t neighbour : {index - 1, index + 1}) {
      if (round > 0 && neighbour < 256) script.push_back({Op::kUseSiblings, 500, (round - 1) * 256 + neighbour});
    }
    return script;
  };
  Simulation cluster(1, kNodes, kSlots);
  cluster.Pause(NodeId{5}, 100ms);
  const Job& job = RunToEnd(cluster, Loop(30, 256, child));
  std::uint32_t stretches = 1;
  for (std::uint32_t number = 29 * 256 + 1; number < 30 * 256; ++number) {
    stretches +=
        job.finished_on.at(TaskId::Root().Child(number)) != job.finished_on.at(TaskId::Root().Child(number - 1));
  }
  EXPECT_LE(stretches, kNodes + 2);
  EXPECT_LT(MovedMegabytes(job, 25 * 256), 5 * 256 / 20);
}

TEST(Placement, ChildrenThatAreForkedSinglyFindTheirDataToo) {
  Script round(32, {Op::kFork, 1});
  round.insert(round.end(), 32, {Op::kJoin});
  Simulation cluster(1, kNodes, kSlots);
  EXPECT_LT(MovedMegabytes(RunToEnd(cluster, Loop(20, 32, round, Bands(32, 50)))), 19 * 32 / 10);
}

TEST(Placement, AMirroredOrShiftedReadIsFoundOut) {
  constexpr std::uint32_t kWidth = 3000;
  for (const int slope : {-1, 1}) {
    const auto child = [=](std::uint32_t round, std::uint32_t index) -> Script {
      if (round == 0) return {{Op::kCompute, 10}, {Op::kMake, 1000}};
      return {{Op::kUseSiblings, 1000, slope < 0 ? kWidth - 1 - index : (index + 400) % kWidth}, {Op::kCompute, 10}};
    };
    Simulation cluster(1, kNodes, kSlots);
    EXPECT_LT(MovedMegabytes(RunToEnd(cluster, Loop(2, kWidth, child))), kWidth / 5) << slope;
  }
}

TEST(Placement, AHomeThatIsBusyForEverLosesItsChildren) {
  Simulation cluster(1, kNodes, kSlots);
  cluster.At(200ms,
             [&] { cluster.Submit(ByDepth({{{Op::kFork, 12}, {Op::kJoin}}, {{Op::kSpin}}}), NodeId{3}, "bob"); });
  EXPECT_LT(Seconds(RunToEnd(cluster, Loop(30, 256, Bands(256, 5))).ended_at), 4);
}

TEST(Placement, LongChildrenStartInOrder) {
  Simulation cluster(1, kNodes, kSlots);
  const Job& job = cluster.Submit(Loop(1, 1000, Bands(1000, 2000)), kLead);
  cluster.RunFor(9s);
  EXPECT_EQ(job.starts.rbegin()->first.number() + 2, job.starts.size());
}

TEST(Placement, ChildrenThatOnlyReadTheirParentsDataStayWithIt) {
  const auto child = [](std::uint32_t, std::uint32_t index) -> Script {
    return {{Op::kUseParents, 3000, index}, {Op::kCompute, 1}};
  };
  const ModelProgram program = Loop(1, 10'000, {{Op::kFork, 10'000}, {Op::kJoin}}, child, {{Op::kMake, 1}});
  Simulation cluster(1, kNodes, kSlots);
  EXPECT_LT(MovedMegabytes(RunToEnd(cluster, program)), 400);
  EXPECT_LT(Slowdown(program), 1.05);
}

TEST(Placement, NodesThatHaveFetchedWhatAllChildrenShareAreKept) {
  const auto child = [](std::uint32_t, std::uint32_t index) -> Script {
    return {{Op::kUseParents, 4000, index % 16}, {Op::kCompute, 20}};
  };
  EXPECT_LT(Slowdown(Loop(1, 10'000, {{Op::kFork, 10'000}, {Op::kJoin}}, child, {{Op::kMake, 1}})), 0.2);
}

// The root makes 1 GB, and each child reads all over it.
ModelProgram TableLoop(std::uint32_t rounds, std::uint32_t width) {
  const auto child = [](std::uint32_t, std::uint32_t) {
    Script script;
    for (std::uint32_t piece = 0; piece < 50; ++piece)
      script.push_back({.kind = Op::kUseParents, .amount = 20'000, .piece = piece});
    script.push_back({.kind = Op::kCompute, .amount = 20});
    return script;
  };
  return Loop(rounds, width, {{.kind = Op::kFork, .amount = width}, {.kind = Op::kJoin}}, child,
              {{.kind = Op::kMake, .amount = 1}});
}

TEST(Placement, ATableThatWouldArriveTooLateIsNotSent) {
  for (const bool has_forecast : {false, true}) {
    Simulation cluster(1, kNodes, kSlots);
    Forecast forecast;
    if (has_forecast) forecast.children.assign(600, {.time = 100ms});
    const Job& job = cluster.Submit(TableLoop(1, 600), {.lead = kLead}, forecast);
    ASSERT_TRUE(cluster.RunUntil([&] { return job.ending.has_value(); }, 1000s));
    EXPECT_EQ(*std::get<Answer>(*job.ending).bytes, *RunSerially(job.program).bytes);
    EXPECT_LT(MovedMegabytes(job), 200) << has_forecast;
    EXPECT_LT(Seconds(job.ended_at), 1.05 * 600 * 0.020 / kSlots) << has_forecast;
  }
}

TEST(Placement, ALoopOverATableIsSpreadOnceItHasGoneOnForLong) { EXPECT_LT(Slowdown(TableLoop(60, 400)), 0.7); }

// Its first round is spread, since other children hold the owner's slots.
TEST(Placement, NarrowRoundsThatAreSlowerWhenSpreadComeHome) {
  const auto child = [](std::uint32_t round, std::uint32_t index) -> Script {
    Script script{{.kind = Op::kUseParents, .amount = 10'000},
                  {.kind = Op::kCompute, .amount = round == 0 ? 300U : 10U},
                  {.kind = Op::kMake, .amount = 1000}};
    if (round > 0)
      script.push_back({.kind = Op::kUseSiblings, .amount = 20'000, .piece = ((round - 1) * kSlots) + index});
    return script;
  };
  const Script round{{.kind = Op::kMake, .amount = 1}, {.kind = Op::kFork, .amount = kSlots}, {.kind = Op::kJoin}};
  Simulation cluster(1, kNodes, kSlots);
  cluster.Submit(FlatProgram(kSlots, 200), kLead);
  cluster.RunFor(20ms);
  EXPECT_LT(Seconds(RunToEnd(cluster, Loop(500, kSlots, round, child)).ended_at), 1.4 * 500 * 0.010);
}

TEST(Placement, RoundsThatAreSlowerWhenSpreadComeHome) {
  const auto child = [](std::uint32_t, std::uint32_t) -> Script {
    return {{Op::kUseParents, 2000}, {Op::kCompute, 2}};
  };
  EXPECT_LT(Slowdown(Loop(300, 40, {{Op::kMake, 2000}, {Op::kFork, 40}, {Op::kJoin}}, child)), 1.1);
}

TEST(Placement, ARoundThatWaitedForOtherJobsDoesNotKeepTheNextAtHome) {
  Simulation cluster(1, kNodes, kSlots);
  const auto child = [](std::uint32_t, std::uint32_t) -> Script { return {{.kind = Op::kCompute, .amount = 50}}; };
  const Job& job = cluster.Submit(Loop(2, 800, child), {.lead = kLead});
  cluster.RunFor(100ms);
  cluster.Submit(FlatProgram(kNodes * kSlots * 100, 200), {.lead = NodeId{1}, .priority = 1});
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, 1000s));
  EXPECT_LT(Seconds(job.ended_at), 25);  // Both jobs have work for 22.5 s, and a round on one node takes 10.
}

// The first round has hardly any slots but its owner's, and one of those idles during its last child.
TEST(Placement, ALongRoundThatLostALittleDoesNotKeepTheNextAtHome) {
  Simulation cluster(1, 4, 2);
  const auto child = [](std::uint32_t round, std::uint32_t index) -> Script {
    return {{.kind = Op::kCompute, .amount = round == 0 && index == 199 ? 8000U : 200U}};
  };
  const Job& job = cluster.Submit(Loop(2, 200, child), {.lead = kLead});
  cluster.RunFor(300ms);
  cluster.Submit(FlatProgram(6, 20'000), {.lead = NodeId{1}, .priority = 1});
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, 1000s));
  EXPECT_LT(Seconds(job.ended_at), 35);  // The first takes 27 s. The second takes 5 on all nodes, and 20 on one.
}

}  // namespace
}  // namespace tine::schedule::testing
