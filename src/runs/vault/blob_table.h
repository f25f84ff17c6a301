#pragma once

#include <map>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "data/store/blob.h"
#include "runs/vault/hold.h"
#include "runs/vault/index.h"
#include "runs/vault/pack_folder.h"
#include "runs/vault/unread.h"

namespace tine {

// In place of the time when a blob was put. No run is known to need it, but what is unread or lacking may say
// otherwise.
inline constexpr std::uint64_t kUntilAllIsRead = INT64_MAX;

// A vault's blobs. New ones gather in memory and are written in groups: whole chunks to a pack, and the rest into the
// index itself. A pack is synced before the index names it. Thread-safe.
class BlobTable {
 public:
  // `damaged_blobs` counts those that it forgets.
  BlobTable(VaultIndex& index, PackFolder& packs, std::atomic<std::uint64_t>& damaged_blobs)
      : index_(index), packs_(packs), damaged_blobs_(damaged_blobs) {}

  // One that a Hold has counts as put long ago, so that it goes as soon as the Hold lets go.
  Result<> Put(const Hash& hash, ByteView bytes, bool is_held = false);
  // See Vault::TakeOver.
  Result<std::vector<std::uint64_t>> TakeOver(const Fd& file, const std::map<Hash, std::uint64_t>& chunks);
  Result<Blob> Get(const Hash& hash);
  Result<bool> Contains(const Hash& hash);

  // Reads these from the disk itself, and forgets those that are damaged. Returns how each of their packs was just
  // before it was read; or nothing if any blob was damaged, or is not in the index.
  using Stamps = std::map<std::uint64_t, PackStamp>;
  Result<std::optional<Stamps>> ReadBack(std::span<const Hash> hashes);
  // The same for all that are in a pack. Returns how many bytes they have.
  Result<std::uint64_t> ScrubPack(std::uint64_t pack);
  // Checks the blobs that lie in some rows of the index, after the row numbered `row`, which it advances. Returns how
  // many bytes that was; nothing if there are no more.
  Result<std::optional<std::uint64_t>> ScrubRows(std::uint64_t& row);
  // Forgets the chunks from `last` back, as far as their pack is gone or cut short. It reads none.
  Result<> CheckPackSize(PackSlot last);
  // The last chunk of the pack with the highest number below `pack`, if there is one. 0 is above them all.
  Result<std::optional<PackSlot>> LastChunkBelow(std::uint64_t pack);

  // Enters those of a pack's chunks that some file may lack, given what each was just found to hash to. Synced.
  Result<> TakeBack(std::uint64_t pack, std::span<const Hash> chunks);

  // Enters all that has been put in the index. After an error those blobs are gone.
  Result<> Flush();
  // Frees the blobs that belong to no file and were put no later than `cutoff_ms`, and the packs that no row names,
  // unless they are unread, or a run lacks something that they may have. Held blobs are spared; their sorted keys are
  // asked for once, while no Put can begin.
  Result<> Collect(std::uint64_t cutoff_ms, const Unread& unread,
                   const std::function<std::vector<Hold::Key>()>& list_held);
  // Rises whenever that has deleted something.
  std::uint64_t deletions() const { return deletions_; }

 private:
  struct Unwritten {
    Blob blob;
    bool is_held = false;
  };
  using Group = std::unordered_map<Hash, Unwritten>;
  using Chunks = std::vector<std::pair<std::uint64_t, Hash>>;  // Of one pack, each with its position.

  // Whether the blob is here already. If so, it counts as just put, unless it is held.
  Result<bool> Reuse(const Hash& hash, bool is_held);
  std::optional<Blob> FindUnwritten(const Hash& hash);
  Result<> WriteGroup(Database& database, const Group& group);
  Result<Chunks> ChunksOf(std::uint64_t pack, std::uint64_t first_position);
  // Whether all are sound.
  Result<bool> ReadBack(std::uint64_t pack, Chunks chunks);
  // `thinned` have just lost rows to a collection.
  Result<std::vector<std::uint64_t>> FindGarbagePacks(Database& database, const Unread& unread,
                                                      const std::set<std::uint64_t>& thinned);
  // Pack 0 is the index itself.
  Result<> Forget(std::uint64_t pack, std::span<const Hash> hashes);

  VaultIndex& index_;
  PackFolder& packs_;
  std::atomic<std::uint64_t>& damaged_blobs_;
  std::atomic<std::uint64_t> deletions_ = 0;

  std::mutex flush_mutex_;  // Held while `writing_` is on its way to the disk.
  std::mutex mutex_;
  Group gathering_;
  std::size_t gathered_bytes_ = 0;
  Group writing_;

  std::shared_mutex collect_mutex_;
  std::unordered_map<Hash, std::uint64_t> reused_ms_;  // Since the last Collect. To add, hold both mutexes.
};

}  // namespace tine
