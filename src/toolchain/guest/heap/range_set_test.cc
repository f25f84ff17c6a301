#include "toolchain/guest/heap/range_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tine::guest {
namespace {

Ranges RangesOf(const std::vector<bool>& members) {
  Ranges ranges;
  for (Address address = 0; address < members.size(); ++address) {
    if (!members[address]) continue;
    if (ranges.empty() || ranges.back().end != address) ranges.push_back({address, address});
    ++ranges.back().end;
  }
  return ranges;
}

TEST(RangeSet, AgreesWithOneBitForEachAddress) {
  std::mt19937 random(1);
  RangeSet set(std::pmr::get_default_resource());
  std::vector<bool> model(220);
  for (int step = 0; step < 20'000; ++step) {
    const Address begin = random() % 200;
    const Range range = {begin, begin + 1 + random() % 20};
    const auto bits = std::ranges::subrange(model.begin() + range.begin, model.begin() + range.end);
    ASSERT_EQ(set.Overlaps(range), std::ranges::count(bits, true) != 0);

    const bool adding = random() % 2 == 0;
    adding ? static_cast<void>(set.Add(range)) : set.Remove(range);
    std::fill(bits.begin(), bits.end(), adding);
    ASSERT_EQ(set.ToVector(), RangesOf(model));
    ASSERT_EQ(set.total_bytes(), std::ranges::count(model, true));
    ASSERT_EQ(set.by_size().size(), set.by_address().size());
  }
}

TEST(RangeSet, TakesFromTheSmallestRangeThatFits) {
  RangeSet set(std::pmr::get_default_resource());
  for (const Range range : {Range{0, 50}, Range{60, 70}, Range{80, 100}}) set.Add(range);
  EXPECT_EQ(set.Take(15), (Range{80, 95}));
  EXPECT_TRUE(set.Take(51).empty());
  EXPECT_EQ(set.largest(), (Range{0, 50}));
}

}  // namespace
}  // namespace tine::guest
