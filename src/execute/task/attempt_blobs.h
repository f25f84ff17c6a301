#pragma once

#include <unordered_set>

#include "base/worker_pool.h"
#include "data/store/cache.h"
#include "data/workspace/overlay.h"
#include "execute/task/host.h"

namespace tine {

// The blobs of whichever task a Runner is running: from the run's cache, and failing that from the task's host.
class AttemptBlobs : public TaskBlobs {
 public:
  explicit AttemptBlobs(RunCache& cache) : cache_(cache) {}

  // `host` must stay valid until the next call.
  void Begin(TaskId task, TaskHost& host);
  // Until then too. See Resumption::chunks.
  void set_earlier_chunks(BlobSource* chunks) { earlier_chunks_ = chunks; }
  bool has_earlier_chunks() const { return earlier_chunks_ != nullptr; }

  const TaskId& task() const override { return task_; }
  Result<Hash> Put(ByteView bytes) override { return PutAt(bytes, /*position=*/{}); }
  Result<Hash> PutBlock(BlockIndex block, ByteView contents) override {
    return PutAt(contents, std::to_underlying(block));
  }
  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;
  bool IsAtHand(const Ref& ref) const override { return cache_.Contains(ref.hash); }
  Result<> ReadBase(const Leaf& base, Block& out) override;
  bool CopyIfMerged(const Leaf& leaf, Block& out) override;
  Result<std::vector<std::optional<Ref>>> FlattenMerged(std::span<const BlockIndex> blocks,
                                                        std::span<const Hash> keys) override;

  // Calls `make` for each turn, on several threads. What it is given can only put blobs, as this would.
  Result<> MakeInParallel(std::size_t turns, const std::function<Result<>(std::size_t, TaskBlobs&)>& make);

  std::uint32_t siblings_here() const { return host_->SiblingsHere(); }
  RunCache& cache() const { return cache_; }
  void RetireInTime(std::span<const Hash> hashes) { cache_.RetireInTime(hashes); }
  // For a blob that this task has made, and has not told anybody of.
  void Withdraw(const Ref& ref) { cache_.Retire({&ref.hash, 1}); }

  // Whether these can be read without waiting for another node or the disk.
  bool AreHere(std::span<const Ref> refs) const;

  // A block of a snapshot that is not zero, in a form that can be mapped.
  Result<Frame> FrameOf(const Leaf& leaf);
  // The same for a chunk of an input, padded with zeros.
  Result<Frame> FrameOfChunk(const Ref& chunk);
  // A hint that FrameOf will soon be asked for this block of an overlay. It never blocks. The root has no siblings to
  // keep the other cores busy, so for that it also starts the merge on one of them.
  void MergeAhead(const Leaf& leaf);
  // Only the last of that: it fetches nothing, and gives up if this node lacks something.
  void StartMerging(const Leaf& leaf);
  bool IsMerged(const Leaf& leaf) const {
    return leaf.is_recipe && cache_.IsInMemory(RunCache::DerivedKey(leaf.key()));
  }

 private:
  static constexpr std::size_t kMergingThreads = 8;

  Result<Hash> PutAt(ByteView bytes, Position position);
  Result<Frame> FrameOfOverlaid(const Leaf& leaf);
  // The blobs that merging it begins with.
  Result<std::vector<Ref>> IngredientsOf(const Overlay& overlay);

  RunCache& cache_;
  TaskHost* host_ = nullptr;
  BlobSource* earlier_chunks_ = nullptr;
  TaskId task_;
  std::unordered_set<Hash> hinted_;  // Overlays that this task has already begun on.
  WorkerPool mergers_{kMergingThreads};
};

}  // namespace tine
