#include "data/workspace/outline.h"

#include <algorithm>

namespace tine {

Result<std::vector<Range>> Outline::MoveTo(SnapshotTrees& trees, const Ref& snapshot,
                                           std::span<const BlockIndex> regions) {
  const Outline before = std::exchange(*this, {});
  const std::shared_ptr<const SnapshotHead> head = TRY(trees.HeadOf(snapshot));
  for (const auto& [block, leaf] : head->recent) recent_.push_back(block);
  std::vector<BlockIndex> hidden;
  std::ranges::set_union(before.recent_, recent_, std::back_inserter(hidden));

  std::vector<Range> ranges;
  for (const BlockIndex region : regions) {
    const Hash node = nodes_[region] = TRY(trees.BranchAt(head->tree, region, /*last_level=*/2)).ref.hash;
    if (const auto old = before.nodes_.find(region); old == before.nodes_.end() || old->second != node) {
      ranges.emplace_back(StartOf(region), StartOf(region + kRegionBlocks));
      continue;
    }
    for (const BlockIndex block : hidden) {
      if (region <= block && block < region + kRegionBlocks) ranges.push_back(RangeOf(block));
    }
  }
  return ranges;
}

}  // namespace tine
