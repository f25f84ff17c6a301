// What long tasks lose when nodes do. All times are simulated.

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tine::schedule::testing
