#include "data/workspace/range.h"

namespace tine {

bool RangeSet::Valid() const {
  Address end = 0;
  for (const Range& range : ranges) {
    if (!range.Valid() || range.begin < end) return false;
    end = range.end;
  }
  return true;
}

std::span<const Range> RangeSet::Overlapping(const Range& range) const {
  const auto first = std::ranges::upper_bound(ranges, range.begin, {}, &Range::end);
  return {first, std::ranges::lower_bound(first, ranges.end(), range.end, {}, &Range::begin)};
}

RangeSet RangeSet::Without(const RangeSet& other) const {
  RangeSet rest;
  for (Range range : ranges) {
    for (const Range& hole : other.Overlapping(range)) {
      if (range.begin < hole.begin) rest.ranges.emplace_back(range.begin, hole.begin);
      range.begin = hole.end;
    }
    if (!range.empty()) rest.ranges.push_back(range);
  }
  return rest;
}

Bitmap RangeSet::In(BlockIndex block) const {
  Bitmap bitmap;
  for (const Range& range : Overlapping(RangeOf(block))) {
    const auto [begin, end] = range.OffsetsIn(block);
    bitmap.Set(begin, end);
  }
  return bitmap;
}

}  // namespace tine
