// Who gets the slots of a busy cluster. All times are simulated.

#include <gtest/gtest.h>

#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kEndless = 1'000'000;

// The part of the cluster's finished tasks that is the job's, over a minute, once shares have settled.
double ShareOf(const Job& job, Simulation& cluster, Duration each_task) {
  cluster.RunFor(30s);
  const std::size_t before = job.finished_on.size();
  cluster.RunFor(60s);
  return static_cast<double>(job.finished_on.size() - before) * each_task /
         (60s * cluster.node_count() * cluster.slots());
}

TEST(Shares, AUserWithOneRunGetsAsMuchAsOneWithManyOfHigherPriority) {
  Simulation cluster(1, 8, 2);
  for (std::uint32_t node = 0; node < 8; ++node) {
    cluster.Submit(FlatProgram(kEndless, 100), {.lead = NodeId{node}, .user = "ann", .priority = 9});
  }
  EXPECT_NEAR(ShareOf(cluster.Submit(FlatProgram(kEndless, 100), NodeId{0}, "bob"), cluster, 100ms), 0.5, 0.05);
}

TEST(Shares, FollowTheWeights) {
  Simulation cluster(1, 8, 2);
  cluster.Submit(FlatProgram(kEndless, 100), NodeId{1}, "ann");
  const Job& favoured = cluster.Submit(FlatProgram(kEndless, 100), {.lead = NodeId{2}, .user = "bob", .weight = 3});
  EXPECT_NEAR(ShareOf(favoured, cluster, 100ms), 0.75, 0.05);
}

TEST(Shares, AUserWhoCanUseOnlyOneNodeGetsAllOfIt) {
  Simulation cluster(1, 8, 1);
  cluster.Submit(FlatProgram(kEndless, 100), NodeId{1}, "ann");
  Script rounds;
  for (int round = 0; round < 1000; ++round) rounds.insert(rounds.end(), {{Op::kFork, 2}, {Op::kJoin}});
  const Job& narrow = cluster.Submit(ByDepth({rounds, {{Op::kCompute, 100}}}), NodeId{0}, "bob");
  EXPECT_GT(ShareOf(narrow, cluster, 100ms), 0.95 / 8);
}

TEST(Shares, AUserHasTheirShareWhereTheirDataIs) {
  Simulation cluster(1, 8, 1);
  for (const char* user : {"ann", "bob"}) cluster.Submit(FlatProgram(kEndless, 100), NodeId{1}, user);
  Script rounds;
  for (int round = 0; round < 1000; ++round) rounds.insert(rounds.end(), {{Op::kFork, 4}, {Op::kJoin}});
  const Job& tied = cluster.Submit(ByDepth({rounds, {{Op::kScan, 100}, {Op::kCompute, 100}}}), NodeId{0}, "bob");
  EXPECT_GT(ShareOf(tied, cluster, 100ms), 0.9 / 8);
}

// It is never worth another node's while.
ModelProgram SmallRounds() {
  Script rounds;
  for (int round = 0; round < 1000; ++round) rounds.insert(rounds.end(), {{Op::kFork, 8}, {Op::kJoin}});
  return ByDepth({rounds, {{Op::kCompute, 100}}});
}

TEST(Shares, AreSpentOnAUsersSmallRunBeforeTheirBigOne) {
  Simulation cluster(1, 8, 2);
  for (const char* user : {"ann", "bob"}) cluster.Submit(FlatProgram(kEndless, 100), NodeId{7}, user);
  const Job& small = cluster.Submit(SmallRounds(), NodeId{0}, "bob");
  EXPECT_GT(ShareOf(small, cluster, 100ms), 0.75 / 8);  // A slot is lost at the end of each round.
}

TEST(Shares, AreNoLargerForAUserWithSmallRunsOnEveryNode) {
  Simulation cluster(1, 8, 2);
  for (std::uint32_t run = 0; run < 16; ++run) cluster.Submit(SmallRounds(), NodeId{run % 8}, "ann");
  EXPECT_NEAR(ShareOf(cluster.Submit(FlatProgram(kEndless, 100), NodeId{0}, "bob"), cluster, 100ms), 0.5, 0.05);
}

TEST(Shares, AUsersRunOfHigherPriorityGoesFirstOnEveryNode) {
  Simulation cluster(1, 8, 2);
  for (std::uint32_t node = 0; node < 8; ++node) cluster.Submit(FlatProgram(kEndless, 100), NodeId{node}, "ann");
  const Job& pressing = cluster.Submit(FlatProgram(kEndless, 100), {.user = "ann", .priority = 1});
  EXPECT_GT(ShareOf(pressing, cluster, 100ms), 0.95);
}

TEST(Shares, ARunWithAHeadStartFinishesWhileLongTasksHoldEverySlot) {
  Simulation cluster(1, 4, 2);
  for (std::uint32_t run = 0; run < 80; ++run) {
    cluster.Submit(FlatProgram(100, 3'600'000), NodeId{run % 4}, fmt::format("user{}", run / 4));
  }
  cluster.RunFor(60s);
  EXPECT_LT(cluster.most_attempts_on_a_node(), 20 + 2 + 10);  // The roots, the slots, and few beside them.
  const Job& late = cluster.Submit(FlatProgram(50, 20), {.user = "user0", .head_start = true});
  cluster.RunFor(200ms);
  EXPECT_TRUE(late.starts.contains(TaskId::Root().Child(0)));
  cluster.RunFor(2s);
  EXPECT_TRUE(late.ending);
}

}  // namespace
}  // namespace tine::schedule::testing
