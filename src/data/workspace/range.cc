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

RangeSet RangeSet::With(const RangeSet& other) const {
  RangeSet both;
  std::ranges::merge(Without(other).ranges, other.ranges, std::back_inserter(both.ranges), {}, &Range::begin,
                     &Range::begin);
  return both;
}

std::uint64_t RangeSet::InLine(Address line) const {
  std::uint64_t mask = 0;
  for (const Range& range : Overlapping({line, line + 64})) {
    const Range part = range.Intersect({line, line + 64});
    if (!part.empty()) mask |= ~0ULL >> (64 - part.size()) << (part.begin - line);
  }
  return mask;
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
