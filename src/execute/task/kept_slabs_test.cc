#include "execute/task/kept_slabs.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/allocated_bytes.h"
#include "data/store/frame_sizes.h"

namespace tine {
namespace {

constexpr std::uint64_t kSlabs = 8;
constexpr std::uint64_t kFileBytes = kSlabs * kSlabBytes;

class KeptSlabsTest : public testing::Test {
 protected:
  // As a task that writes those frames of a slab, and then has done with it.
  void Use(std::uint64_t slab, std::uint32_t frames) {
    const std::uint32_t stale = kept_.Take(slab * kSlabBytes).value_or(0);
    for (std::uint32_t frame = 0; frame < kFramesPerSlab; ++frame) {
      const MutableByteView bytes = mapping_.bytes().subspan(slab * kSlabBytes + frame * kFrameBytes, kFrameBytes);
      if ((frames >> frame & 1) != 0) std::ranges::fill(bytes, 0xa5);
    }
    kept_.Add(slab * kSlabBytes, stale | frames);
  }

  MemoryBudget budget_{256 << 20};
  Spares spares_;
  Fd file_ = Fd::InMemory("scratch", kFileBytes).value();
  Mapping mapping_ = Mapping::Of(file_, kFileBytes).value();
  KeptSlabs kept_{file_, budget_, spares_};
};

TEST_F(KeptSlabsTest, ATaskThatMapsItsWholeFileFindsOnlyZerosAndAllOfThatIsCounted) {
  std::mt19937 random(1);
  Bytes seen(kFileBytes);
  for (int task = 0; task < 20; ++task) {
    for (std::uint32_t uses = random() % 6; uses > 0; --uses) {
      const std::uint64_t slab = random() % kSlabs;
      Use(slab, random());
      if (random() % 4 == 0) spares_.GiveBack();
    }
    kept_.Clear(mapping_.bytes());
    ASSERT_LE(AllocatedBytes(file_), kept_.bytes());
    ASSERT_TRUE(file_.ReadAt(0, seen));
    ASSERT_EQ(std::ranges::max(seen), 0);
  }
}

TEST_F(KeptSlabsTest, OneThatNoTaskWantsGoesAndTheNodeCanTakeTheRest) {
  Use(0, ~0U);
  for (int task = 0; task < 8; ++task) {
    Use(1, ~0U);
    kept_.Clear(mapping_.bytes());
  }
  EXPECT_EQ(AllocatedBytes(file_), kSlabBytes);
  EXPECT_TRUE(spares_.GiveBack());
  EXPECT_FALSE(spares_.GiveBack());
  EXPECT_EQ(AllocatedBytes(file_), 0);
}

}  // namespace
}  // namespace tine
