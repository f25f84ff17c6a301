#include "execute/task/picks.h"

namespace tine {

bool Picks::Collide(const RangeSet& blocks, std::uint64_t first_child) const {
  return std::ranges::any_of(blocks.ranges, [&](const Range& range) {
    const auto [first, last] = forked_.equal_range(Interval(range.begin, range.end));
    return std::any_of(first, last, [&](const auto& entry) { return entry.second > first_child; });
  });
}

}  // namespace tine
