// Set cover. See journal/ranking.md.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <cstdint>
#include <span>
#include <vector>

namespace tine {

using PointSet = boost::dynamic_bitset<>;

struct FewestSets {
  // A few seconds' worth, in words of sets that are compared. It is no time, so that the choice is always the same.
  static constexpr std::uint64_t kUsualWork = 1'000'000'000;

  // The sets have one size. Of two that are as good, it prefers the earlier.
  static FewestSets Find(std::span<const PointSet> sets, std::uint64_t most_work = kUsualWork);

  struct Chosen {
    std::size_t set;
    std::uint64_t added_points;  // To those before it.
  };
  // Together they have every point that any set has, and none can be left out. Each adds the most that it can.
  std::vector<Chosen> chosen;
  bool is_proved = false;  // That no fewer would do. Otherwise the search ran out of work.
};

}  // namespace tine
