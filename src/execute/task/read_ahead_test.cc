#include "execute/task/read_ahead.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

namespace tine {
namespace {

constexpr std::uint32_t kMostBlocks = 512;

// Faults on every block of scans that begin at `starts` and advance in turn. Returns the blocks that were asked for.
std::multiset<std::uint32_t> Scan(const std::vector<std::uint32_t>& starts, std::uint32_t length) {
  ReadAhead read_ahead(kMostBlocks);
  std::multiset<std::uint32_t> asked;
  for (std::uint32_t step = 0; step < length; ++step) {
    for (const std::uint32_t start : starts) {
      const auto [begin, end] = read_ahead.OnFault(BlockIndex{start + step}, std::min(step, 32U));
      for (BlockIndex block = begin; block < end; ++block) asked.insert(std::to_underlying(block));
    }
  }
  return asked;
}

TEST(ReadAhead, AsksForNothingAfterALoneFault) { EXPECT_TRUE(Scan({100, 5000, 300}, 1).empty()); }

TEST(ReadAhead, AShortScanGoesLittleBeyondItsEnd) { EXPECT_LT(*Scan({0}, 16).rbegin(), 24); }

TEST(ReadAhead, AScanLikeTheLastAsksForNothingBeyondItsEndAndALongerOneStillGetsAhead) {
  ReadAhead read_ahead(kMostBlocks);
  const auto asked_end = [&](std::uint32_t start, std::uint32_t length) {
    BlockIndex last{start};
    for (std::uint32_t step = 0; step < length; ++step) {
      last = std::max(last, read_ahead.OnFault(BlockIndex{start + step}, std::min(step, 32U)).end);
    }
    return std::to_underlying(last) - start;
  };
  EXPECT_GT(asked_end(9000, 100), 120);
  EXPECT_EQ(asked_end(5000, 100), 100);
  EXPECT_GT(asked_end(1000, 1000), 1200);
}

TEST(ReadAhead, AfterTwoScansOfOneLengthTheNextAsksForAllOfItsOwnAlmostAtOnce) {
  ReadAhead read_ahead(kMostBlocks);
  const auto asked_early = [&](std::uint32_t start, std::uint32_t length) {
    BlockIndex last{start};
    for (std::uint32_t step = 0; step < length; ++step) {
      const BlockIndex end = read_ahead.OnFault(BlockIndex{start + step}, std::min(step, 32U)).end;
      if (step < 3) last = std::max(last, end);
    }
    return std::to_underlying(last) - start;
  };
  EXPECT_LT(asked_early(9000, 100), 10);
  EXPECT_LT(asked_early(7000, 300), 10);
  EXPECT_LT(asked_early(5000, 300), 10);
  EXPECT_EQ(asked_early(3000, 300), 300);
}

TEST(ReadAhead, LongScansSideBySideGetFarAheadAndAskForEachBlockOnce) {
  constexpr std::uint32_t kLength = 4000;
  const std::vector<std::uint32_t> starts = {0, 10'000, 20'000};
  const std::multiset<std::uint32_t> asked = Scan(starts, kLength);
  for (const std::uint32_t start : starts) {
    for (std::uint32_t step = 1; step < kLength + kMostBlocks * 3 / 4; ++step) ASSERT_EQ(asked.count(start + step), 1);
    EXPECT_FALSE(asked.contains(start + kLength + kMostBlocks));
  }
}

}  // namespace
}  // namespace tine
