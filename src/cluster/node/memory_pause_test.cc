#include "cluster/node/memory_pause.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;

TEST(PauseForMemory, DoublesWhileNoTimeoutIsNear) {
  for (std::uint64_t run = 0; run < 100; ++run) {
    for (std::uint64_t epoch = 1; epoch < 12; ++epoch) {
      const std::chrono::seconds least{1 << std::min<std::uint64_t>(epoch, 8)};
      const std::chrono::milliseconds pause = PauseForMemory(run, epoch, std::nullopt);
      ASSERT_TRUE(least <= pause && pause < 3 * least) << "run " << run << ", epoch " << epoch;
      ASSERT_EQ(PauseForMemory(run, epoch, 1h), pause);
    }
  }
}

TEST(PauseForMemory, LeavesARunManyTriesBeforeItsTimeout) {
  for (std::uint64_t run = 0; run < 1000; ++run) {
    std::uint64_t tries = 0;
    for (std::chrono::milliseconds left = 60s; left > 0s;) left -= PauseForMemory(run, ++tries, left);
    ASSERT_GE(tries, 8) << "run " << run;
  }
}

TEST(PauseForMemory, IsNeverShorterThanTheFirstCanBe) {
  for (const std::chrono::seconds left : {-5s, 0s, 1s}) EXPECT_GE(PauseForMemory(1, 5, left), 2s);
}

}  // namespace
}  // namespace tine
