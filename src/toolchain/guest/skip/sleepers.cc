#include "toolchain/guest/skip/sleepers.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>

namespace tine::guest::skip {
namespace {

std::uint64_t Knob(const char* name, std::uint64_t usual) { const char* t = getenv(name); return t ? atoi(t) : usual; }
// In the units of a chunk's weight. See journal/skipping.md.
#define kRunCost Knob("RUN", 30)
#define kComparingCost Knob("CMP", 15)
#define kWindowCost Knob("WIN", 8)
#define kSurpriseCost Knob("SUR", 20)
#define kMostPercent Knob("PCT", 90)
constexpr int kRounds = 6;

class Estimate {
 public:
  explicit Estimate(const Wiring& wiring) : wiring_(wiring), sleepers_(AllThatCanSleep(wiring)) {}

  // Each cost of comparing is shared among the sleepers that need it. Returns the sum, and makes those busy that do not
  // save their share.
  std::uint64_t DropCostlySleepers() {
    PrivateVector<std::uint64_t> shares(sleepers_.size());
    std::uint64_t total = 0;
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
      for (const Wiring::Line& line : node.outputs) share(line, runs * (win_ + (cmp_ / std::max(windows, 1L))));
      for (const std::uint32_t line : node.exposed_written) share(wiring_.exposed[line], runs * win_);
      for (const std::uint32_t line : node.exposed_used) {
        if (sleepers_[flag] != 0 && std::exchange(last_watcher[line], node.segment) != node.segment)
          share(wiring_.exposed[line], node.segment->polls * win_);
      }
      total += (runs * (WeightOf(flag) + run_)) + SurprisesOf(flag);
    }
    for (std::size_t flag = 0; flag < sleepers_.size(); ++flag) {
      if (sleepers_[flag] == 0) continue;
      const std::uint64_t saving = (wiring_.nodes[flag].segment->turns - RunsOf(flag)) * (WeightOf(flag) + run_);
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
  void Print(std::uint64_t cost) {
    double n = 0, runs = 0, work = 0, busy = 0, win = 0, rd = 0, polls = 0, turns = 0, calls = 0, trial = 0;
    for (std::size_t flag = 0; flag < sleepers_.size(); ++flag) {
      const Wiring::Node& node = wiring_.nodes[flag];
      if (!node.segment) continue;
      n += node.segment->turns; runs += RunsOf(flag); work += RunsOf(flag) * WeightOf(flag);
      trial += node.segment->chunks[flag - node.segment->first_flag].runs * WeightOf(flag);
      if (node.segment->chunks[flag - node.segment->first_flag].is_call) calls += node.segment->turns;
      if (!sleepers_[flag]) busy += RunsOf(flag) * WeightOf(flag);
      for (auto& line : node.outputs) if (SleepersOn(line)) win += RunsOf(flag), rd += 0;
    }
    for (auto* s : wiring_.segments) polls += s->polls * s->watches.size(), turns += s->turns;
    double all = CostOfRunningAll();
    fprintf(stderr, "per 2 steps: all %.0f cost %.2f trial %.2f work %.2f busy %.2f reached %.0f runs %.0f windows %.0f polls %.0f segments %.0f calls %.0f; edges %zu\n", all / 512, cost / all, trial / all, work / all, busy / all, n / 512, runs / 512, win / 512, polls / 512, turns / 512, calls / 512, wiring_.edges.size());
  }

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
    return sur_ * std::min(RunsOf(flag), wiring_.nodes[flag].segment->turns - RunsOf(flag));
  }

  const Wiring& wiring_;
  Sleepers sleepers_;
  std::uint64_t run_ = kRunCost, cmp_ = kComparingCost, win_ = kWindowCost, sur_ = kSurpriseCost;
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
  if (Knob("SAY", 0)) estimate.Print(cost);
  return {std::move(estimate.sleepers()), 100 * cost < kMostPercent * estimate.CostOfRunningAll()};
}

}  // namespace tine::guest::skip
