#pragma once

#include "data/store/file.h"
#include "runs/vault/blob_table.h"

namespace tine {

// One opening of a vault's index and packs. It ends with its alarm: a Vault that recovers opens them afresh.
struct VaultFiles : BlobSource {
  // `index_name` is in `folder`.
  static Result<std::shared_ptr<VaultFiles>> Open(const std::filesystem::path& folder, const char* index_name,
                                                  bool is_watched, std::atomic<std::uint64_t>& damaged_blobs);

  // After the alarm it still gives what it can, but never says kNotFound: it cannot know.
  Result<Blob> Get(const Ref& ref) override { return Doubted(blobs->Get(ref.hash)); }

  template <class T>
  Result<T> Doubted(Result<T> result) const {
    if (!result) TRY(alarm->Check());
    return result;
  }

  // What EnterFile needs to be given.
  Result<std::vector<Hash>> ListUnlessWhole(const FileRef& file);

  std::shared_ptr<DiskAlarm> alarm;
  std::unique_ptr<PackFolder> packs;
  std::unique_ptr<VaultIndex> index;
  std::optional<BlobTable> blobs;
  std::atomic<std::uint64_t> erased_deletions = 0;  // BlobTable::deletions, at the last VaultIndex::EraseDeleted.
};

}  // namespace tine
