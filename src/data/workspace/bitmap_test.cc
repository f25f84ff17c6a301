#include "data/workspace/bitmap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bitset>
#include <random>

#include "data/workspace/mask.h"

namespace tine {
namespace {

constexpr std::uint32_t kBits = Bitmap::kBits;

struct Modelled {
  Bitmap bitmap;
  std::bitset<kBits> plain;

  void Set(std::uint32_t begin, std::uint32_t end) {
    bitmap.Set(begin, end);
    for (; begin < end; ++begin) plain.set(begin);
  }

  void SetEvery(std::uint32_t period, std::uint32_t begin, std::uint32_t end) {
    bitmap.SetEvery(period, period / 2, begin, end);
    for (std::uint32_t at = begin; at < end; ++at) plain[at] = plain[at] || (at - begin) % period < period / 2;
  }

  void WidenToLines() {
    bitmap.WidenToLines();
    for (std::uint32_t line = 0; line < kBits; line += 64) {
      if (Find(true, line, line + 64) == line + 64) continue;
      for (std::uint32_t at = line; at < line + 64; ++at) plain.set(at);
    }
  }

  void CollectFrom(Pages pages) {
    Block bytes;
    for (std::uint32_t at = 0; at < kBits; ++at) {
      bytes[at] = plain[at] ? 1 : 0;
      if ((pages >> at / kPageBytes & 1) == 0) plain.reset(at);
    }
    bitmap = Bitmap::OfNonZero(bytes.data(), pages);
  }

  std::uint32_t Find(bool value, std::uint32_t begin, std::uint32_t end) const {
    while (begin < end && plain[begin] != value) ++begin;
    return begin;
  }
};

void ChangeAtRandom(Modelled& set, const Modelled& other, std::mt19937& random) {
  const std::uint32_t unit = 1U << random() % 13;
  const std::uint32_t begin = random() % kBits / unit * unit;
  const std::uint32_t end = std::min<std::uint32_t>(begin + (unit * (1 + random() % 4)), kBits);
  switch (random() % 10) {
    case 0:
      set = {};
      break;
    case 1:
      set = other;
      break;
    case 2:
      set.bitmap |= other.bitmap;
      set.plain |= other.plain;
      break;
    case 3:
      set.bitmap &= other.bitmap;
      set.plain &= other.plain;
      break;
    case 4:
      set.bitmap -= other.bitmap;
      set.plain &= ~other.plain;
      break;
    case 5:
      set.WidenToLines();
      break;
    case 6:
      set.CollectFrom(random());
      break;
    case 7:
      set.SetEvery(2 + (random() % 63), begin, end);
      break;
    default:
      set.Set(begin, end);
  }
}

// The sets are used again and again, so the pages that one does not use hold what it had before.
TEST(Bitmap, AgreesWithAPlainSetWhicheverPagesItUses) {
  std::mt19937 random(1);
  std::array<Modelled, 3> sets;
  for (Modelled& set : sets) {
    set.Set(0, kBits);
    set = {};
  }
  for (int round = 0; round < 3000; ++round) {
    Modelled& set = sets[random() % sets.size()];
    ChangeAtRandom(set, sets[random() % sets.size()], random);

    Bitmap::Words words{};
    Pages pages = 0;
    for (std::uint32_t at = 0; at < kBits; ++at) {
      if (!set.plain[at]) continue;
      words[at / 64] |= 1ULL << at % 64;
      pages |= PagesOf(at, at + 1);
    }
    ASSERT_EQ(set.bitmap.ToWords(), words) << round;
    ASSERT_EQ(Mask(set.bitmap).ToBitmap().ToWords(), words) << round;
    ASSERT_EQ(set.bitmap.count(), set.plain.count()) << round;
    ASSERT_EQ(set.bitmap.pages(), pages) << round;
    for (const bool value : {false, true}) {
      const std::uint32_t begin = random() % kBits;
      const std::uint32_t end = begin + (random() % (kBits - begin + 1));
      ASSERT_EQ(set.bitmap.Find(value, begin, end), set.Find(value, begin, end)) << round;
    }
    Bitmap dense;
    dense.words() = words;
    ASSERT_EQ(Mask(set.bitmap), Mask(dense)) << round;
  }
}

}  // namespace
}  // namespace tine
