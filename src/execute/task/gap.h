#pragma once

#include <boost/icl/interval_set.hpp>

#include "data/workspace/range.h"

namespace tine {

using Intervals = boost::icl::interval_set<Address>;

inline Intervals::interval_type IntervalOf(Range range) {
  return Intervals::interval_type::right_open(range.begin, range.end);
}
inline Range RangeOf(const Intervals::interval_type& interval) {
  return {boost::icl::first(interval), boost::icl::last_next(interval)};
}

// The most whole blocks around one, within some bounds, that touch nothing that is to be avoided. There are none if
// that block does.
class Gap {
 public:
  Gap(BlockIndex block, Range bounds) : block_(block), range_(bounds) {}

  BlockIndex block() const { return block_; }
  Range range() const { return range_.empty() ? Range() : range_; }

  void Avoid(Range used) {
    if (used.first_block() <= block_) range_.begin = std::max(range_.begin, StartOf(used.end_block()));
    if (used.end_block() > block_) range_.end = std::min(range_.end, StartOf(used.first_block()));
  }
  void Avoid(const Intervals& used) {
    const auto above = used.lower_bound(IntervalOf(RangeOf(block_)));
    if (above != used.end()) Avoid(RangeOf(*above));
    if (above != used.begin()) Avoid(RangeOf(*std::prev(above)));
  }
  // Each key of the map is the first of `count` blocks.
  void AvoidBlocks(const auto& map, std::uint32_t count = 1) {
    const auto avoid = [&](BlockIndex first) { Avoid(Range(StartOf(first), StartOf(first + count))); };
    const auto above = map.lower_bound(block_);
    if (above != map.end()) avoid(above->first);
    if (above != map.begin()) avoid(std::prev(above)->first);
  }

 private:
  BlockIndex block_;
  Range range_;
};

}  // namespace tine
