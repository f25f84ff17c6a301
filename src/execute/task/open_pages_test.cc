#include "execute/task/open_pages.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace tine {
namespace {

// Whether the task faulted.
bool RunTask(OpenPages& pages, Pages written) {
  const bool faulted = (written & ~pages.all()) != 0 && pages.Open(written) != 0;
  EXPECT_EQ(written & ~pages.all(), 0);
  pages.OnLook(written);
  pages.CloseUnused();
  return faulted;
}

TEST(OpenPages, SettlesOnThoseThatEveryTaskWrites) {
  OpenPages pages;
  for (int task = 0; task < 100; ++task) EXPECT_FALSE(RunTask(pages, 0x8002));
  EXPECT_EQ(pages.all(), 0x8002);
}

TEST(OpenPages, TasksThatWriteAtRandomRarelyFault) {
  OpenPages pages;
  std::mt19937 random(1);
  int faults = 0;
  for (int task = 0; task < 10'000; ++task) faults += RunTask(pages, 1 << random() % 16);
  EXPECT_LT(faults, 20);
}

}  // namespace
}  // namespace tine
