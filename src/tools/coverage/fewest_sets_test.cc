#include "tools/coverage/fewest_sets.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace tine {
namespace {

std::vector<PointSet> RandomSets(unsigned seed, std::size_t most_sets, std::size_t most_points) {
  std::mt19937 random(seed);
  std::vector<PointSet> sets(1 + random() % most_sets, PointSet(1 + random() % most_points));
  const unsigned percent = 5 + random() % 50;
  for (PointSet& set : sets) {
    for (std::size_t point = 0; point < set.size(); ++point) set[point] = random() % 100 < percent;
  }
  return sets;
}

PointSet UnionOf(const std::vector<PointSet>& sets, const auto& is_among) {
  PointSet all(sets.front().size());
  for (std::size_t i = 0; i < sets.size(); ++i) {
    if (is_among(i)) all |= sets[i];
  }
  return all;
}

void ExpectCoverWithNoneToSpare(const std::vector<PointSet>& sets, const FewestSets& found) {
  const PointSet all = UnionOf(sets, [](std::size_t /*set*/) { return true; });
  const auto is_chosen = [&](std::size_t set) {
    return std::ranges::count(found.chosen, set, &FewestSets::Chosen::set) > 0;
  };
  PointSet so_far(all.size());
  for (const auto& [set, added_points] : found.chosen) {
    EXPECT_EQ(added_points, (sets[set] - so_far).count());
    so_far |= sets[set];
    EXPECT_NE(UnionOf(sets, [&](std::size_t other) { return other != set && is_chosen(other); }), all);
  }
  EXPECT_EQ(so_far, all);
}

TEST(FewestSets, ChoosesAsFewAsTryingEveryChoiceDoes) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    const std::vector<PointSet> sets = RandomSets(seed, 11, 70);
    const PointSet all = UnionOf(sets, [](std::size_t /*set*/) { return true; });
    int fewest = INT_MAX;
    for (unsigned choice = 0; choice < 1U << sets.size(); ++choice) {
      if (UnionOf(sets, [&](std::size_t set) { return (choice >> set & 1) != 0; }) != all) continue;
      fewest = std::min(fewest, std::popcount(choice));
    }
    const FewestSets found = FewestSets::Find(sets);
    EXPECT_TRUE(found.is_proved);
    EXPECT_EQ(std::ssize(found.chosen), fewest);
    ExpectCoverWithNoneToSpare(sets, found);
  }
}

TEST(FewestSets, StillCoversAllWhenItRunsOutOfWork) {
  unsigned unproved = 0;
  for (unsigned seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const std::vector<PointSet> sets = RandomSets(seed, 100, 300);
    const FewestSets found = FewestSets::Find(sets, /*most_work=*/seed * 1000ULL);
    unproved += found.is_proved ? 0 : 1;
    ExpectCoverWithNoneToSpare(sets, found);
  }
  EXPECT_GT(unproved, 50);
}

}  // namespace
}  // namespace tine
