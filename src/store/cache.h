// The blobs of the runs that a node is working on: in memory within a budget, and beyond that on disk.
// Nothing here is durable. All of it is thread-safe.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/fd.h"
#include "store/blob.h"

namespace tine {

class RunCache;

// One for each node. Must outlive its RunCaches.
class Cache {
 public:
  // Spills to unnamed files in `spill_folder`, which vanish with the process.
  Cache(std::uint64_t budget_bytes, std::filesystem::path spill_folder);
  ~Cache();

  Result<std::unique_ptr<RunCache>> OpenRun();
  std::uint64_t resident_bytes() const;

 private:
  friend RunCache;
  struct State;
  std::unique_ptr<State> state_;
};

// 64 KiB in a run's arena, which a sandbox can map. They stay there for as long as this lives.
struct Frame {
  Blob blob;
  std::uint64_t arena_offset = 0;
};

// One run's blobs. Runs share nothing, so a sandbox that can read all of its run's arena learns nothing of another's.
// Must outlive the Blobs and Frames that it hands out.
class RunCache : public BlobSink {
 public:
  ~RunCache() override;

  // Fails once the run has spilled three times as much as its disk has left, so that it cannot take all of that.
  Result<Hash> Put(ByteView bytes) override;
  bool Contains(const Hash& hash) const;
  // From memory or the spill file. A spilled blob that no longer matches its hash is forgotten.
  std::optional<Blob> Find(const Hash& hash);
  // The same, for a blob of exactly 64 KiB.
  std::optional<Frame> FindFrame(const Hash& hash);

  // Keeps 64 KiB that were computed from the blob whose hash is `key`. They are dropped rather than spilled.
  Result<Frame> DeriveFrame(const Hash& key, ByteView bytes);
  std::optional<Frame> FindDerivedFrame(const Hash& key);

  // Read-only.
  const Fd& arena() const;

  std::uint64_t node_budget_bytes() const;
  // Takes memory out of the node's budget for some other use, unless half of the budget is already lent.
  bool Borrow(std::uint64_t size_bytes);
  void GiveBack(std::uint64_t size_bytes);

 private:
  friend Cache;
  struct State;
  explicit RunCache(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tine
