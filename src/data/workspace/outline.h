#pragma once

#include "data/workspace/snapshot.h"

namespace tine {

// Enough of one snapshot to say where the next may differ from it, without reading any of its nodes again: they may
// have been retired by then.
class Outline {
 public:
  static constexpr std::uint32_t kRegionBlocks = SnapshotTrees::kBlocksPerSecondLevelNode;

  // Becomes that of `snapshot`, within the regions that start at these blocks. Returns ranges that cover all that
  // differs in those regions from the snapshot before: all of any region that was not asked about then.
  Result<std::vector<Range>> MoveTo(SnapshotTrees& trees, const Ref& snapshot, std::span<const BlockIndex> regions);

 private:
  std::map<BlockIndex, Hash> nodes_;  // Of each region.
  std::vector<BlockIndex> recent_;    // Those that the head hides.
};

}  // namespace tine
