#include "toolchain/guest/skip/sleepers.h"

#include <algorithm>
#include <utility>

namespace tine::guest::skip {
namespace {

// In the units of a chunk's weight. They are below what was timed, since a chunk that was busy in a trial may be idle
// soon after. See journal/skipping.md.
constexpr std::uint64_t kTurnCost = 120;
constexpr std::uint64_t kRunCost = 30;
constexpr std::uint64_t kComparingCost = 15;
constexpr std::uint64_t kWindowCost = 8;
constexpr std::uint64_t kWatchCost = 40;
constexpr std::uint64_t kSurpriseCost = 20;
// Of the cost of running everything. Estimates have been about 20 points below the times.
constexpr std::uint64_t kMostPercent = 80;
constexpr int kRounds = 6;

class Estimate {
 public:
  explicit Estimate(const Wiring& wiring) : wiring_(wiring), sleepers_(AllThatCanSleep(wiring)) {}

  // Each cost of comparing is shared among the sleepers that need it. Returns the sum, and makes those busy that do not
  // save their share.
  std::uint64_t DropCostlySleepers() {
    PrivateVector<std::uint64_t> shares(sleepers_.size());
    std::uint64_t total = 0;
    for (const Segment* segment : wiring_.segments) total += segment->turns * kTurnCost;
    const auto share = [&](const Wiring::Line& line, std::uint64_t cost) {
      const std::uint64_t users = SleepersOn(line);
      if (users == 0) return;
      total += cost;
      for (const Wiring::Edge& edge : wiring_.EdgesOf(line)) shares[edge.chunk] += cost / users;
    };
    PrivateVector<const Segment*> last_watcher(wiring_.exposed.size());
    for (std::size_t flag = 0; flag < sleepers_.size(); ++flag) {
      const Wiring::Node& node = wiring_.nodes[flag];
      if (node.segment == nullptr) continue;
      const std::uint64_t runs = RunsOf(flag);
      const auto windows = std::ranges::count_if(node.outputs, [&](auto& line) { return SleepersOn(line) != 0; });
      for (const Wiring::Line& line : node.outputs)
        share(line, runs * (kWindowCost + (kComparingCost / std::max(windows, 1L))));
      for (const std::uint32_t line : node.exposed_written) share(wiring_.exposed[line], runs * kWatchCost);
      for (const std::uint32_t line : node.exposed_used) {
        if (sleepers_[flag] != 0 && std::exchange(last_watcher[line], node.segment) != node.segment)
          share(wiring_.exposed[line], (node.segment->turns + node.segment->later_polls) * kWatchCost);
      }
      total += (runs * (WeightOf(flag) + kRunCost)) + SurprisesOf(flag);
    }
    for (std::size_t flag = 0; flag < sleepers_.size(); ++flag) {
      if (sleepers_[flag] == 0) continue;
      const std::uint64_t saving = (wiring_.nodes[flag].segment->turns - RunsOf(flag)) * (WeightOf(flag) + kRunCost);
      if (saving < shares[flag] + SurprisesOf(flag)) sleepers_[flag] = 0;
    }
    return total;
  }

  std::uint64_t CostOfRunningAll() const {
    std::uint64_t total = 0;
    for (const Segment* segment : wiring_.segments) {
      for (const Details& details : segment->details) total += segment->turns * details.described().weight;
    }
    return total;
  }

  Sleepers& sleepers() { return sleepers_; }

 private:
  std::uint64_t SleepersOn(const Wiring::Line& line) const {
    return std::ranges::count_if(wiring_.EdgesOf(line), [&](auto& edge) { return sleepers_[edge.chunk] != 0; });
  }

  std::uint64_t RunsOf(std::size_t flag) const {
    const Segment& segment = *wiring_.nodes[flag].segment;
    return sleepers_[flag] != 0 ? segment.chunks[flag - segment.first_flag].runs : segment.turns;
  }

  std::uint64_t WeightOf(std::size_t flag) const {
    const Segment& segment = *wiring_.nodes[flag].segment;
    return segment.details[flag - segment.first_flag].described().weight;
  }

  // The processor expects it to do what it mostly does.
  std::uint64_t SurprisesOf(std::size_t flag) const {
    return kSurpriseCost * std::min(RunsOf(flag), wiring_.nodes[flag].segment->turns - RunsOf(flag));
  }

  const Wiring& wiring_;
  Sleepers sleepers_;
};

}  // namespace

Sleepers AllThatCanSleep(const Wiring& wiring) {
  Sleepers sleepers(wiring.nodes.size());
  for (const Segment* segment : wiring.segments) {
    for (std::size_t i = 0; i < segment->chunks.size(); ++i)
      sleepers[segment->first_flag + i] = segment->chunks[i].is_call ? 0 : 1;
  }
  return sleepers;
}

Choice ChooseSleepers(const Wiring& wiring) {
  Estimate estimate(wiring);
  std::uint64_t cost = 0;
  for (int round = 0; round < kRounds; ++round) cost = estimate.DropCostlySleepers();
  return {std::move(estimate.sleepers()), 100 * cost < kMostPercent * estimate.CostOfRunningAll()};
}

}  // namespace tine::guest::skip
