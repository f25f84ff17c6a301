// Who gets a slot when every slot has a long task. All times are simulated.

#include <gtest/gtest.h>

#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kGiB = 1ULL << 30;

const Job& Submit(Simulation& cluster, ModelProgram program, RunTicket ticket, Forecast forecast = {}) {
  ticket.level = kLevelOfPrivateRuns;
  return cluster.Submit(std::move(program), std::move(ticket), std::move(forecast));
}

ModelProgram Tests(std::uint32_t count, Duration each) {
  return ByDepth({{{.kind = Op::kFork, .amount = count}, {.kind = Op::kJoin}},
                  {{.kind = Op::kCompute, .amount = static_cast<std::uint32_t>(each / 1ms)}}});
}

Forecast Each(std::uint32_t count, Duration time, std::uint64_t memory_bytes = 0) {
  return {.children = std::vector(count, Effort{.time = time, .memory_bytes = memory_bytes})};
}

std::size_t Computing(Simulation& cluster, const Job& job) {
  std::size_t count = 0;
  for (std::uint32_t i = 0; i < cluster.node_count(); ++i) {
    if (cluster.up(NodeId{i})) count += cluster.node(NodeId{i}).CountComputing(job.ticket.run);
  }
  return count;
}

void ExpectRightAnswer(Simulation& cluster, const Job& job) {
  ASSERT_TRUE(cluster.RunUntil([&] { return job.ending.has_value(); }, 2000s));
  const Ending ending = job.ending.value_or(Error());
  ASSERT_TRUE(std::holds_alternative<Answer>(ending)) << std::get<Error>(ending).message;
  EXPECT_EQ(*std::get<Answer>(ending).bytes, *RunSerially(job.program).bytes);
  EXPECT_EQ(job.stalls, 0);
}

// No task takes a checkpoint unless it is made to.
struct Farm : Simulation {
  Farm(std::uint32_t nodes, std::uint32_t slots) : Simulation(1, nodes, slots) {
    ShareCores();
    SetCheckpointInterval(10h);
  }
};

TEST(Preemption, AHigherPriorityHasItsSlotsWithinASecondAndNoWorkIsLost) {
  for (const std::uint32_t nodes : {1, 4}) {
    Farm cluster(nodes, 8 / nodes);
    const Job& low = Submit(cluster, Tests(8, 200s), {});
    cluster.RunFor(20s);
    const Job& high = Submit(cluster, Tests(6, 100s), {.priority = 1});
    cluster.RunFor(1s);
    EXPECT_EQ(Computing(cluster, high), 6);
    EXPECT_EQ(Computing(cluster, low), 2);
    ExpectRightAnswer(cluster, high);
    ExpectRightAnswer(cluster, low);
    EXPECT_EQ(low.computed, 8 * 200s);
  }
}

TEST(Preemption, ATaskThatIsParkedBrieflyGoesOnWhereItIs) {
  Farm cluster(2, 2);
  const Job& low = Submit(cluster, Tests(4, 30s), {});
  cluster.RunFor(10s);
  const Job& high = Submit(cluster, Tests(8, 300ms), {.priority = 1});
  ExpectRightAnswer(cluster, low);
  EXPECT_LT(high.ended_at, 11s);
  EXPECT_GE(low.parkings, 4);
  for (const auto& [task, starts] : low.starts) EXPECT_EQ(starts, 1) << task.ToString();
}

TEST(Preemption, ANewcomerTakesTheirShareAndNoMoreAndThenNothingMoves) {
  for (const auto [nodes, slots, weight] : {std::array{8U, 1U, 1U}, {4U, 4U, 3U}, {1U, 4U, 1U}, {40U, 2U, 1U}}) {
    Farm cluster(nodes, slots);
    const std::uint32_t all = nodes * slots;
    const Job& ann = Submit(cluster, Tests(200, 1h), {.user = "ann"}, Each(200, 1h));
    cluster.RunFor(10s);
    const Job& bob = Submit(cluster, Tests(200, 1h), {.user = "bob", .weight = weight}, Each(200, 1h));
    cluster.RunFor(1s);
    EXPECT_GE(Computing(cluster, bob), 1);
    cluster.RunFor(2s);
    const std::uint32_t share = all * weight / (weight + 1);
    EXPECT_EQ(Computing(cluster, bob), share) << nodes;
    cluster.RunFor(40s);
    EXPECT_EQ(Computing(cluster, ann), all - share) << nodes;
    EXPECT_LE(ann.parkings, share + 1) << nodes;
    EXPECT_EQ(bob.parkings, 0) << nodes;
  }
}

TEST(Preemption, NeitherAnEqualNorAnotherUsersPriorityTakesASlot) {
  Farm cluster(4, 2);
  const Job& ann = Submit(cluster, Tests(4, 1h), {.user = "ann"}, Each(4, 1h));
  const Job& bob = Submit(cluster, Tests(4, 1h), {.user = "bob", .priority = 9}, Each(4, 1h));
  cluster.RunFor(10s);
  Submit(cluster, Tests(20, 1h), {.user = "ann"}, Each(20, 1h));
  Submit(cluster, Tests(20, 1h), {.user = "bob", .priority = 9}, Each(20, 1h));
  cluster.RunFor(40s);
  EXPECT_EQ(ann.parkings + bob.parkings, 0);
}

TEST(Preemption, AUserWithShortTasksKeepsTheirShareWithoutMovingLongOnesAllTheTime) {
  Farm cluster(4, 2);
  const Job& ann = Submit(cluster, Tests(20, 1h), {.user = "ann"}, Each(20, 1h));
  cluster.RunFor(10s);
  const Job& bob = Submit(cluster, Tests(100'000, 100ms), {.lead = NodeId{1}, .user = "bob"});
  cluster.RunFor(200s);
  EXPECT_NEAR(bob.computed / (8 * 200.0s), 0.5, 0.07);
  EXPECT_LT(ann.resumed, 10);
}

TEST(Preemption, AHigherPriorityStartsThoughItsUsersTasksAreOnNoNodeThatItAsks) {
  Farm cluster(64, 1);
  for (std::uint32_t node = 0; node < 64; ++node) {
    Submit(cluster, Tests(1, 1h), {.lead = NodeId{node}, .user = std::to_string(node)}, Each(1, 1h));
  }
  cluster.RunFor(10s);
  const Job& high = Submit(cluster, Tests(1, 1h), {.user = "17", .priority = 1}, Each(1, 1h));
  cluster.RunFor(1s);
  EXPECT_EQ(Computing(cluster, high), 1);
}

TEST(Preemption, AParkedTaskGoesOnAtANodeThatHasASlot) {
  Farm cluster(2, 1);
  const Job& low = Submit(cluster, Tests(1, 100s), {});
  cluster.RunFor(10s);
  Submit(cluster, ByDepth({{{.kind = Op::kCompute, .amount = 500'000}}}), {.priority = 1});
  ExpectRightAnswer(cluster, low);
  EXPECT_LT(low.ended_at, 103s);
  EXPECT_EQ(low.computed, 100s);
}

TEST(Preemption, MakesRoomInMemoryTooAndTheParkedSoonLeaveIt) {
  Farm cluster(1, 4);
  cluster.SetTaskBytes(NodeId{0}, 4 * kGiB);
  const Job& low = Submit(cluster, Tests(4, 50s), {}, Each(4, 50s, kGiB));
  cluster.RunFor(10s);
  const Job& high = Submit(cluster, Tests(1, 20s), {.priority = 1}, Each(1, 20s, 3 * kGiB));
  cluster.RunFor(1s);
  EXPECT_EQ(Computing(cluster, high), 1);
  EXPECT_EQ(Computing(cluster, low), 1);
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.node(NodeId{0}).attempt_count(), 4);  // With the roots.
  ExpectRightAnswer(cluster, low);
  EXPECT_EQ(low.computed, 4 * 50s);
}

TEST(Preemption, ANodeThatIsOverItsSlotsGivesUpALongTask) {
  Farm cluster(2, 1);
  const Job& other = Submit(cluster, Tests(1, 5s), {.lead = NodeId{1}});
  cluster.RunFor(1s);
  const Job& job = Submit(cluster, Tests(2, 100s), {}, Each(2, 100s));
  cluster.RunFor(1s);
  cluster.node(NodeId{0}).MakeAttemptsWait(100ms);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, other.ended_at + 101s);
}

TEST(Preemption, AWaitingTasksCheckpointOutlastsOneDiskAfterAnother) {
  Farm cluster(8, 1);
  const Job& low = Submit(cluster, Tests(8, 100s), {});
  cluster.RunFor(20s);
  const Job& high = Submit(cluster, Tests(8, 25s), {.priority = 1}, Each(8, 25s));
  for (std::uint32_t node = 1; node < 7; ++node) {
    cluster.RunFor(node == 1 ? 4s : 5s);
    cluster.Crash(NodeId{node}, 10h);
    cluster.checkpoints(NodeId{node}).clear();
  }
  ExpectRightAnswer(cluster, high);
  ExpectRightAnswer(cluster, low);
  EXPECT_EQ(low.computed, 8 * 100s);
}

TEST(Draining, AFullClusterLosesNoWorkThoughTheNodeIsThenDestroyed) {
  Farm cluster(4, 2);
  const Job& job = Submit(cluster, Tests(8, 100s), {});
  cluster.RunFor(50s);
  bool is_saving = true;
  const auto is_saved = [&] {
    cluster.node(NodeId{2}).Tell([&](Scheduler& scheduler) {
      scheduler.SetDraining(true);
      is_saving = scheduler.IsSaving();
    });
    return !is_saving;
  };
  ASSERT_TRUE(cluster.RunUntil(is_saved, 1s));
  cluster.Crash(NodeId{2}, 10h);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.computed, (8 * 100s) + 1s);
}

// It has a third of the speed.
Time EndBesideSlowNode(NodeId slow, const ModelProgram& program, const Forecast& forecast) {
  Farm cluster(4, 1);
  cluster.SetCheckpointInterval(10s);
  cluster.Slow(slow, 3);
  const Job& job = Submit(cluster, program, {}, forecast);
  ExpectRightAnswer(cluster, job);
  return job.ended_at;
}

TEST(SlowNodes, ALongTaskMovesOnFromItsCheckpointWhetherOrNotShortOnesAreWaiting) {
  for (const std::uint32_t short_ones : {1, 40}) {
    Forecast forecast = Each(3, 300s);
    forecast.children.resize(3 + short_ones, {.time = 2s});
    const auto program = [&](const TaskId& task) {
      return Tests(3 + short_ones, task.is_root() ? 0s : forecast.children[task.number()].time)(task);
    };
    Time end{};
    for (const std::uint32_t slow : {1, 2, 3}) end = std::max(end, EndBesideSlowNode(NodeId{slow}, program, forecast));
    EXPECT_GT(end, 303s) << "no long task began on the slow node";
    EXPECT_LT(end, 310s) << short_ones;
  }
}

// Its leaves last long enough to be parked.
ModelProgram Slowed(ModelProgram program) {
  return [program = std::move(program)](const TaskId& task) {
    Script script = program(task);
    if (task.number() % 3 == 0) script.insert(script.begin(), {.kind = Op::kCompute, .amount = 4000});
    return script;
  };
}

TEST(RandomFaults, ChangeNoAnswerOfJobsThatPreemptEachOther) {
  int parkings = 0;
  simulation::ForEachSeed(40, [&](std::uint64_t seed) {
    const auto nodes = static_cast<std::uint32_t>(1 + (seed % 5));
    Simulation cluster(seed, nodes, 1 + (seed % 3));
    const double bad = 0.03 * static_cast<double>(seed % 4);
    cluster.SetWeather({bad, bad, bad / 2, bad / 30});
    std::vector<const Job*> jobs;
    for (std::int32_t priority = 0; priority < 4; ++priority) {
      const auto lead = NodeId(cluster.Below(nodes));
      cluster.RunUntil([&] { return cluster.up(lead); }, 100s);
      const RunTicket ticket{.lead = lead, .user = std::to_string(cluster.Below(2)), .priority = priority};
      jobs.push_back(&Submit(cluster, Slowed(RandomProgram((4 * seed) + priority, 8)), ticket));
      cluster.RunFor(cluster.dice().Below(4000ms));
      cluster.InjectFault(nodes);
    }
    cluster.SetWeather({});
    for (const Job* job : jobs) {
      ExpectRightAnswer(cluster, *job);
      parkings += job->parkings;
    }
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.AllForgotten(); }, 300s)) << "a run was never freed";
  });
  RecordProperty("parkings", parkings);
}

}  // namespace
}  // namespace tine::schedule::testing
