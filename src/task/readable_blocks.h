#pragma once

#include <map>
#include <optional>

#include "sandbox/sandbox.h"
#include "store/cache.h"
#include "workspace/snapshot.h"

namespace tine {

// The blocks that a sandbox has mapped read-only, straight from its run's cache.
class ReadableBlocks {
 public:
  struct Entry {
    Blob contents;             // Keeps the frame in place.
    std::optional<Leaf> leaf;  // What it shows; nothing for an input, which never changes.
  };

  // Beyond `own_bytes` it borrows from the cache's budget.
  ReadableBlocks(Sandbox& sandbox, RunCache& cache, std::uint64_t own_bytes);
  ~ReadableBlocks();

  const std::map<BlockIndex, Entry>& entries() const { return entries_; }

  // Whether one more fits.
  bool Reserve();
  // Makes room for several more.
  void Evict();
  // After Reserve or Evict. With no frame, it maps zeros.
  void Add(BlockIndex block, std::optional<Frame> frame, std::optional<Leaf> leaf);
  void Remove(Range range);
  // Removes all, and gives back what it has borrowed.
  void Clear();
  std::uint64_t own_bytes_used() const { return std::min(entries_.size(), own_count_) * kBlockBytes; }
  // Removes a block that is about to be mapped in another way.
  void Forget(BlockIndex block) { entries_.erase(block); }

 private:
  Sandbox& sandbox_;
  RunCache& cache_;
  const std::size_t own_count_;
  std::size_t borrowed_count_ = 0;
  std::map<BlockIndex, Entry> entries_;
  BlockIndex hand_{};  // Eviction goes round the address space, so that it unmaps long runs.
};

}  // namespace tine
