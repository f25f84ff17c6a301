#include "workspace/mask.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace tine {
namespace {

using Plain = std::vector<bool>;

// Runs and gaps of random lengths up to a random bound, so that both forms of the code come up.
Plain RandomSet(std::mt19937& random) {
  const std::uint32_t longest = 1U << random() % 17;
  Plain set;
  for (bool value = random() % 2 == 0; set.size() < Bitmap::kBits; value = !value) {
    set.resize(set.size() + 1 + random() % longest, value);
  }
  set.resize(Bitmap::kBits);
  return set;
}

Bitmap ToBitmap(const Plain& set) {
  Block bytes;
  std::ranges::copy(set, bytes.begin());
  return Bitmap::OfNonZero(bytes.data());
}

TEST(Mask, AgreesWithAPlainSet) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    const Plain a = RandomSet(random);
    const Plain b = RandomSet(random);
    const Mask mask = Decode<Mask>(Encode(Mask(ToBitmap(a))), "mask").value();

    Plain visited(Bitmap::kBits);
    mask.ForEachRun([&](std::uint32_t begin, std::uint32_t end) {
      std::fill(visited.begin() + begin, visited.begin() + end, true);
    });
    bool overlaps = false;
    bool within = true;
    for (std::size_t i = 0; i < a.size(); ++i) {
      overlaps |= a[i] && b[i];
      within &= !a[i] || b[i];
    }
    ASSERT_EQ(visited, a) << round;
    EXPECT_EQ(mask.count(), std::ranges::count(a, true)) << round;
    EXPECT_EQ(mask.Overlaps(ToBitmap(b)), overlaps) << round;
    EXPECT_EQ(mask.IsWithin(ToBitmap(b)), within) << round;
    EXPECT_EQ(mask.ToBitmap().words(), ToBitmap(a).words()) << round;
  }
}

TEST(Mask, DescribesAnInterleavingInEightBytes) {
  Bitmap bitmap;
  for (std::uint32_t at = 3; at < Bitmap::kBits; at += 8) bitmap.Set(at, at + 1);
  EXPECT_EQ(Mask(bitmap).code_bytes(), 8);
}

TEST(Mask, RefusesACodeThatLeavesTheBlock) {
  EXPECT_FALSE(Decode<Mask>(Encode(Bytes{0xff, 0xff, 1, 0, 0, 0, 0, 0}), "mask"));
  EXPECT_FALSE(Decode<Mask>(Encode(Bytes{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}), "mask"));
}

}  // namespace
}  // namespace tine
