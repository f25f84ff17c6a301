// Longest first, and placing by memory. All times are simulated.

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/error_code.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kGiB = 1ULL << 30;

// A job whose children take these times.
struct List {
  std::vector<double> seconds;
  Forecast forecast;
  Level level = kLevelOfPrivateRuns;

  List& Add(int count, double length, double expected, std::uint64_t memory_bytes = 0) {
    seconds.insert(seconds.end(), count, length);
    const Effort effort{.time = std::chrono::duration_cast<Duration>(expected * 1s), .memory_bytes = memory_bytes};
    forecast.children.insert(forecast.children.end(), count, effort);
    return *this;
  }

  const Job& Submit(Simulation& cluster, RunTicket ticket = {}) const {
    ticket.level = level;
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

double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

TimeLeft EstimateFor(Simulation& cluster, const Job& job) {
  TimeLeft left;
  if (!cluster.up(job.ticket.lead)) return left;
  cluster.node(job.ticket.lead).Tell([&](Scheduler& scheduler) {
    left = scheduler.progress(job.ticket.run, job.ticket.epoch).value_or(Progress()).left;
  });
  return left;
}

TEST(Estimates, GoByLengthsAndNotByTheCountOfTasks) {
  for (const std::uint32_t nodes : {1, 4}) {
    Simulation cluster(1, nodes, 4 / nodes);
    const Job& job = List().Add(1, 100, 100).Add(30, 2, 2).Submit(cluster);
    cluster.RunFor(30s);
    EXPECT_NEAR(EstimateFor(cluster, job).run_s, 70, 2);
  }
}

TEST(Estimates, OfAJobGoByItsShareAndOfTheNightByAllJobs) {
  for (const double expected : {2, 0}) {
    Simulation cluster(1, 4, 2);
    List small = List().Add(120, 2, expected);
    List large = List().Add(680, 2, expected);
    if (expected == 0) small.forecast = large.forecast = {};
    const Job& job = small.Submit(cluster, {.user = "ann"});
    large.Submit(cluster, {.lead = NodeId{1}, .user = "bob"});
    cluster.RunFor(30s);
    EXPECT_NEAR(EstimateFor(cluster, job).run_s, 30, 8);
    EXPECT_NEAR(EstimateFor(cluster, job).cluster_s, 170, 10);
  }
}

TEST(Estimates, AreNotMadeBeforeAnyLengthIsKnown) {
  Simulation cluster(1, 2, 1);
  const Job& job = cluster.Submit(FlatProgram(5, 100'000), {.level = kLevelOfLists});
  cluster.RunFor(30s);
  EXPECT_EQ(EstimateFor(cluster, job), TimeLeft());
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

TEST(LongestFirst, ALeadKnowsHowFarItsUnfinishedChildrenHaveGot) {
  Simulation cluster(1, 3, 1);
  const Job& job = List().Add(1, 2, 0).Add(3, 1000, 0).Submit(cluster);
  cluster.RunFor(30s);
  Efforts efforts;
  cluster.node(job.ticket.lead).Tell([&](Scheduler& scheduler) {
    efforts = scheduler.efforts(job.ticket.run, job.ticket.epoch);
  });
  EXPECT_EQ(efforts.passed, Indexes(Interval(0, 1)));
  EXPECT_EQ(efforts.cut_short.size(), 3);
  for (const auto& [number, effort] : efforts.cut_short) EXPECT_NEAR(Seconds(effort.time), 28, 2.5) << number;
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

// H190. Node 3 is the accountant, so it counts as the largest though it is idle.
void SetSizes(Simulation& cluster) {
  for (const auto [node, gib] : {std::pair(0, 1), {1, 2}, {2, 1}, {3, 4}})
    cluster.SetTaskBytes(NodeId(node), gib * kGiB);
}

TEST(PlacingByMemory, TestsTakeTurnsOnTheNextLargestNodeIfTheLargestIsUnfit) {
  for (const ErrorCode why : {ErrorCode::kCannotSpill, ErrorCode::kToolUnfit}) {
    for (const std::uint64_t gib : {3, 100}) {
      Simulation cluster(1, 4, 4);
      SetSizes(cluster);
      cluster.MakeUnfit(NodeId{3}, why);
      const Job& job = List().Add(4, 10, 10, gib * kGiB).Submit(cluster);
      ASSERT_NEAR(RunToEnd(cluster), 45, 5);
      for (std::uint32_t child = 0; child < 4; ++child)
        EXPECT_EQ(job.finished_on.at(TaskId::Root().Child(child)), NodeId{1});
      EXPECT_LT(cluster.traffic(NodeId{1}).messages_received, 5000);
    }
  }
}

TEST(PlacingByMemory, TestsDoNotWaitForALargerNodeThatDrains) {
  for (const NodeId draining : {NodeId{3}, NodeId{1}}) {
    Simulation cluster(1, 4, 4);
    SetSizes(cluster);
    if (draining != NodeId{3}) cluster.MakeUnfit(NodeId{3}, ErrorCode::kToolUnfit);
    List().Add(4, 10, 10, 100 * kGiB).Submit(cluster);
    cluster.RunFor(1s);
    cluster.node(draining).Tell([](Scheduler& scheduler) { scheduler.SetDraining(true); });
    EXPECT_LT(RunToEnd(cluster), 120);
  }
}

TEST(PlacingByMemory, ATaskThatWaitsForLostDataDoesNotKeepItFromBeingMade) {
  const Script rounds = {{Op::kFork, 16}, {Op::kJoin}, {Op::kFork, 16}, {Op::kJoin}, {Op::kFork, 16}, {Op::kJoin}};
  Script child(40, {Op::kRead});
  child.insert(child.end(), {{Op::kCompute, 1000}, {Op::kWrite}});
  for (const NodeId lost : {NodeId{0}, NodeId{1}}) {
    for (Duration moment = 1500ms; moment < 12s; moment += 1s) {
      Simulation cluster(1, 4, 1);
      for (std::uint32_t node = 0; node < 4; ++node) cluster.SetTaskBytes(NodeId{node}, kGiB);
      cluster.Submit(ByDepth({rounds, child}), {.level = kLevelOfPrivateRuns}, List().Add(16, 1, 1, kGiB).forecast);
      cluster.RunFor(moment);
      cluster.Crash(lost, 6s);
      EXPECT_LT(RunToEnd(cluster), 45) << ToString(lost) << " at " << moment / 1ms;
    }
  }
}

TEST(PlacingByMemory, RunsThatWaitForLostDataDoNotKeepEachOtherFromMakingIt) {
  const Script rounds = {{Op::kFork, 8}, {Op::kJoin}, {Op::kFork, 8}, {Op::kJoin}, {Op::kFork, 8}, {Op::kJoin}};
  Script child(40, {Op::kRead});
  child.insert(child.begin(), {Op::kCompute, 1000});
  child.push_back({Op::kWrite});
  for (std::uint32_t lost = 0; lost < 4; ++lost) {
    for (Duration moment = 1500ms; moment < 16s; moment += 1s) {
      Simulation cluster(1, 4, 1);
      for (std::uint32_t node = 0; node < 4; ++node) cluster.SetTaskBytes(NodeId{node}, kGiB);
      for (const char* user : {"a", "b", "c"}) {
        cluster.Submit(ByDepth({rounds, child}), {.user = user, .level = kLevelOfPrivateRuns},
                       List().Add(8, 1, 1, kGiB).forecast);
      }
      cluster.RunFor(moment);
      cluster.Crash(NodeId{lost}, 6s);
      EXPECT_LT(RunToEnd(cluster), 55) << lost << " at " << moment / 1ms;
    }
  }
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

Morning RunNight(std::uint64_t seed, bool has_history, Level level = kLevelOfPrivateRuns) {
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
    list.level = level;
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
  EXPECT_GT(surprising, 0.85);
  EXPECT_GT(usual, 0.85);
  EXPECT_GT((surprising + usual) / 2, 0.85);
}

TEST(LongestFirst, ItDoesSoAtALevelWithoutPreemption) {
  for (const std::uint64_t seed : {1, 2}) {
    EXPECT_GT(RunNight(seed, /*has_history=*/true, kLevelOfLists).efficiency, 0.85) << seed;
  }
}

// Closer to `make whole-night`: it has jobs of short tasks in two rounds, checkpoints that are as rare, and all three
// kinds of fault.
class FullNight {
 public:
  FullNight(std::uint64_t seed, bool has_history, Duration checkpoint_interval) : random_(seed), cluster_(seed, 16, 2) {
    cluster_.ShareCores();
    cluster_.SaveResults();
    cluster_.SetCheckpointInterval(checkpoint_interval);
    for (List& list : DrawNight(random_)) {
      for (const double seconds : list.seconds) work_s_ += seconds;
      // As for a real list, whose tests have names.
      if (!has_history) std::ranges::fill(list.forecast.children, Effort());
      jobs_.push_back(&list.Submit(cluster_, DrawTicket()));
      if (jobs_.size() % 3 == 0) SubmitRounds(jobs_.size() == 30 ? 1000 : 100);
      cluster_.RunFor(50ms);
    }
  }

  void RunAndPrint() {
    std::multimap<const Job*, std::pair<Time, TimeLeft>> estimates;
    while (!cluster_.AllEnded() && cluster_.now() < 1h) {
      cluster_.RunFor(10s);
      for (const Job* job : jobs_) estimates.insert({job, {cluster_.now(), EstimateFor(cluster_, *job)}});
      const NodeId victim{static_cast<std::uint32_t>(random_() % 16)};
      const std::uint64_t kind = random_() % 3;
      if (kind == 0) cluster_.Crash(victim, 10s);
      if (kind == 1) cluster_.Pause(victim, 10s);
      if (kind == 2) cluster_.Isolate(victim, 10s);
      cluster_.RunFor(10s);
    }
    std::ranges::sort(jobs_, {}, &Job::ended_at);
    const Time end = jobs_.back()->ended_at;
    std::array<std::vector<double>, 2> errors;
    for (const auto& [job, estimate] : estimates) {
      const auto& [when, left] = estimate;
      if (left.run_s == 0) continue;
      errors[0].push_back(std::abs(std::log(left.run_s / Seconds(job->ended_at - when))));
      errors[1].push_back(std::abs(std::log(left.cluster_s / Seconds(end - when))));
    }
    for (std::vector<double>& some : errors) std::ranges::sort(some);
    double computed_s = 0;
    for (const Job* job : jobs_) computed_s += Seconds(job->computed);
    const int resumed =
        std::accumulate(jobs_.begin(), jobs_.end(), 0, [](int sum, auto* job) { return sum + job->resumed; });
    fmt::print(stderr, "resumed {} ", resumed);
    fmt::print(stderr, "efficiency {:.3f} median {:.0f} repeated {:.4f} job_off_by {:.2f} night_off_by {:.2f}\n",
               work_s_ / 32 / Seconds(end), Seconds(jobs_[jobs_.size() / 2]->ended_at), (computed_s / work_s_) - 1,
               std::exp(errors[0].at(errors[0].size() / 2)), std::exp(errors[1].at(errors[1].size() / 2)));
  }

 private:
  RunTicket DrawTicket() {
    std::discrete_distribution<> user(20, 0, 20, [](double rank) { return std::pow(rank + 0.5, -1.5); });
    return {.lead = NodeId{static_cast<std::uint32_t>(random_() % 16)},
            .user = std::to_string(user(random_)),
            .level = kLevelOfPrivateRuns};
  }

  void SubmitRounds(std::uint32_t width) {
    const Op fork{.kind = Op::kFork, .amount = width};
    const Op join{.kind = Op::kJoin};
    jobs_.push_back(
        &cluster_.Submit(ByDepth({{fork, join, fork, join}, {{.kind = Op::kCompute, .amount = 225}}}), DrawTicket()));
    work_s_ += 2 * width * 0.225;
  }

  std::mt19937_64 random_;
  Simulation cluster_;
  std::vector<const Job*> jobs_;
  double work_s_ = 0;
};

// For journal/where-the-cores-go.md.
TEST(LongestFirst, DISABLED_PrintFullNights) {
  for (const bool has_history : {true, false}) {
    for (std::uint64_t seed = 1; seed <= 12; ++seed) FullNight(seed, has_history, 25s).RunAndPrint();
  }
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
