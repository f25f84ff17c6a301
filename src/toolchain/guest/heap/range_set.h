#pragma once

#include <cstdint>
#include <memory_resource>
#include <set>
#include <tuple>
#include <vector>

#include "abi/layout.h"

namespace tine::guest {

using abi::Address;
using abi::Range;
using Ranges = std::pmr::vector<Range>;

// `unit` is a power of two.
constexpr std::uint64_t RoundDown(std::uint64_t value, std::uint64_t unit) { return value & ~(unit - 1); }
constexpr std::uint64_t RoundUp(std::uint64_t value, std::uint64_t unit) { return RoundDown(value + unit - 1, unit); }

// A set of addresses, held as ranges that neither overlap nor touch, and searchable by address or by size.
class RangeSet {
 public:
  struct ByAddress {
    bool operator()(Range a, Range b) const { return a.end < b.end; }
  };
  struct BySize {
    bool operator()(Range a, Range b) const { return std::tuple(a.size(), a.begin) < std::tuple(b.size(), b.begin); }
  };

  explicit RangeSet(std::pmr::memory_resource* memory) : by_address_(memory), by_size_(memory) {}
  // A copy is in the same memory as its original.
  RangeSet(const RangeSet& other) : RangeSet(other.by_address_.get_allocator().resource()) { *this = other; }
  RangeSet(RangeSet&&) = default;
  RangeSet& operator=(const RangeSet&) = default;
  RangeSet& operator=(RangeSet&&) = default;

  // Returns the range of the set that now holds `range`.
  Range Add(Range range);
  void Remove(Range range);
  // Removes the start of the smallest range that is big enough, and returns it. Empty if there is none.
  Range Take(std::uint64_t size_bytes);

  bool Overlaps(Range range) const;
  bool Contains(Range range) const {
    const auto holder = by_address_.lower_bound(range);
    return holder != by_address_.end() && holder->begin <= range.begin;
  }
  // The parts of the set that lie in `range`.
  Ranges Within(Range range) const;
  Range largest() const { return by_size_.empty() ? Range{} : *by_size_.rbegin(); }
  std::uint64_t total_bytes() const { return total_bytes_; }
  const std::pmr::set<Range, ByAddress>& by_address() const { return by_address_; }
  const std::pmr::set<Range, BySize>& by_size() const { return by_size_; }
  Ranges ToVector() const { return {by_address_.begin(), by_address_.end(), by_address_.get_allocator()}; }

 private:
  using Iterator = std::pmr::set<Range, ByAddress>::iterator;
  void Insert(Iterator before, Range range);
  Iterator Erase(Iterator range);

  std::pmr::set<Range, ByAddress> by_address_;
  std::pmr::set<Range, BySize> by_size_;
  std::uint64_t total_bytes_ = 0;
};

}  // namespace tine::guest
