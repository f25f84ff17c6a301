#include "data/workspace/mask.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace tine {
namespace {

using Plain = std::vector<bool>;

// Runs and gaps of random lengths up to a random bound, in a random unit, so that all forms of the code come up.
Plain RandomSet(std::mt19937& random) {
  const std::uint32_t longest = 1U << random() % 17;
  const std::uint32_t unit = 1U << random() % 4;
  Plain set;
  for (bool value = random() % 2 == 0; set.size() < Bitmap::kBits; value = !value) {
    set.resize(set.size() + unit * (1 + random() % longest), value);
  }
  set.resize(Bitmap::kBits);
  return set;
}

// A few stretches that each repeat with one period, and stop anywhere.
Plain RandomStripes(std::mt19937& random, std::uint32_t period) {
  Plain set;
  while (set.size() < Bitmap::kBits) {
    const std::uint32_t phase = random() % period;
    const std::uint32_t length = random() % 2 == 0 ? random() % period : std::min(1U << random() % 4, period / 2);
    for (std::uint32_t left = random() % (1U << (8 + random() % 11)); left > 0; --left) {
      set.push_back((set.size() + phase) % period < length);
    }
  }
  set.resize(Bitmap::kBits);
  return set;
}

Block RandomBlock(std::mt19937& random) {
  Block block;
  std::ranges::generate(block, std::ref(random));
  return block;
}

Bitmap ToBitmap(const Plain& set) {
  Block bytes;
  std::ranges::copy(set, bytes.begin());
  return Bitmap::OfNonZero(bytes.data());
}

TEST(Mask, AgreesWithAPlainSet) {
  std::mt19937 random(1);
  int plainly_apart = 0;
  for (int round = 0; round < 1000; ++round) {
    const std::uint32_t period = 2 + random() % 70;
    const Plain a = round % 4 == 0 ? RandomSet(random) : RandomStripes(random, period);
    const Plain b = round % 8 < 2 ? RandomSet(random) : RandomStripes(random, period);
    const Mask mask = Decode<Mask>(Encode(Mask(ToBitmap(a))), "mask").value();

    bool overlaps = false;
    bool within = true;
    for (std::size_t i = 0; i < a.size(); ++i) {
      overlaps |= a[i] && b[i];
      within &= !a[i] || b[i];
    }
    ASSERT_EQ(mask.ToBitmap().words(), ToBitmap(a).words()) << round;
    EXPECT_EQ(mask.count(), std::ranges::count(a, true)) << round;
    EXPECT_EQ(mask.Overlaps(ToBitmap(b)), overlaps) << round;
    EXPECT_EQ(mask.IsWithin(ToBitmap(b)), within) << round;
    if (!mask.IsPlainlyApartFrom(Mask(ToBitmap(b)))) continue;
    EXPECT_FALSE(overlaps) << round;
    ++plainly_apart;
  }
  EXPECT_GT(plainly_apart, 20);
}

TEST(Mask, MovesItsOwnBytesAndNoOthers) {
  std::mt19937 random(2);
  const Block from = RandomBlock(random);
  const Block before = RandomBlock(random);
  for (int round = 0; round < 400; ++round) {
    const Plain set =
        round % 2 == 0 ? RandomSet(random) : RandomStripes(random, 2 + random() % (round % 4 == 1 ? 7 : 70));
    Bytes expected_packed;
    Block expected = before;
    for (std::size_t i = 0; i < set.size(); ++i) {
      if (set[i]) expected_packed.push_back(expected[i] = from[i]);
    }

    const Mask mask(ToBitmap(set));
    Bytes packed(mask.count());
    Block unpacked = before;
    Block copied = before;
    mask.Pack(from, packed);
    mask.Unpack(packed, unpacked);
    mask.Copy(from, copied);
    ASSERT_TRUE(packed == expected_packed && unpacked == expected && copied == expected) << round;
  }
}

TEST(Mask, DescribesAnInterleavingInEightBytes) {
  Bitmap bitmap;
  for (std::uint32_t at = 3; at < Bitmap::kBits; at += 8) bitmap.Set(at, at + 1);
  EXPECT_EQ(Mask(bitmap).code_bytes(), 8);
}

TEST(Mask, DescribesScatteredWordsInABitEach) {
  std::mt19937 random(3);
  Bitmap bitmap;
  for (int i = 0; i < 1000; ++i) {
    const std::uint32_t at = random() % Bitmap::kBits / 8 * 8;
    bitmap.Set(at, at + 8);
  }
  EXPECT_EQ(Mask(bitmap).code_bytes(), Bitmap::kBits / 64 + 1);
}

TEST(Mask, RefusesACodeThatLeavesTheBlock) {
  EXPECT_FALSE(Decode<Mask>(Encode(Bytes{0xff, 0xff, 1, 0, 0, 0, 0, 0}), "mask"));
  EXPECT_FALSE(Decode<Mask>(Encode(Bytes{0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}), "mask"));
}

}  // namespace
}  // namespace tine
