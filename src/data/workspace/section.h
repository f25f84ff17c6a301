// A section is 16 aligned blocks: the partition by which scattered writes are checked and merged.
#pragma once

#include <bit>

#include "data/workspace/range.h"

namespace tine {

inline constexpr std::uint32_t kSectionBlocks = 16;
inline constexpr std::uint32_t kSectionBytes = kSectionBlocks * kBlockBytes;

enum class SectionIndex : std::uint32_t {};  // An address, divided by kSectionBytes.

inline constexpr SectionIndex kNoSection{UINT32_MAX};  // Above all others.

constexpr SectionIndex SectionOf(Address address) { return static_cast<SectionIndex>(address / kSectionBytes); }
constexpr SectionIndex SectionOf(BlockIndex block) { return SectionOf(StartOf(block)); }
constexpr Address StartOf(SectionIndex section) { return static_cast<Address>(section) * kSectionBytes; }
inline Range RangeOf(SectionIndex section) { return {StartOf(section), StartOf(section) + kSectionBytes}; }
// A block's position in its section, and the reverse.
constexpr std::uint32_t PositionOf(BlockIndex block) { return std::to_underlying(block) % kSectionBlocks; }
constexpr BlockIndex BlockAt(SectionIndex section, std::uint32_t position) {
  return BlockOf(StartOf(section)) + position;
}

// A set of the blocks of one section, a bit for each position.
using Blocks = std::uint16_t;

constexpr Blocks OnlyAt(std::uint32_t position) { return static_cast<Blocks>(1U << position); }
constexpr bool Has(Blocks blocks, std::uint32_t position) { return (blocks & OnlyAt(position)) != 0; }
// Those that hold the offsets from `begin` up to `end`, which differ.
constexpr Blocks BlocksOf(std::uint32_t begin, std::uint32_t end) {
  return static_cast<Blocks>((2U << (end - 1) / kBlockBytes) - (1U << begin / kBlockBytes));
}

// For a range-based for: the positions in a set, in order.
struct PositionsIn {
  Blocks rest;

  PositionsIn begin() const { return *this; }
  static PositionsIn end() { return {0}; }
  std::uint32_t operator*() const { return std::countr_zero(rest); }
  void operator++() { rest &= rest - 1; }
  bool operator==(const PositionsIn&) const = default;
};

// Runs of one length at one distance, within one section. A column of a matrix is one stripe in each.
struct Stripe {
  std::uint32_t begin = 0;  // From the start of the section.
  std::uint32_t length = 0;
  std::uint32_t stride = 0;  // More than `length`; or 0, if there is one run.
  std::uint32_t runs = 1;

  std::uint32_t end() const { return begin + stride * (runs - 1) + length; }
  std::uint32_t bytes() const { return length * runs; }
  Stripe RunAt(std::uint32_t run) const { return {begin + run * stride, length}; }
  // The first run that ends after `offset`, or else `runs`.
  std::uint32_t FirstRunAfter(std::uint32_t offset) const {
    if (offset < begin + length) return 0;
    return runs == 1 ? 1 : std::min(runs, (offset - begin - length) / stride + 1);
  }
  Blocks blocks() const {
    if (stride <= kBlockBytes) return BlocksOf(begin, end());
    Blocks all = 0;
    for (std::uint32_t run = 0; run < runs; ++run) all |= RunAt(run).blocks();
    return all;
  }
  // Adds its bytes in the block at that position.
  void AddTo(std::uint32_t position, Bitmap& bitmap) const {
    const std::uint32_t start = position * kBlockBytes;
    const std::uint32_t stop = start + kBlockBytes;
    for (std::uint32_t run = FirstRunAfter(start); run < runs && RunAt(run).begin < stop; ++run) {
      bitmap.Set(std::max(RunAt(run).begin, start) - start, std::min(RunAt(run).end(), stop) - start);
    }
  }
};

// Of the mask of the block at that position.
void ForEachStripeOf(std::uint32_t position, const Mask& mask, auto&& visit) {
  mask.ForEachRuns([&](std::uint32_t begin, std::uint32_t length, std::uint32_t stride, std::uint32_t runs) {
    visit(Stripe{static_cast<std::uint32_t>(position * kBlockBytes + begin), length, stride, runs});
  });
}

}  // namespace tine
