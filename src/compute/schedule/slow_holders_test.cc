// A second making stands in for a holder that lags.

#include <gtest/gtest.h>

#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kLead{0};
constexpr NodeId kSlow{3};

void ExpectSerialAnswer(Simulation& cluster, const Job& job) {
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.AllEnded(); }, 600s));
  const Answer* answer = job.ending ? std::get_if<Answer>(&*job.ending) : nullptr;
  ASSERT_NE(answer, nullptr);
  EXPECT_EQ(*answer->bytes, *RunSerially(job.program).bytes);
  EXPECT_EQ(job.stalls, 0);
}

struct Outcome {
  int remade = 0;
  Duration took{};
};

// Children make a blob each, in so many milliseconds, and others then read them.
Outcome MakeAndRead(std::uint32_t making_ms, Duration time_per_blob, Level level = kLevelOfFindings,
                    NodeId slow = kSlow) {
  constexpr std::uint32_t kMakers = 600;
  Simulation cluster(1, 6, 2);
  cluster.SetTimePerBlobSent(slow, time_per_blob);
  const ModelProgram program = [=](const TaskId& task) -> Script {
    if (task.is_root()) return {{Op::kFork, kMakers}, {Op::kJoin}, {Op::kFork, 300}, {Op::kJoin}};
    if (task.number() < kMakers) return {{Op::kCompute, making_ms}, {Op::kWrite}};
    return {{Op::kCompute, 10}, {Op::kRead}, {Op::kRead}, {Op::kRead}};
  };
  const Job& job = cluster.Submit(program, RunTicket{.lead = kLead, .level = level});
  ExpectSerialAnswer(cluster, job);
  Outcome outcome{.took = job.ended_at};
  for (std::uint32_t maker = 0; maker < kMakers; ++maker)
    outcome.remade += job.starts.at(TaskId::Root().Child(maker)) - 1;
  return outcome;
}

TEST(SlowHolders, CheapDataIsMadeAgainRatherThanWaitedFor) {
  const Outcome waited = MakeAndRead(20, 100ms, kLevelOfCommands);
  const Outcome remade = MakeAndRead(20, 100ms);
  EXPECT_GT(remade.remade, waited.remade);
  EXPECT_LT(remade.took, waited.took * 2 / 3);
}

TEST(SlowHolders, EvenIfTheHolderIsTheLead) {
  const Outcome waited = MakeAndRead(20, 100ms, kLevelOfCommands, kLead);
  const Outcome remade = MakeAndRead(20, 100ms, kLevelOfFindings, kLead);
  EXPECT_GT(remade.remade, waited.remade + 10);
}

TEST(SlowHolders, DearDataIsWaitedFor) {
  EXPECT_EQ(MakeAndRead(5000, 30ms).remade, MakeAndRead(5000, 30ms, kLevelOfCommands).remade);
}

TEST(SlowHolders, NothingIsMadeAgainIfNoneIsSlow) { EXPECT_EQ(MakeAndRead(20, 0ms).remade, 0); }

TEST(SlowHolders, EveryJobHasTheSerialAnswerBesideSlowHoldersAndFaults) {
  simulation::ForEachSeed(150, [](std::uint64_t seed) {
    const auto nodes = static_cast<std::uint32_t>(3 + (seed % 6));
    Simulation cluster(seed, nodes, static_cast<std::uint32_t>(1 + (seed % 3)));
    for (int slow = 0; slow < 2; ++slow) {
      cluster.SetTimePerBlobSent(NodeId(cluster.Below(nodes)), 1ms * static_cast<int>(cluster.Below(400)));
    }
    const Job& job = cluster.Submit(RandomProgram(seed), RunTicket{.lead = kLead, .level = kLevelOfFindings});
    for (std::uint64_t faults = cluster.Below(6); faults > 0; --faults) {
      cluster.RunFor(1ms * static_cast<int>(cluster.Below(2000)));
      cluster.InjectFault(nodes);
    }
    ExpectSerialAnswer(cluster, job);
  });
}

}  // namespace
}  // namespace tine::schedule::testing
