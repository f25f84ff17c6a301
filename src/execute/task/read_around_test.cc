#include "execute/task/read_around.h"

#include <gtest/gtest.h>

#include <random>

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

}  // namespace
}  // namespace tine
