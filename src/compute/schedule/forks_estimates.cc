// The part of Forks that estimates how much is left. See journal/time-left.md.

#include <cmath>
#include <ranges>

#include "compute/schedule/forks.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr int kMostForksEstimated = 64;

Duration Bounded(Seconds time) {
  return std::chrono::duration_cast<Duration>(std::min<Seconds>(time, Remainder::kMost));
}

std::uint32_t WholeSeconds(Seconds time) { return std::chrono::ceil<std::chrono::seconds>(Bounded(time)).count(); }

}  // namespace

void Forks::UpdateEstimates() {
  struct Running {
    Seconds work{};
    std::int64_t count = 0;
  };
  std::map<const Fork*, Running> running;
  remainder_ = {};
  seconds_at_present_rate_ = 0;
  for (const auto& [task, loan] : loans_) {
    const Fork* fork = loan.worked || link_.now() - loan.lent > Effort::kLeastTime ? Find(task) : nullptr;
    if (fork == nullptr || task.is_root()) continue;
    if (loan.worked) running[fork] = {.work = running[fork].work + *loan.worked, .count = running[fork].count + 1};
    const Duration length = fork->order.LengthOf(fork->IndexOf(task));
    if (length == 0s && fork->pace.count() == 0) continue;
    const Duration expected = length > 0s ? length : fork->pace.work() / fork->pace.count();
    // One that is overdue is likely to go on for as long again.
    const Duration left = std::chrono::abs(expected - loan.worked.value_or(0s));
    remainder_.Add({.work = left, .longest = left});
  }
  for (const auto& [depth, id] : backlog_ | std::views::take(kMostForksEstimated)) {
    const Fork& fork = open_.at(id);
    const Seconds done = fork.pace.work() + running[&fork].work;
    const Duration mean = Bounded(done / std::max<std::int64_t>(fork.pace.count() + running[&fork].count, 1));
    const std::optional<std::uint32_t> next = fork.order.Next();
    if (fork.pace.count() == 0 && (!next || fork.order.LengthOf(*next) == 0s)) continue;
    remainder_.Add({.work = next ? fork.order.work() : Bounded(Seconds(mean) * boost::icl::length(fork.pending)),
                    .longest = next ? fork.order.Expected(*next).time : mean});
    const double slots = std::max<double>(done / std::max<Seconds>(link_.now() - fork.opened, 1ms), 1e-6);
    seconds_at_present_rate_ = Seconds(remainder_.work).count() / slots;
  }
}

// A run's share rises as others end, so it takes no longer than the whole cluster needs for all that it has.
TimeLeft Forks::EstimateTimeLeft() const {
  const Load& cluster = link_.node().cluster;
  const Seconds all = Seconds(std::max(cluster.remainder.work, remainder_.work)) / std::max(cluster.slots, 1U);
  const Seconds own = std::max<Seconds>(remainder_.longest, std::min(Seconds(seconds_at_present_rate_), all));
  return {.run_s = WholeSeconds(own),
          .cluster_s = WholeSeconds(std::max<Seconds>({own, all, cluster.remainder.longest}))};
}

}  // namespace tine::schedule
