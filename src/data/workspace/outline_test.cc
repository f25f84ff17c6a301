#include "data/workspace/outline.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "data/workspace/test_blobs.h"

namespace tine {
namespace {

TEST(Outline, CoversWhatDiffersBetweenAnyTwoSnapshotsAndLeavesOutRegionsThatDoNot) {
  TestBlobs blobs;
  SnapshotTrees trees(blobs);
  std::mt19937 random(1);
  const std::vector regions = {BlockIndex{0}, BlockIndex{Outline::kRegionBlocks},
                               BlockIndex{5 * Outline::kRegionBlocks}};
  const BlockIndex constant = regions.back();
  std::vector<std::pair<Ref, std::map<BlockIndex, Leaf>>> versions(1);
  Outline outline;
  ASSERT_TRUE(outline.MoveTo(trees, Ref(), regions));
  for (std::size_t step = 0, shown = 0; step < 500; ++step) {
    auto [snapshot, leaves] = versions[random() % versions.size()];
    std::map<BlockIndex, Leaf> changes;
    const BlockIndex region = regions[random() % 2];
    for (std::uint32_t count = random() % 8 == 0 ? 40 : random() % 9; count > 0; --count) {
      const BlockIndex block = region + random() % 64 * 64;
      leaves[block] = changes[block] = random() % 4 == 0 ? Leaf() : Leaf{{HashValues("block", random() % 3)}};
    }
    versions.emplace_back(trees.Update(snapshot, changes).value(), leaves);

    auto before = versions[std::exchange(shown, versions.size() - 1)].second;
    const std::vector<Range> ranges = outline.MoveTo(trees, versions.back().first, regions).value();
    const auto is_covered = [&](BlockIndex block) {
      return std::ranges::any_of(ranges, [&](const Range& range) { return range.Contains(StartOf(block)); });
    };
    for (BlockIndex block{}; block < regions[1] + Outline::kRegionBlocks; block = block + 64) {
      ASSERT_TRUE(before[block] == leaves[block] || is_covered(block)) << "at step " << step;
    }
    ASSERT_FALSE(is_covered(constant));
  }
}

}  // namespace
}  // namespace tine
