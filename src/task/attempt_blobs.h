#pragma once

#include "store/cache.h"
#include "task/host.h"
#include "workspace/snapshot.h"

namespace tine {

// The blobs of whichever task a Runner is running: from the run's cache, and failing that from the task's host.
class AttemptBlobs : public TaskBlobs {
 public:
  explicit AttemptBlobs(RunCache& cache) : cache_(cache) {}

  // `host` must stay valid until the next call.
  void Begin(TaskId task, TaskHost& host);

  const TaskId& task() const override { return task_; }
  Result<Hash> Put(ByteView bytes) override { return PutAt(bytes, /*position=*/{}); }
  Result<Hash> PutBlock(BlockIndex block, ByteView contents) override {
    return PutAt(contents, std::to_underlying(block));
  }
  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;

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

 private:
  Result<Hash> PutAt(ByteView bytes, Position position);

  RunCache& cache_;
  TaskHost* host_ = nullptr;
  TaskId task_;
};

}  // namespace tine
