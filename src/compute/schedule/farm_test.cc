// Nights on machines of many slots, of which some are slow, and nights with no history. All times are simulated.

#include <gtest/gtest.h>

#include <random>

#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// A list, with what its tests take tonight.
struct List {
  std::vector<double> seconds;
  Forecast forecast;

  List& AddKnown(int count, double length, double expected) {
    seconds.insert(seconds.end(), count, length);
    forecast.children.resize(seconds.size(), {.time = std::chrono::duration_cast<Duration>(expected * 1s)});
    forecast.kinds.resize(seconds.size(), Kinds::kNone);
    return *this;
  }

  List& AddUnknown(int count, double length, std::uint32_t kind) {
    AddKnown(count, length, 0);
    std::fill(forecast.kinds.end() - count, forecast.kinds.end(), kind);
    return *this;
  }

  const Job& Submit(Simulation& cluster, RunTicket ticket = {}) const {
    ticket.level = kLevelOfFindings;
    const auto program = [seconds = seconds](const TaskId& task) -> Script {
      if (task.is_root()) {
        return {{.kind = Op::kFork, .amount = static_cast<std::uint32_t>(seconds.size())}, {.kind = Op::kJoin}};
      }
      return {{.kind = Op::kCompute, .amount = static_cast<std::uint32_t>(1000 * seconds[task.number()])}};
    };
    return cluster.Submit(program, std::move(ticket), forecast);
  }
};

void ExpectRightAnswer(Simulation& cluster, const Job& job) {
  ASSERT_TRUE(cluster.RunUntil([&] { return job.ending.has_value(); }, 1h));
  const Ending ending = job.ending.value_or(Error());
  ASSERT_TRUE(std::holds_alternative<Answer>(ending)) << std::get<Error>(ending).message;
  EXPECT_EQ(*std::get<Answer>(ending).bytes, *RunSerially(job.program).bytes);
}

struct Cluster : Simulation {
  Cluster(std::uint32_t nodes, std::uint32_t slots, std::uint64_t seed = 1) : Simulation(seed, nodes, slots) {
    ShareCores();
    SetCheckpointInterval(10h);
  }
};

TEST(SlowNodes, TestsOfANodeThatLosesTwoFifthsOfItsTimeGoOnWhereSlotsComeFree) {
  for (const double expected : {100, 50}) {
    for (const NodeId slow : {NodeId{0}, NodeId{1}, NodeId{3}}) {
      Cluster cluster(4, 4);
      cluster.Slow(slow, 1 / 0.6);
      const Job& job = List().AddKnown(10, 100, expected).AddKnown(6, 20, 20).Submit(cluster);
      ExpectRightAnswer(cluster, job);
      EXPECT_LT(job.ended_at, 120s) << ToString(slow);  // They would take 167 s there.
      EXPECT_LT(job.computed, 1120s * 1.05);
    }
  }
}

TEST(SlowNodes, NothingIsRepeatedIfAllAreAsSlow) {
  Cluster cluster(4, 4);
  for (std::uint32_t node = 0; node < 4; ++node) cluster.Slow(NodeId{node}, 3);
  const Job& job = List().AddKnown(10, 100, 100).AddKnown(6, 20, 20).Submit(cluster);
  ExpectRightAnswer(cluster, job);
  EXPECT_EQ(job.computed, 1120s);
}

TEST(SlowNodes, TheyKeepTestsThatWillEndBeforeTheRestOfTheWork) {
  Cluster cluster(4, 4);
  cluster.Slow(NodeId{2}, 2);
  const Job& job = List().AddKnown(400, 10, 10).Submit(cluster);
  ExpectRightAnswer(cluster, job);
  EXPECT_LE(job.resumed, 8);
  EXPECT_LT(job.ended_at, 300s);  // The other three alone would take 340.
}

// Its root works between rounds of short tasks.
const Job& SubmitRounds(Simulation& cluster, std::uint32_t rounds, std::uint32_t width) {
  Script root;
  for (std::uint32_t round = 0; round < rounds; ++round) {
    root.insert(root.end(),
                {{.kind = Op::kFork, .amount = width}, {.kind = Op::kCompute, .amount = 1000}, {.kind = Op::kJoin}});
  }
  return cluster.Submit(ByDepth({root, {{.kind = Op::kCompute, .amount = 100}}}), {.level = kLevelOfFindings});
}

TEST(SlowNodes, OneThatLeadsALargeJobGivesItUpEarly) {
  for (const auto& [slow, width, moves] :
       {std::tuple(NodeId{0}, 3000U, true), {NodeId{1}, 3000U, false}, {NodeId{0}, 30U, false}}) {
    Cluster cluster(4, 8);
    cluster.Slow(slow, 4);
    const Job& job = SubmitRounds(cluster, 4, width);
    ExpectRightAnswer(cluster, job);
    EXPECT_EQ(job.ticket.lead != NodeId{0}, moves) << ToString(slow) << " " << width;
  }
}

TEST(RandomFaults, ChangeNoAnswerOfListsOnMachinesWhoseSpeedsChange) {
  int resumed = 0;
  simulation::ForEachSeed(30, [&](std::uint64_t seed) {
    const auto nodes = static_cast<std::uint32_t>(2 + (seed % 4));
    Cluster cluster(nodes, 1 + (seed % 3), seed);
    cluster.SetCheckpointInterval(20s);
    std::vector<const Job*> jobs;
    for (int turn = 0; turn < 4; ++turn) {
      List list;
      for (std::uint32_t kind = 0; kind < 4; ++kind) {
        const auto count = static_cast<int>(1 + cluster.Below(3));
        const auto length = static_cast<double>(1 + cluster.Below(30));
        cluster.Below(2) == 0 ? list.AddUnknown(count, length, kind) : list.AddKnown(count, length, length / 2);
      }
      const auto lead = NodeId(cluster.Below(nodes));
      cluster.RunUntil([&] { return cluster.up(lead); }, 100s);
      jobs.push_back(&list.Submit(cluster, {.lead = lead, .user = std::to_string(cluster.Below(2))}));
      cluster.Slow(NodeId(cluster.Below(nodes)), static_cast<double>(1 + cluster.Below(5)));
      cluster.RunFor(cluster.dice().Below(20s));
      cluster.InjectFault(nodes);
    }
    for (const Job* job : jobs) {
      ExpectRightAnswer(cluster, *job);
      resumed += job->resumed;
    }
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.AllForgotten(); }, 300s)) << "a run was never freed";
  });
  RecordProperty("resumed", resumed);
}

TEST(Preemption, AYoungTestsCheckpointIsSentOnlyToWhereItGoesOn) {
  Cluster cluster(4, 2);
  const Job& low = List().AddKnown(8, 100, 100).Submit(cluster);
  cluster.RunFor(3s);
  const Job& high = List().AddKnown(8, 20, 20).Submit(cluster, {.priority = 1});
  ExpectRightAnswer(cluster, high);
  ExpectRightAnswer(cluster, low);
  EXPECT_EQ(low.computed, 800s);
  EXPECT_EQ(low.resumed, 8);
  EXPECT_LE(low.checkpoints_sent, 8);
}

TEST(FirstNights, TheSeedsOfALongTestDoNotWaitForTheShortOnesBeforeThem) {
  Cluster cluster(4, 2);
  const Job& job = List().AddUnknown(100, 2, 0).AddUnknown(100, 2, 1).AddUnknown(4, 100, 2).Submit(cluster);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 110s);  // In the list's order, 150.
  EXPECT_EQ(job.computed, 800s);
}

TEST(FirstNights, NorForEarlierJobs) {
  Cluster cluster(4, 2);
  for (std::uint32_t job = 0; job < 10; ++job) List().AddUnknown(20, 2, 0).Submit(cluster, {.lead = NodeId{job % 4}});
  cluster.RunFor(1s);
  const Job& job = List().AddUnknown(20, 2, 0).AddUnknown(4, 100, 1).Submit(cluster);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 135s);  // With the smallest job first, 150.
}

TEST(FirstNights, TinyTestsAreStillLentInBatches) {
  Cluster cluster(4, 2);
  List list;
  for (std::uint32_t kind = 0; kind < 100; ++kind) list.AddUnknown(200, 0.001, kind);
  const Job& job = list.Submit(cluster);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 4s);
  EXPECT_LT(cluster.traffic(NodeId{0}).messages_received, 3000);
}

// The night of journal/where-the-time-goes.md, on a fifth of its machines.
class Farm {
 public:
  struct Shape {
    bool has_history = true;
    bool has_seeds = false;  // Each list has a few tests of many seeds, which are alike. Otherwise no two are.
    double slowness = 1;     // Of one machine.
    double limit_s = 135;
  };

  Farm(std::uint64_t seed, const Shape& shape) : shape_(shape), random_(seed), cluster_(seed, kNodes, kSlots) {
    cluster_.ShareCores();
    cluster_.SetCheckpointInterval(25s);
    cluster_.Slow(NodeId{3}, shape.slowness);
    std::discrete_distribution<> user(20, 0, 20, [](double rank) { return std::pow(rank + 0.5, -1.5); });
    while (work_s_ < shape.limit_s * kNodes * kSlots) {
      const NodeId lead{static_cast<std::uint32_t>(random_() % kNodes)};
      jobs_.push_back(&DrawList().Submit(cluster_, {.lead = lead, .user = std::to_string(user(random_))}));
      cluster_.RunFor(40ms);
    }
  }

  struct Morning {
    double over_limit = 0;
    double median_s = 0;  // Until a job ends.
    double repeated = 0;  // Of the work.
    int checkpoints_sent = 0;
  };

  Morning Run() {
    while (!cluster_.AllEnded() && cluster_.now() < 1h) cluster_.RunFor(1s);
    std::ranges::sort(jobs_, {}, &Job::ended_at);
    const double limit_s = work_s_ / (kSlots * (kNodes - 1 + (1 / shape_.slowness)));
    Morning morning{.over_limit = Seconds(jobs_.back()->ended_at) / limit_s,
                    .median_s = Seconds(jobs_[jobs_.size() / 2]->ended_at),
                    .repeated = -1};
    for (const Job* job : jobs_) {
      morning.repeated += Seconds(job->computed) / work_s_;
      morning.checkpoints_sent += job->checkpoints_sent;
    }
    return morning;
  }

 private:
  static constexpr std::uint32_t kNodes = 16;
  static constexpr std::uint32_t kSlots = 8;
  static constexpr double kLongestS = 116;

  double Lognormal(double median, double sigma) {
    return std::lognormal_distribution<>(std::log(median), sigma)(random_);
  }

  List DrawList() {
    std::uniform_real_distribution<> unit(-1, 1);
    const double boot = 2 + unit(random_);
    const int count = static_cast<int>(std::ceil(Lognormal(15, 1)));
    const int seeds = shape_.has_seeds ? 3 + static_cast<int>(random_() % 8) : count;
    List list;
    double usual = 0;
    for (int test = 0; test < count; ++test) {
      if (test % seeds == 0) usual = shape_.has_seeds ? Lognormal(1.1, 1.45) : 1.1;
      const double length = Lognormal(usual, shape_.has_seeds ? 0.35 : 1.5);
      const double exponent = unit(random_);
      const double change = random_() % 100 == 0 ? std::pow(10, std::copysign(1, exponent)) : std::exp2(exponent);
      const double tonight = std::min(boot + length, kLongestS);
      shape_.has_history ? list.AddKnown(1, tonight, std::min(boot + (length * change), kLongestS))
                         : list.AddUnknown(1, tonight, test / seeds);
      work_s_ += tonight;
    }
    return list;
  }

  Shape shape_;
  std::mt19937_64 random_;
  Simulation cluster_;
  std::vector<const Job*> jobs_;
  double work_s_ = 0;
};

// For journal/slow-machines.md.
TEST(Farm, DISABLED_PrintNights) {
  const std::map<std::string, Farm::Shape> shapes = {
      {"second", {}},
      {"second, withheld", {.slowness = 1.64}},
      {"second, a quarter", {.slowness = 4}},
      {"first", {.has_history = false, .limit_s = 170}},
      {"first, with seeds", {.has_history = false, .has_seeds = true, .limit_s = 170}}};
  for (const auto& [name, shape] : shapes) {
    simulation::ForEachSeed(12, [&](std::uint64_t seed) {
      const Farm::Morning morning = Farm(seed, shape).Run();
      fmt::print(stderr, "{}: over_limit {:.3f} median {:.0f} repeated {:.4f} checkpoints_sent {}\n", name,
                 morning.over_limit, morning.median_s, morning.repeated, morning.checkpoints_sent);
    });
  }
}

}  // namespace
}  // namespace tine::schedule::testing
