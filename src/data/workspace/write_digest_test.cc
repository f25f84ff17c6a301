#include "data/workspace/write_digest.h"

#include <gtest/gtest.h>

#include <random>

#include "data/workspace/test_blobs.h"

namespace tine {
namespace {

constexpr BlockIndex kBlock = BlockOf(abi::kHeap.begin);

TEST(WriteDigest, GoesByAddressesAndBytesHoweverTheyAreHeld) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const std::uint32_t line_count = std::array{1, 7, 511, 512, 513, 1024}[seed % 6];
    std::vector<WrittenLine> lines(line_count);
    for (std::uint32_t i = 0; i < line_count; ++i) {
      lines[i] = {.offset = i * WrittenLine::kBytes, .stored = seed % 5 == 0 ? ~0ULL : random() | 1};
      lines[i].changed = random() & ~lines[i].stored;
      std::ranges::generate(lines[i].bytes, random);
    }
    BlockChanges changes;
    Block contents{};
    Expand(lines, changes, contents);
    TestBlobs blobs;
    const Edit exact = Edit::Of(kBlock, Mask(changes.All()), contents, blobs).value();
    const Edit whole = Edit::Of(kBlock, Mask::Full(), contents, blobs).value();

    const Hash digest = DigestOfWrites(kBlock, changes.All(), contents);
    EXPECT_EQ(DigestOfWrites(kBlock, lines, nullptr, contents), digest);
    EXPECT_EQ(DigestOfWrites(kBlock, changes.All(), contents, &exact), digest);
    EXPECT_EQ(DigestOfWrites(kBlock, changes.All(), contents, &whole), digest);
    const RangeSet wanted = {{{StartOf(kBlock) + (random() % 100), StartOf(kBlock) + 100 + (random() % 60'000)}}};
    EXPECT_EQ(DigestOfWrites(kBlock, lines, &wanted, contents),
              DigestOfWrites(kBlock, wanted.In(kBlock) &= changes.All(), contents));

    EXPECT_NE(DigestOfWrites(kBlock + 1, changes.All(), contents), digest);
    ++contents[changes.All().Find(true, random() % line_count * WrittenLine::kBytes)];
    EXPECT_NE(DigestOfWrites(kBlock, changes.All(), contents), digest);
  }
}

}  // namespace
}  // namespace tine
