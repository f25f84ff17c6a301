#include "execute/task/read_around.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tine {
namespace {

constexpr std::uint64_t kMostBytes = 8ULL << 30;
constexpr std::uint32_t kBlocksPerGiB = (1 << 30) / kBlockBytes;

// Of so many at random by each of many tasks, the share that fall in what is taken for a table.
double ShareInTable(std::uint32_t table_gib, std::uint32_t siblings, std::uint32_t misses) {
  constexpr int kTasks = 10;
  ReadAround around(kMostBytes);
  std::mt19937 random(1);
  double in_table = 0;
  for (int task = 0; task < kTasks; ++task) {
    around.BeginTask(siblings);
    for (std::uint32_t miss = 0; miss < misses; ++miss) {
      const BlockIndex block{static_cast<std::uint32_t>(random() % (table_gib * kBlocksPerGiB))};
      around.OnLoneMiss(block);
      in_table += around.IsInTable(block) ? 1 : 0;
    }
  }
  return in_table / kTasks / misses;
}

TEST(ReadAround, SiblingsThatWillWantMostOfATableGetItInGroups) { EXPECT_GT(ShareInTable(1, 250, 400), 0.9); }

TEST(ReadAround, ThoseThatWillWantLittleOfItDoNot) { EXPECT_EQ(ShareInTable(4, 50, 400), 0); }

TEST(ReadAround, NorDoThoseWhoseTableWouldNotFit) { EXPECT_EQ(ShareInTable(100, 7000, 20000), 0); }

TEST(ReadAround, NorDoThoseThatEachBeginInAFewPlaces) { EXPECT_EQ(ShareInTable(1, 7000, 12), 0); }

struct Asked {
  std::set<BlockIndex> blocks;
  std::uint32_t waits = 0;
};

// By a task that reads at random from so many groups at the start of each of 16 regions.
Asked ReadGroups(std::uint32_t groups) {
  ReadAround around(kMostBytes);
  around.BeginTask(250);
  std::mt19937 random(groups);
  Asked asked;
  for (int read = 0; read < 100'000; ++read) {
    const auto region = static_cast<std::uint32_t>(random() % 16);
    const BlockIndex block{region * ReadAround::kRegionBlocks +
                           static_cast<std::uint32_t>(random() % (std::uint64_t{groups} * ReadAround::kGroupBlocks))};
    if (!asked.blocks.insert(block).second) continue;
    ++asked.waits;
    around.OnLoneMiss(block);
    if (!around.IsInTable(block)) continue;
    const ReadAhead::Blocks wanted = around.OnMissInTable(block);
    EXPECT_TRUE(wanted.Contains(block));
    for (BlockIndex next = wanted.begin; next < wanted.end; ++next) asked.blocks.insert(next);
  }
  return asked;
}

TEST(ReadAround, MostOfATableIsAskedForBeforeItIsMissed) {
  const Asked asked = ReadGroups(32);
  EXPECT_EQ(asked.blocks.size(), 16 * ReadAround::kRegionBlocks);
  EXPECT_LT(asked.waits, 16 * 32 / 2);
}

TEST(ReadAround, ARegionOfWhichLittleIsBusyIsNot) {
  EXPECT_EQ(ReadGroups(7).blocks.size(), 16 * 7 * ReadAround::kGroupBlocks);
}

}  // namespace
}  // namespace tine
