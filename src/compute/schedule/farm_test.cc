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

// The night of journal/where-the-time-goes.md, on a fifth of its machines.
class Farm {
 public:
  struct Shape {
    bool has_history = true;
    bool has_seeds = false;  // Each list has a few tests of many seeds, which are alike. Otherwise no two are.
    double slowness = 1;     // Of one machine.
  };

  Farm(std::uint64_t seed, const Shape& shape) : shape_(shape), random_(seed), cluster_(seed, kNodes, kSlots) {
    cluster_.ShareCores();
    cluster_.SetCheckpointInterval(25s);
    cluster_.Slow(NodeId{3}, shape.slowness);
    std::discrete_distribution<> user(20, 0, 20, [](double rank) { return std::pow(rank + 0.5, -1.5); });
    while (work_s_ < Knob("WORK", 170) * kNodes * kSlots) {
      const NodeId lead{static_cast<std::uint32_t>(random_() % kNodes)};
      jobs_.push_back(&DrawList().Submit(cluster_, {.lead = lead, .user = std::to_string(user(random_))}));
      cluster_.RunFor(40ms);
    }
  }

  void RunAndPrint() {
    while (!cluster_.AllEnded() && cluster_.now() < 1h) cluster_.RunFor(1s);
    std::ranges::sort(jobs_, {}, &Job::ended_at);
    double computed_s = 0;
    int resumed = 0;
    int copies = 0;
    for (const Job* job : jobs_) {
      computed_s += Seconds(job->computed);
      resumed += job->resumed;
      copies += job->checkpoints_sent;
    }
    const double limit_s = work_s_ / (kSlots * (kNodes - 1 + (1 / shape_.slowness)));
    fmt::print(stderr, "over_limit {:.3f} median {:.0f} repeated {:.4f} resumed {} copies {}\n",
               Seconds(jobs_.back()->ended_at) / limit_s, Seconds(jobs_[jobs_.size() / 2]->ended_at),
               (computed_s / work_s_) - 1, resumed, copies);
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
  Farm(Knob("SEED", 1), {Knob("HIST", 1) > 0, Knob("SEEDS", 0) > 0, Knob("SLOW", 1)}).RunAndPrint();
}

}  // namespace
}  // namespace tine::schedule::testing
