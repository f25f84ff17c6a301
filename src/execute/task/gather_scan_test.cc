#include "execute/task/gather_scan.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace tine {
namespace {

constexpr std::uint32_t kMostAhead = 200;
constexpr std::uint32_t kMostKept = 100'000;
constexpr std::uint32_t kFarApart = 10'007;

class GatherScanTest : public testing::Test, public Pieces::Memory {
 protected:
  BlockIndex At(std::uint32_t piece, std::uint32_t block) const { return BlockIndex{((piece + 1) * stride_) + block}; }

  void Make(std::uint32_t pieces, std::uint32_t size, std::uint32_t stride = kFarApart) {
    stride_ = stride;
    for (std::uint32_t i = 0; i < pieces * size; ++i) makers_[At(i / size, i % size)] = i / size;
  }

  // What is asked for is there by the next fault.
  void Touch(BlockIndex block) {
    if (!touched_.insert(block).second) return;
    const bool is_miss = fetched_.insert(block).second;
    misses_ += is_miss ? 1 : 0;
    const bool is_lone = !touched_.contains(block - 1) && !touched_.contains(block + 1);
    const auto wanted = scan_.OnFault({.block = block, .is_miss = is_miss, .is_lone = is_lone}).value();
    for (const auto [begin, end] : wanted) {
      for (BlockIndex next = begin; next < end; ++next) fetched_.insert(next);
    }
  }

  void Search(std::uint32_t piece, std::uint32_t size, std::uint32_t target) {
    for (std::uint32_t low = 0, high = size; low < high;) {
      const std::uint32_t middle = std::midpoint(low, high);
      Touch(At(piece, middle));
      middle < target ? low = middle + 1 : high = middle;
    }
  }

  Result<Use> UseOf(BlockIndex block) override {
    const auto found = makers_.find(block);
    return found == makers_.end() ? Use() : Use{.is_in_use = true, .maker = found->second};
  }
  Result<std::optional<BlockIndex>> NextInUse(BlockIndex block) override {
    const auto next = makers_.lower_bound(block);
    return next == makers_.end() ? std::nullopt : std::optional(next->first);
  }

  GatherScan scan_{*this, kMostAhead, kMostKept};
  std::uint32_t stride_ = kFarApart;
  std::map<BlockIndex, std::optional<std::size_t>> makers_;
  std::set<BlockIndex> touched_;
  std::set<BlockIndex> fetched_;
  int misses_ = 0;
};

TEST_F(GatherScanTest, OneMissBringsASmallIslandAndNoOther) {
  Make(10, 5);
  for (const std::uint32_t block : {3, 0, 4, 1, 2}) Touch(At(4, block));
  EXPECT_EQ(misses_, 1);
  EXPECT_EQ(fetched_.size(), 5);
}

TEST_F(GatherScanTest, ATaskThatGoesThroughThemAllSoonStopsMissingAndStaysWithinBounds) {
  Make(1000, 5);
  for (std::uint32_t island = 0; island < 1000; ++island) {
    for (const std::uint32_t block : {3, 0, 4, 1, 2}) Touch(At(island, block));
    ASSERT_LE(fetched_.size(), (5 * (island + 2)) + kMostAhead);
  }
  EXPECT_EQ(misses_, 3);
  EXPECT_EQ(fetched_, touched_);
}

TEST_F(GatherScanTest, SoDoesOneThatGoesDownwards) {
  Make(1000, 5);
  for (std::uint32_t island = 1000; island-- > 0;) Touch(At(island, 2));
  EXPECT_EQ(misses_, 3);
}

TEST_F(GatherScanTest, TwoWalksDoNotDisturbEachOther) {
  Make(1000, 5);
  for (std::uint32_t island = 0; island < 500; ++island) {
    for (const std::uint32_t first : {0, 500}) Touch(At(first + island, 1));
  }
  EXPECT_EQ(misses_, 6);
}

TEST_F(GatherScanTest, ReadingOneBlockOfEachLargeIslandFetchesNoMore) {
  Make(100, 40);
  for (std::uint32_t island = 0; island < 100; ++island) Touch(At(island, 0));
  EXPECT_EQ(fetched_, touched_);
  EXPECT_EQ(misses_, 3);
}

TEST_F(GatherScanTest, ALargeIslandComesWithItsSecondMiss) {
  Make(100, 40);
  Touch(At(99, 0));
  EXPECT_EQ(fetched_.size(), 1);
  Touch(At(99, 17));
  EXPECT_EQ(fetched_.size(), 40);
}

TEST_F(GatherScanTest, LargeIslandsThatAreReadWholeComeWhole) {
  Make(200, 40);
  for (std::uint32_t i = 0; i < 200 * 40; ++i) Touch(At(i / 40, i * 7 % 40));
  EXPECT_LT(misses_, 20);
}

TEST_F(GatherScanTest, SearchesFetchOnlyTheirPathsWhetherInIslandsOrInAnArray) {
  for (const std::uint32_t stride : {kFarApart, 300U}) {
    makers_.clear(), touched_.clear(), fetched_.clear(), misses_ = 0;
    scan_.Forget();
    Make(500, 300, stride);
    for (std::uint32_t piece = 0; piece < 500; ++piece) Search(piece, 300, 77);
    EXPECT_LT(misses_, 40) << stride;
    EXPECT_LT(fetched_.size(), touched_.size() * 5 / 4) << stride;
  }
}

TEST_F(GatherScanTest, IslandsInNoOrderComeManyAtOnce) {
  Make(3000, 5);
  std::vector<std::uint32_t> order(3000);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937(order.size()));
  scan_.BeginTask(/*siblings_here=*/64);
  for (const std::uint32_t island : order) Touch(At(island, 0));
  EXPECT_LT(misses_, 500);
}

TEST_F(GatherScanTest, AFewOfVeryManyIslandsBringNoOthers) {
  Make(50'000, 2);
  for (std::uint32_t i = 0; i < 100; ++i) Touch(At(i * 7919 % 50'000, 0));
  EXPECT_EQ(fetched_.size(), 200);
}

TEST_F(GatherScanTest, AnArrayOfOneMakerHasNoPieces) {
  Make(1, 5000);
  for (std::uint32_t block = 0; block < 5000; block += 50) Touch(At(0, block));
  EXPECT_EQ(fetched_, touched_);
}

TEST_F(GatherScanTest, AnArrayIsNoIsland) {
  Make(1, 5000);
  for (const std::uint32_t block : {0, 2, 4999, 4997, 2500, 2503}) Touch(At(0, block));
  EXPECT_EQ(fetched_.size(), 6);
}

// Against a division made in one pass, whichever block is asked for first.
TEST_F(GatherScanTest, PiecesAreTheSameFromAnyOfTheirBlocks) {
  for (std::uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    makers_.clear();
    std::vector<Pieces::Blocks> expected;
    std::optional<std::size_t> last_maker;
    for (BlockIndex block{1}; makers_.size() < 300; block = block + (random() % 8 == 0 ? 2 + (random() % 1000) : 1)) {
      const auto maker = random() % 3 == 0 ? std::nullopt : std::optional(makers_.size() / 7);
      if (!makers_.contains(block - 1) || (maker && last_maker && maker != last_maker)) {
        expected.push_back({.begin = block, .end = block});
        last_maker.reset();
      }
      makers_[block] = maker;
      if (maker) last_maker = maker;
      ++expected.back().end;
    }
    for (std::size_t i = 0; i < expected.size(); ++i) {
      Pieces pieces(*this);
      ASSERT_EQ(pieces.Around(expected[i].begin + (random() % expected[i].size())).value(), expected[i]) << seed;
      ASSERT_EQ(pieces.Beside(expected[i], false).value(), i > 0 ? std::optional(expected[i - 1]) : std::nullopt);
    }
  }
}

}  // namespace
}  // namespace tine
