#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "abi/layout.h"
#include "base/fields.h"
#include "data/workspace/mask.h"

namespace tine {

using abi::Address;
using abi::kBlockBytes;

enum class BlockIndex : std::uint32_t {};  // An address, divided by kBlockBytes.

constexpr BlockIndex BlockOf(Address address) { return static_cast<BlockIndex>(address / kBlockBytes); }
constexpr Address StartOf(BlockIndex block) { return static_cast<Address>(block) * kBlockBytes; }
constexpr BlockIndex operator+(BlockIndex block, std::uint32_t count) {
  return static_cast<BlockIndex>(static_cast<std::uint32_t>(block) + count);
}
constexpr BlockIndex operator-(BlockIndex block, std::uint32_t count) { return block + -count; }
constexpr BlockIndex& operator++(BlockIndex& block) { return block = block + 1; }

// A range of the addresses that a task can write.
struct Range : abi::Range {
  Range() = default;
  Range(Address first, Address last) : abi::Range{first, last} {}
  Range(const abi::Range& range) : abi::Range(range) {}  // NOLINT(google-explicit-constructor)
  TINE_FIELDS(begin, end)
  bool Valid() const { return begin <= end && end <= abi::kMemoryLimit; }

  Range Intersect(const Range& other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }

  // The blocks that it touches are those from first_block() up to end_block().
  BlockIndex first_block() const { return BlockOf(begin); }
  BlockIndex end_block() const { return empty() ? first_block() : BlockOf(end - 1) + 1; }
  // Its part of one of those blocks, as offsets from the start of that block.
  std::pair<std::uint32_t, std::uint32_t> OffsetsIn(BlockIndex block) const {
    const Address start = StartOf(block);
    return {std::max(begin, start) - start, std::min(end, start + kBlockBytes) - start};
  }
};

inline Range RangeOf(BlockIndex block) { return {StartOf(block), StartOf(block) + kBlockBytes}; }

// Sorted, disjoint ranges.
struct RangeSet {
  std::vector<Range> ranges;
  TINE_FIELDS(ranges)
  bool Valid() const;

  // Those that share a byte with `range`.
  std::span<const Range> Overlapping(const Range& range) const;
  bool Touches(BlockIndex block) const { return !Overlapping(RangeOf(block)).empty(); }
  // Whether one of them has all of `range`.
  bool Contains(const Range& range) const {
    const std::span<const Range> some = Overlapping(range);
    return some.size() == 1 && some[0].Intersect(range) == range;
  }
  RangeSet Without(const RangeSet& other) const;
  RangeSet With(const RangeSet& other) const;
  Bitmap In(BlockIndex block) const;
  // A bit for each of the 64 bytes from there on.
  std::uint64_t InLine(Address line) const;

  // Calls `visit(block, mask)` for each range's part of each block, in order.
  void ForEachBlock(auto visit) const {
    for (const Range& range : ranges) {
      for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) {
        const auto [begin, end] = range.OffsetsIn(block);
        visit(block, Mask::Span(begin, end));
      }
    }
  }
};

}  // namespace tine
