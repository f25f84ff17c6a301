#include "runs/vault/vault_files.h"

#include "base/small_file.h"

namespace tine {

Result<std::shared_ptr<VaultFiles>> VaultFiles::Open(const std::filesystem::path& folder, const char* index_name,
                                                     bool is_watched, std::atomic<std::uint64_t>& damaged_blobs) {
  TRY(MakePrivateFolder(folder));
  auto files = std::make_shared<VaultFiles>();
  files->alarm = std::make_shared<DiskAlarm>(is_watched);
  files->packs = TRY(PackFolder::Open(folder / "packs", files->alarm));
  files->index = TRY(VaultIndex::Open(folder / index_name, files->alarm));
  files->blobs.emplace(*files->index, *files->packs, damaged_blobs);
  return files;
}

Result<std::vector<Hash>> VaultFiles::ListUnlessWhole(const FileRef& file) {
  const bool whole = TRY(index->Read([&](Database& database) {
    return database.Any("SELECT 1 FROM files WHERE root = ? AND size = ? AND whole", file.root, file.size);
  }));
  if (whole) return {};
  return FileReader(*this, file).ListBlobs();
}

}  // namespace tine
