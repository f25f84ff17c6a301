#include "tools/coverage/fewest_sets.h"

#include <algorithm>
#include <queue>

namespace tine {
namespace {

using Places = std::vector<std::size_t>;
using Chosen = FewestSets::Chosen;

std::uint64_t CountCommon(const PointSet& one, const PointSet& other) {
  thread_local PointSet common;  // It keeps its memory.
  common = one;
  return (common &= other).count();
}

constexpr auto kIsBetter = [](const Chosen& one, const Chosen& other) {
  return std::pair(one.added_points, other.set) > std::pair(other.added_points, one.set);
};

// A set's gain can only fall, so it is counted again only when it comes to the top.
std::vector<Chosen> ChooseGreedily(std::span<const PointSet> sets, const Places& among, PointSet open) {
  const auto is_worse = [](const Chosen& later, const Chosen& sooner) { return kIsBetter(sooner, later); };
  std::priority_queue<Chosen, std::vector<Chosen>, decltype(is_worse)> queue;
  for (const std::size_t set : among) queue.emplace(set, UINT64_MAX);
  std::vector<Chosen> chosen;
  while (!queue.empty()) {
    const Chosen top = queue.top();
    queue.pop();
    const std::uint64_t gain = CountCommon(sets[top.set], open);
    if (gain == top.added_points) {
      chosen.push_back(top);
      open -= sets[top.set];
    } else if (gain > 0) {
      queue.emplace(top.set, gain);
    }
  }
  return chosen;
}

void ForEachPoint(const PointSet& set, const auto& visit) {
  for (std::size_t point = set.find_first(); point != PointSet::npos; point = set.find_next(point)) visit(point);
}

// For each point of `open`: how many of those sets have it.
std::vector<std::uint32_t> CountHolders(std::span<const PointSet> sets, const Places& among, const PointSet& open) {
  std::vector<std::uint32_t> holders(open.size());
  for (const std::size_t set : among) ForEachPoint(sets[set] & open, [&](std::size_t point) { ++holders[point]; });
  return holders;
}

// It tries the last first.
void DropNeedless(std::span<const PointSet> sets, const PointSet& open, Places& chosen) {
  std::vector<std::uint32_t> holders = CountHolders(sets, chosen, open);
  for (std::size_t i = chosen.size(); i-- > 0;) {
    const PointSet own = sets[chosen[i]] & open;
    bool is_needed = false;
    ForEachPoint(own, [&](std::size_t point) { is_needed |= holders[point] == 1; });
    if (is_needed) continue;
    ForEachPoint(own, [&](std::size_t point) { --holders[point]; });
    chosen.erase(chosen.begin() + static_cast<std::ptrdiff_t>(i));
  }
}

// Branch and bound: one of the sets that have the rarest open point must be chosen.
class Search {
 public:
  Search(std::span<const PointSet> sets, std::uint64_t most_work, Places& best)
      : sets_(sets), work_left_(most_work), best_(best) {}

  // Whether it has tried everything.
  bool Run(const Places& among, const PointSet& open) {
    const std::vector<std::uint32_t> holders = CountHolders(sets_, among, open);
    ForEachPoint(open, [&](std::size_t point) { rarest_first_.push_back(point); });
    std::ranges::sort(rarest_first_, {}, [&](std::size_t point) { return std::pair(holders[point], point); });
    return Extend(among, open, 0);
  }

 private:
  static constexpr std::uint64_t kWorkOfAnySet = 32;
  static constexpr std::size_t kDeepest = 1000;

  // The least number of sets that could have so many points. `gains` has the largest first.
  static std::size_t LeastFor(std::uint64_t points, std::span<const Chosen> gains) {
    for (std::size_t count = 1; const Chosen& gain : gains) {
      if (gain.added_points >= points) return count;
      points -= gain.added_points;
      ++count;
    }
    return SIZE_MAX / 2;
  }

  bool Extend(const Places& among, const PointSet& open, std::size_t next_rarest) {
    if (open.none()) {
      if (path_.size() < best_.size()) best_ = path_;
      return true;
    }
    const std::uint64_t work = (1 + among.size()) * (open.num_blocks() + kWorkOfAnySet);
    if (work > work_left_ || path_.size() == kDeepest) return false;
    work_left_ -= work;
    std::vector<Chosen> gains;
    std::uint64_t most_gain = 0;
    for (const std::size_t set : among) {
      const std::uint64_t gain = CountCommon(sets_[set], open);
      if (gain > 0) gains.emplace_back(set, gain);
      most_gain = std::max(most_gain, gain);
    }
    // Most branches end here, and so need no sorting.
    if (most_gain == 0 || path_.size() + (open.count() + most_gain - 1) / most_gain >= best_.size()) return true;
    std::ranges::sort(gains, kIsBetter);
    const std::size_t least = path_.size() + LeastFor(open.count(), gains);
    while (!open[rarest_first_[next_rarest]]) ++next_rarest;
    Places untried;
    std::ranges::transform(gains, std::back_inserter(untried), &Chosen::set);
    for (const Chosen& gain : gains) {
      if (least >= best_.size()) break;
      if (!sets_[gain.set][rarest_first_[next_rarest]]) continue;
      std::erase(untried, gain.set);
      path_.push_back(gain.set);
      if (!Extend(untried, open - sets_[gain.set], next_rarest)) return false;
      path_.pop_back();
    }
    return true;
  }

  const std::span<const PointSet> sets_;
  std::uint64_t work_left_;
  Places& best_;
  Places rarest_first_;  // Points.
  Places path_;
};

}  // namespace

FewestSets FewestSets::Find(std::span<const PointSet> sets, std::uint64_t most_work) {
  if (sets.empty()) return {.is_proved = true};
  PointSet all(sets.front().size()), shared(all.size());
  for (const PointSet& set : sets) {
    shared |= all & set;
    all |= set;
  }
  // One that alone has some point is in every cover.
  Places needed, others;
  PointSet open = all;
  for (std::size_t set = 0; set < sets.size(); ++set) {
    const bool is_needed = !sets[set].is_subset_of(shared);
    (is_needed ? needed : others).push_back(set);
    if (is_needed) open -= sets[set];
  }
  Places best;
  std::ranges::transform(ChooseGreedily(sets, others, open), std::back_inserter(best), &Chosen::set);
  DropNeedless(sets, open, best);
  const bool is_proved = Search(sets, most_work, best).Run(others, open);
  DropNeedless(sets, open, best);
  best.insert(best.end(), needed.begin(), needed.end());
  return {ChooseGreedily(sets, best, all), is_proved};
}

}  // namespace tine
