// The allocator's data in the heap itself. Rounding an allocation's address down finds its header.
#pragma once

#include <array>
#include <cstdint>

#include "toolchain/guest/heap/range_set.h"

namespace tine::guest {

// A quarter of a block, so that a task with a few sizes of object touches few blocks.
inline constexpr std::uint64_t kSpanBytes = abi::kBlockBytes / 4;

// Unlikely values, so that a wild pointer is recognised.
enum class SpanKind : std::uint32_t { kFreed = 0, kSmall = 0x5a11'c1a5, kLarge = 0x1a26'e0b1, kMixed = 0x3173'd0c5 };

// Objects of one size. Which are free is recorded here and not in them, so freeing one writes none of its bytes.
struct SmallSpan {
  SpanKind kind;
  std::uint8_t size_class;
  bool listed;  // On its owner's list of spans with room. A joined child's spans are not, until something is freed.
  std::uint16_t live;
  std::uint32_t words_with_room;  // One bit for each word of `free`.
  SmallSpan* previous;
  SmallSpan* next;
  std::array<std::uint64_t, 16> free;  // One bit for each object.
};

// A task's first small objects, of any sizes, one after another. None of its room is used twice.
struct MixedSpan {
  SpanKind kind;
  std::uint16_t live;
  std::uint16_t used_bytes;
  // One bit for each unit of kMinAlignment: where live objects begin, and the last of each object.
  std::array<std::uint64_t, 16> firsts;
  std::array<std::uint64_t, 16> lasts;
};

// One object, in any number of spans.
struct alignas(64) LargeSpan {
  SpanKind kind;
  Address object;
  std::uint64_t size_bytes;
  Range extent;
};

// An object aligned to a whole span has its header in the span before.
template <class Header>
Header* HeaderOf(Address object) {
  return reinterpret_cast<Header*>(RoundDown(object - 1, kSpanBytes));
}

// Objects are packed against the end of their span, so each is aligned to every power of two that divides its size.
struct SizeClass {
  std::uint32_t size_bytes;
  std::uint32_t count = (kSpanBytes - sizeof(SmallSpan)) / size_bytes;
  std::uint32_t first_offset = kSpanBytes - count * size_bytes;
  std::uint32_t reciprocal = (1ULL << 32) / size_bytes + 1;
};

inline constexpr auto kSizeClasses = std::to_array<SizeClass>(
    {{16},  {32},  {48},  {64},  {80},  {96},   {112},  {128},  {160},  {192},  {224},  {256},  {320},  {384},
     {448}, {512}, {640}, {768}, {896}, {1024}, {1280}, {1600}, {2048}, {2688}, {3200}, {4032}, {5376}, {8064}});
inline constexpr std::uint64_t kMinAlignment = kSizeClasses.front().size_bytes;
inline constexpr std::uint64_t kMaxSmallBytes = kSizeClasses.back().size_bytes;

// The smallest class that holds a size, by that size in units of kMinAlignment.
inline constexpr auto kSizeClassOfUnits = [] {
  std::array<std::uint8_t, kMaxSmallBytes / kMinAlignment + 1> table{};
  std::uint8_t size_class = 0;
  for (std::size_t units = 0; units < table.size(); ++units) {
    if (units * kMinAlignment > kSizeClasses[size_class].size_bytes) ++size_class;
    table[units] = size_class;
  }
  return table;
}();

}  // namespace tine::guest
