#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "abi/layout.h"
#include "base/fields.h"

namespace tine {

using abi::Address;
using abi::kBlockBytes;

enum class BlockIndex : std::uint32_t {};  // An address, divided by kBlockBytes.

constexpr BlockIndex BlockOf(Address address) { return static_cast<BlockIndex>(address / kBlockBytes); }
constexpr Address StartOf(BlockIndex block) { return static_cast<Address>(block) * kBlockBytes; }
constexpr BlockIndex operator+(BlockIndex block, std::uint32_t count) {
  return static_cast<BlockIndex>(static_cast<std::uint32_t>(block) + count);
}

// A range of the addresses that a task can write.
struct Range : abi::Range {
  Range() = default;
  Range(Address first, Address last) : abi::Range{first, last} {}
  Range(const abi::Range& range) : abi::Range(range) {}  // NOLINT(google-explicit-constructor)
  TINE_FIELDS(begin, end)
  bool Valid() const { return begin <= end && end <= abi::kMarksOffset; }

  Range Intersect(const Range& other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
};

inline Range RangeOf(BlockIndex block) { return {StartOf(block), StartOf(block) + kBlockBytes}; }

// Sorted, disjoint ranges.
struct RangeSet {
  std::vector<Range> ranges;
  TINE_FIELDS(ranges)
  bool Valid() const;

  // Those that share a byte with `range`.
  std::span<const Range> Overlapping(const Range& range) const;
  RangeSet Without(const RangeSet& other) const;
};

}  // namespace tine
