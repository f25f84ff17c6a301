#include "execute/task/island_scan.h"

#include <gtest/gtest.h>

#include <set>

namespace tine {
namespace {

constexpr std::uint32_t kMostAhead = 200;
constexpr std::uint32_t kStride = 10'007;

class IslandScanTest : public testing::Test, public IslandScan::Memory {
 protected:
  static BlockIndex At(std::uint32_t island, std::uint32_t block) { return BlockIndex{(island + 1) * kStride + block}; }

  void Make(std::uint32_t islands, std::uint32_t size) {
    for (std::uint32_t i = 0; i < islands * size; ++i) in_use_.insert(At(i / size, i % size));
  }

  // What is asked for is there by the next fault.
  void Touch(BlockIndex block) {
    const bool is_miss = fetched_.insert(block).second;
    misses_ += is_miss ? 1 : 0;
    const std::vector<IslandScan::Blocks> wanted = scan_.OnFault(block, is_miss, *this).value();
    for (const auto [begin, end] : wanted) {
      for (BlockIndex next = begin; next < end; ++next) fetched_.insert(next);
    }
  }

  Result<bool> IsInUse(BlockIndex block) override { return in_use_.contains(block); }
  Result<std::optional<BlockIndex>> NextInUse(BlockIndex block) override {
    const auto next = in_use_.lower_bound(block);
    return next == in_use_.end() ? std::nullopt : std::optional(*next);
  }

  IslandScan scan_{kMostAhead};
  std::set<BlockIndex> in_use_;
  std::set<BlockIndex> fetched_;
  int misses_ = 0;
};

TEST_F(IslandScanTest, OneMissBringsASmallIslandAndNoOther) {
  Make(10, 5);
  for (const std::uint32_t block : {3, 0, 4, 1, 2}) Touch(At(4, block));
  EXPECT_EQ(misses_, 1);
  EXPECT_EQ(fetched_.size(), 5);
}

TEST_F(IslandScanTest, ATaskThatGoesThroughThemAllSoonStopsMissingAndStaysWithinBounds) {
  Make(1000, 5);
  for (std::uint32_t island = 0; island < 1000; ++island) {
    for (const std::uint32_t block : {3, 0, 4, 1, 2}) Touch(At(island, block));
    ASSERT_LE(fetched_.size(), 5 * (island + 2) + kMostAhead);
  }
  EXPECT_EQ(misses_, 3);
  EXPECT_EQ(fetched_, in_use_);
}

TEST_F(IslandScanTest, ReadingOneBlockOfEachLargeIslandFetchesNoMore) {
  Make(100, 40);
  for (std::uint32_t island = 0; island < 100; ++island) Touch(At(island, 0));
  EXPECT_EQ(fetched_.size(), 100);
  Touch(At(99, 17));
  EXPECT_EQ(fetched_.size(), 139);
}

TEST_F(IslandScanTest, AnArrayIsNoIsland) {
  Make(1, 5000);
  for (const std::uint32_t block : {0, 2, 4999, 4997, 2500, 2503}) Touch(At(0, block));
  EXPECT_EQ(fetched_.size(), 6);
}

}  // namespace
}  // namespace tine
