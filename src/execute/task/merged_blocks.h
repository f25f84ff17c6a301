// The blocks of an overlay are merged together, once for all the readers on a node, and kept in the run's cache as
// derived frames.
#pragma once

#include "data/store/cache.h"
#include "data/workspace/snapshot.h"

namespace tine {

// A source that keeps merged blocks in a run's cache.
class CachedBlocks : public BlockSource {
 public:
  // It has only what is in the cache, and so never waits for another node.
  explicit CachedBlocks(RunCache& cache) : cache_(cache) {}

  Result<Blob> Get(const Ref& ref) override;
  bool CopyIfMerged(const Leaf& leaf, Block& out) override;

 private:
  RunCache& cache_;
};

// The frame of a block of an overlay. It merges that with its neighbours, unless another thread has, or is doing so.
// Fails if the cache lacks something that this needs.
Result<Frame> MergeFromCache(RunCache& cache, const Leaf& leaf);
// The same from any source. It neither waits for another thread nor makes one wait.
// `alone` leaves the neighbours out.
Result<Frame> MergeFrom(BlockSource& source, RunCache& cache, const Leaf& leaf, bool alone = false);

}  // namespace tine
