#include "execute/task/merged_blocks.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "data/workspace/overlay.h"

namespace tine {
namespace {

TEST(MergedBlocks, OneDoesNotWaitForWhatLayUnderItsNeighbour) {
  Cache cache(1 << 30, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  const Bytes here(kBlockBytes, 1);
  const Overlay overlay = {
      .blocks = 0b11,
      .under = {Leaf{{run->Put(here).value()}}, Leaf{{HashBytes(Bytes(kBlockBytes, 2))}}},
      .list = {Encode(std::vector<PatchBlob>())},
  };
  const Ref ref = {run->Put(Encode(overlay)).value()};
  const auto merge = [&](std::uint8_t position) {
    return MergeFromCache(*run, {.ref = ref, .is_recipe = true, .overlaid = Overlaid{position}});
  };
  EXPECT_EQ(ToBytes(merge(0).value().blob.bytes()), here);
  EXPECT_FALSE(merge(1));
}

}  // namespace
}  // namespace tine
