#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "abi/layout.h"

namespace tine {

using Block = std::array<std::uint8_t, abi::kBlockBytes>;

// A set of the pages of one block, one bit each.
using Pages = std::uint16_t;
inline constexpr Pages kAllPages = 0xffff;
inline constexpr std::uint32_t kPageBytes = abi::kBlockBytes / 16;

// Those that hold the offsets from `begin` up to `end`.
constexpr Pages PagesOf(std::uint32_t begin, std::uint32_t end) {
  return static_cast<Pages>((1U << (end + kPageBytes - 1) / kPageBytes) - (1U << begin / kPageBytes));
}

// A set of the bytes of one block, one bit each: the form for computing. Mask is the form for keeping. Making, copying
// and searching one cost by the pages that it has touched, which for most tasks are two or three.
class Bitmap {
 public:
  static constexpr std::uint32_t kBits = abi::kBlockBytes;
  static constexpr std::uint32_t kWords = kBits / 64;
  using Words = std::array<std::uint64_t, kWords>;  // One for each line of 64 bytes.

  Bitmap() {}  // NOLINT(modernize-use-equals-default): `Bitmap()` would then clear every word.
  Bitmap(const Bitmap& other) { *this |= other; }
  Bitmap& operator=(const Bitmap& other);

  // Both take a block's worth of bytes, and look only at `pages`.
  static Bitmap OfDifferences(const std::uint8_t* a, const std::uint8_t* b, Pages pages = kAllPages);
  static Bitmap OfNonZero(const std::uint8_t* bytes, Pages pages = kAllPages);

  bool Test(std::uint32_t offset) const { return (word(offset / 64) >> offset % 64 & 1) != 0; }
  void Set(std::uint32_t begin, std::uint32_t end);
  // From `begin` up to `end`, sets the first `length` bits of every `period`, which is at most 64.
  void SetEvery(std::uint32_t period, std::uint32_t length, std::uint32_t begin, std::uint32_t end);

  // The first offset from `begin` up to `end` whose bit is `value`, or else `end`.
  std::uint32_t Find(bool value, std::uint32_t begin = 0, std::uint32_t end = kBits) const;
  // The first offset from `begin` on whose bit differs from the one `period` before it, or else kBits. The period is at
  // most 64, and at most `begin`.
  std::uint32_t FindBreak(std::uint32_t period, std::uint32_t begin) const;
  bool empty() const { return Find(true) == kBits; }
  bool full() const { return Find(false) == kBits; }
  std::uint32_t count() const;
  Pages pages() const;

  Bitmap& operator|=(const Bitmap& other);
  Bitmap& operator&=(const Bitmap& other);
  Bitmap& operator-=(const Bitmap& other);

  // Copies at least the bytes in the set, and at most the 64-byte lines that hold them.
  void CopyLines(const std::uint8_t* from, std::uint8_t* to) const;

  // Adds the rest of each line that has a byte in the set.
  void WidenToLines();

  std::uint64_t word(std::uint32_t index) const { return Uses(index / kWordsPerPage) ? words_[index] : 0; }
  void set_word(std::uint32_t index, std::uint64_t bits);
  // These two cost by the whole block.
  Words& words();
  Words ToWords() const { return Bitmap(*this).words(); }

 private:
  static constexpr std::uint32_t kWordsPerPage = kPageBytes / 64;

  bool Uses(std::uint32_t page) const { return (used_ >> page & 1) != 0; }
  void Use(Pages pages);
  // Calls `visit(index)` for every `step`th word of these pages.
  static void ForEachWord(Pages pages, std::size_t step, auto visit);
  // One bit for each byte that is not zero, of the block that `load(offset)` gives 32 bytes at a time.
  static Bitmap Collect(Pages pages, auto load);

  Pages used_ = 0;  // The words of the others stand for zeros, whatever they hold.
  alignas(32) Words words_;
};

const Block& ZeroBlock();

}  // namespace tine
