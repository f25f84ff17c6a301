#include "toolchain/guest/heap/range_set.h"

#include <algorithm>

namespace tine::guest {

Range RangeSet::Add(Range range) {
  if (range.empty()) return range;
  auto next = by_address_.lower_bound({0, range.begin});
  while (next != by_address_.end() && next->begin <= range.end) {
    range = {std::min(range.begin, next->begin), std::max(range.end, next->end)};
    next = Erase(next);
  }
  Insert(next, range);
  return range;
}

void RangeSet::Remove(Range range) {
  if (range.empty()) return;
  auto next = by_address_.upper_bound({0, range.begin});
  while (next != by_address_.end() && next->begin < range.end) {
    const Range cut = *next;
    next = Erase(next);
    Insert(next, {cut.begin, range.begin});
    Insert(next, {range.end, cut.end});
  }
}

Range RangeSet::Take(std::uint64_t size_bytes) {
  const auto fit = by_size_.lower_bound({0, size_bytes});
  if (fit == by_size_.end()) return {};
  const Range taken = {fit->begin, fit->begin + size_bytes};
  Remove(taken);
  return taken;
}

bool RangeSet::Overlaps(Range range) const {
  const auto next = by_address_.upper_bound({0, range.begin});
  return next != by_address_.end() && next->begin < range.end;
}

Ranges RangeSet::Within(Range range) const {
  Ranges parts(by_address_.get_allocator());
  for (auto next = by_address_.upper_bound({0, range.begin}); next != by_address_.end() && next->begin < range.end;
       ++next) {
    parts.push_back({std::max(range.begin, next->begin), std::min(range.end, next->end)});
  }
  return parts;
}

void RangeSet::Insert(Iterator before, Range range) {
  if (range.empty()) return;
  by_address_.insert(before, range);
  by_size_.insert(range);
  total_bytes_ += range.size();
}

RangeSet::Iterator RangeSet::Erase(Iterator range) {
  total_bytes_ -= range->size();
  by_size_.erase(*range);
  return by_address_.erase(range);
}

}  // namespace tine::guest
