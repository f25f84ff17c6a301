#pragma once

#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "store/blob.h"
#include "vault/index.h"
#include "vault/pack_folder.h"

namespace tine {

// A vault's blobs. New ones gather in memory and are written in groups: whole chunks to a pack, and the rest into the
// index itself. A pack is synced before the index names it. Thread-safe.
class BlobTable {
 public:
  BlobTable(VaultIndex& index, PackFolder packs) : index_(index), packs_(std::move(packs)) {}

  Result<Hash> Put(ByteView bytes);
  Result<Blob> Get(const Hash& hash);
  Result<bool> Contains(const Hash& hash);

  // Enters all that has been put in the index. After an error those blobs are gone.
  Result<> Flush();
  // Frees the blobs that belong to no file and were put no later than `cutoff_ms`.
  Result<> Collect(std::uint64_t cutoff_ms);

 private:
  using Group = std::unordered_map<Hash, Blob>;

  // Whether the blob is here already. If so, it counts as just put.
  Result<bool> Reuse(const Hash& hash);
  std::optional<Blob> FindUnwritten(const Hash& hash);
  Result<> WriteGroup(Database& database, const Group& group);
  Result<> Forget(const Hash& hash, PackSlot slot);

  VaultIndex& index_;
  const PackFolder packs_;

  std::mutex flush_mutex_;  // Held while `writing_` is on its way to the disk.
  std::mutex mutex_;
  Group gathering_;
  std::size_t gathered_bytes_ = 0;
  Group writing_;

  std::shared_mutex collect_mutex_;
  std::unordered_map<Hash, std::uint64_t> reused_ms_;  // Since the last Collect. To add, hold both mutexes.
};

}  // namespace tine
