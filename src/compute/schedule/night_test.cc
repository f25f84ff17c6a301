// Longest first, and placing by memory. All times are simulated.

#include <gtest/gtest.h>

#include <random>

#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kGiB = 1ULL << 30;

// A job whose children take these times.
struct List {
  std::vector<double> seconds;
  Forecast forecast;

  List& Add(int count, double length, double expected, std::uint64_t memory_bytes = 0) {
    seconds.insert(seconds.end(), count, length);
    const Effort effort{.time = std::chrono::duration_cast<Duration>(expected * 1s), .memory_bytes = memory_bytes};
    forecast.children.insert(forecast.children.end(), count, effort);
    return *this;
  }

  const Job& Submit(Simulation& cluster, RunTicket ticket = {}) const {
    ticket.level = kLevelOfPrivateRuns;
    const auto program = [seconds = seconds](const TaskId& task) -> Script {
      if (!task.is_root())
        return {{.kind = Op::kCompute, .amount = static_cast<std::uint32_t>(1000 * seconds[task.number()])}};
      return {{.kind = Op::kFork, .amount = static_cast<std::uint32_t>(seconds.size())}, {.kind = Op::kJoin}};
    };
    return cluster.Submit(program, std::move(ticket), forecast);
  }
};

double RunToEnd(Simulation& cluster) {
  while (!cluster.AllEnded() && cluster.now() < 1h) cluster.RunFor(100ms);
  return static_cast<double>(cluster.now() / 1.0s);
}

TEST(LongestFirst, AJobsLongestChildStartsFirstThoughItIsJoinedLast) {
  for (const std::uint32_t nodes : {1, 4}) {
    Simulation cluster(1, nodes, 4 / nodes);
    const Job& job = List().Add(30, 2, 2).Add(1, 20, 20).Submit(cluster);
    EXPECT_LT(RunToEnd(cluster), 21);
    for (const auto& [task, starts] : job.starts) EXPECT_EQ(starts, 1) << task.ToString();
  }
}

TEST(LongestFirst, TheNightsLongestTestDoesNotWaitForEarlierJobs) {
  Simulation cluster(1, 4, 2);
  for (std::uint32_t job = 0; job < 8; ++job) List().Add(20, 2, 2).Submit(cluster, {.lead = NodeId{job % 4}});
  cluster.RunFor(1s);
  List().Add(20, 2, 2).Add(1, 50, 30).Submit(cluster);
  EXPECT_LT(RunToEnd(cluster), 56);
}

TEST(LongestFirst, NodesWithWorkOfTheirOwnTakeAnothersLongTestsFirst) {
  Simulation cluster(1, 4, 1);
  for (std::uint32_t node = 1; node < 4; ++node) List().Add(20, 2, 2).Submit(cluster, {.lead = NodeId{node}});
  cluster.RunFor(1s);
  const Job& pressing = List().Add(3, 100, 100).Submit(cluster);
  RunToEnd(cluster);
  EXPECT_LT(pressing.ended_at, 110s);
}

TEST(LongestFirst, AHigherPriorityStillGoesFirst) {
  Simulation cluster(1, 4, 2);
  List().Add(24, 10, 10).Submit(cluster);
  cluster.RunFor(1s);
  const Job& pressing = List().Add(16, 2, 2).Submit(cluster, {.priority = 1});
  RunToEnd(cluster);
  EXPECT_LT(pressing.ended_at, 15s);
}

TEST(LongestFirst, AWildTestDoesNotHaveItsNodesOtherTestsRunTwice) {
  Simulation cluster(1, 4, 2);
  const Job& job = List().Add(2, 60, 9).Add(3, 50, 8).Add(1, 30, 7).Add(40, 2, 2).Submit(cluster);
  RunToEnd(cluster);
  for (const auto& [task, starts] : job.starts) EXPECT_EQ(starts, 1) << task.ToString();
}

TEST(LongestFirst, TinyChildrenWithHugeCostsAreStillLentInBatches) {
  Simulation cluster(1, 4, 2);
  List list = List().Add(20'000, 0.001, 1000);
  list.forecast.is_guess = true;
  list.Submit(cluster);
  EXPECT_LT(RunToEnd(cluster), 4);
  EXPECT_LT(cluster.traffic(NodeId{0}).messages_received, 3000);
}

TEST(LongestFirst, EndlessChildrenThatAreNeverJoinedDoNotHoldUpACheaperOne) {
  Simulation cluster(1, 1, 2);
  const auto program = [](const TaskId& task) -> Script {
    if (task.is_root())
      return {{.kind = Op::kFork, .amount = 4}, {.kind = Op::kFork, .amount = 4}, {.kind = Op::kJoin}};
    return {{.kind = task.number() < 4 ? Op::kSpin : Op::kCompute, .amount = 2000}};
  };
  cluster.Submit(program, RunTicket(), List().Add(4, 0, 1e6).forecast);
  EXPECT_LT(RunToEnd(cluster), 12);
}

TEST(PlacingByMemory, LargeTestsWaitForTheNodeThatFitsThemAndTakeTurns) {
  Simulation cluster(1, 3, 4);
  for (std::uint32_t node = 0; node < 3; ++node) cluster.SetTaskBytes(NodeId{node}, (node == 1 ? 10 : 2) * kGiB);
  const Job& job = List().Add(4, 10, 10, 4 * kGiB).Add(20, 2, 2, kGiB / 4).Submit(cluster);
  EXPECT_NEAR(RunToEnd(cluster), 21, 1);
  for (std::uint32_t child = 0; child < 4; ++child)
    EXPECT_EQ(job.finished_on.at(TaskId::Root().Child(child)), NodeId{1});
}

TEST(PlacingByMemory, ANodeThatIsTooSmallIsNotInvitedAtEveryTick) {
  Simulation cluster(1, 2, 1);
  for (std::uint32_t node = 0; node < 2; ++node) cluster.SetTaskBytes(NodeId{node}, (node == 0 ? 10 : 2) * kGiB);
  List().Add(4, 10, 10, 4 * kGiB).Submit(cluster);
  RunToEnd(cluster);
  EXPECT_LT(cluster.traffic(NodeId{1}).messages_received, 1000);
}

TEST(PlacingByMemory, SmallTestsDoNotStarveALargeOne) {
  Simulation cluster(1, 1, 4);
  cluster.SetTaskBytes(NodeId{0}, 4 * kGiB);
  List().Add(1, 1, 2, kGiB).Add(200, 2, 2, kGiB).Submit(cluster, {.user = "ann"});
  cluster.RunFor(5s);
  const Job& large = List().Add(1, 5, 5, 4 * kGiB).Submit(cluster, {.user = "bob"});
  RunToEnd(cluster);
  EXPECT_LT(large.ended_at, 15s);
}

TEST(PlacingByMemory, TestsThatFitNoNodeRunAloneOnTheLargest) {
  Simulation cluster(1, 2, 4);
  for (std::uint32_t node = 0; node < 2; ++node) cluster.SetTaskBytes(NodeId{node}, kGiB);
  List().Add(4, 10, 10, 100 * kGiB).Submit(cluster);
  EXPECT_NEAR(RunToEnd(cluster), 23, 3);
}

// The real night of bench/night/real_jobs.py, without its jobs of short tasks.
std::vector<List> DrawNight(std::mt19937_64& random) {
  std::lognormal_distribution<> size(0, 1);
  std::lognormal_distribution<> length(std::log(3), 1.5);
  std::uniform_real_distribution<> unit(-1, 1);
  std::vector<List> lists(48);
  const auto add = [&](List& list, double boot, double seconds) {
    const double exponent = unit(random);
    const double change = random() % 100 == 0 ? std::pow(10, std::copysign(1, exponent)) : std::exp2(exponent);
    list.Add(1, std::min(boot + seconds, 300.0), std::min(boot + (seconds * change), 300.0));
  };
  std::vector<double> sizes(lists.size());
  std::vector<double> boots(lists.size());
  std::ranges::generate(sizes, [&] { return size(random); });
  std::ranges::generate(boots, [&] { return 4 + (2 * unit(random)); });
  std::discrete_distribution<std::size_t> which(sizes.begin(), sizes.end());
  for (double work_s = 300; work_s < 15'500;) {
    const std::size_t list = which(random);
    add(lists[list], boots[list], length(random));
    work_s += lists[list].seconds.back();
  }
  add(lists[random() % lists.size()], 0, 300);
  return lists;
}

struct Morning {
  double efficiency;  // The night's work, over what its slots could have done until it ended.
  double median_wait_s;
};

Morning RunNight(std::uint64_t seed, bool has_history) {
  std::mt19937_64 random(seed);
  std::discrete_distribution<> user(10, 0, 10, [](double rank) { return std::pow(rank + 0.5, -1.5); });
  Simulation cluster(seed, 16, 2);
  cluster.ShareCores();
  cluster.SaveResults();
  std::vector<const Job*> jobs;
  double work_s = 0;
  for (List& list : DrawNight(random)) {
    for (const double seconds : list.seconds) work_s += seconds;
    if (!has_history) list.forecast = {};
    const NodeId lead{static_cast<std::uint32_t>(random() % 16)};
    jobs.push_back(&list.Submit(cluster, {.lead = lead, .user = std::to_string(user(random))}));
    cluster.RunFor(50ms);
  }
  while (!cluster.AllEnded() && cluster.now() < 1h) {
    const NodeId victim{static_cast<std::uint32_t>(random() % 16)};
    cluster.RunFor(10s);
    cluster.Crash(victim, 10s);
    cluster.RunFor(10s);
  }
  EXPECT_TRUE(cluster.AllEnded());
  std::ranges::sort(jobs, {}, &Job::ended_at);
  const auto end_of = [](const Job* job) { return static_cast<double>(job->ended_at / 1.0s); };
  return {.efficiency = work_s / 32 / end_of(jobs.back()), .median_wait_s = end_of(jobs[jobs.size() / 2])};
}

TEST(LongestFirst, ANightWithHistoryAndFaultsKeepsItsSlotsBusyToTheEnd) {
  const double surprising = RunNight(1, /*has_history=*/true).efficiency;  // A test of 41 s takes 300 s this time.
  const double usual = RunNight(2, /*has_history=*/true).efficiency;
  EXPECT_GT(surprising, 0.82);
  EXPECT_GT(usual, 0.85);
  EXPECT_GT((surprising + usual) / 2, 0.85);
}

// For journal/longest-first.md.
TEST(LongestFirst, DISABLED_PrintNights) {
  for (const bool has_history : {true, false}) {
    for (std::uint64_t seed = 1; seed <= 8; ++seed) {
      const Morning morning = RunNight(seed, has_history);
      fmt::print(stderr, "history {} efficiency {:.3f} median {:.0f}\n", has_history, morning.efficiency,
                 morning.median_wait_s);
    }
  }
}

}  // namespace
}  // namespace tine::schedule::testing
