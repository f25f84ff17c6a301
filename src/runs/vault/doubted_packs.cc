#include "runs/vault/doubted_packs.h"

#include <fcntl.h>
#include <unistd.h>

#include <numeric>

#include "base/small_file.h"
#include "runs/vault/manifest_table.h"
#include "runs/vault/unread.h"
#include "runs/vault/vault_files.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

fs::path FolderOf(const fs::path& vault) { return vault / "doubted"; }

// It has the stamp with which the pack was last read, or nothing.
fs::path NoteOf(const fs::path& vault, std::uint64_t pack) { return FolderOf(vault) / fmt::format("{:016x}", pack); }

std::string TextOf(const PackStamp& stamp) {
  return fmt::format("{} {} {}\n", stamp.inode, stamp.size_bytes, stamp.changed_ns);
}

Result<std::vector<Hash>> HashChunks(PackFolder& packs, std::uint64_t pack, const PackStamp& stamp) {
  std::vector<std::uint64_t> positions(stamp.size_bytes / kChunkBytes);
  std::iota(positions.begin(), positions.end(), 0);
  TRY(packs.MakeDurable(pack));
  std::vector<Hash> hashes;
  TRY(packs.ReadUncached(pack, positions,
                         [&](std::size_t /*i*/, ByteView chunk) { hashes.push_back(HashBytes(chunk)); }));
  return hashes;
}

// Returns whether it learnt of more blobs, which an index that was lacking had hidden.
Result<bool> EnterIncompleteFiles(VaultFiles& files) {
  const auto rows = TRY(files.index->Read([](Database& database) {
    return database.Rows<std::uint64_t, Bytes, std::uint64_t>("SELECT id, root, size FROM files WHERE NOT whole");
  }));
  bool has_learnt = false;
  for (const auto& [id, root, size] : rows) {
    const FileRef file{size, TRY(Decode<Hash>(root, "hash in the index"))};
    const Result<std::vector<Hash>> hashes = files.ListUnlessWhole(file);
    if (!hashes) continue;
    TRY(files.index->Write(Durability::kUnsynced, [&](Database& database) -> Result<> {
      const bool was_listed = TRY(database.Any("SELECT 1 FROM contents WHERE file = ? LIMIT 1", id));
      const bool is_whole = TRY(EnterFile(database, file, *hashes)).whole;
      has_learnt |= !was_listed && !is_whole;
      return {};
    }));
  }
  return has_learnt;
}

}  // namespace

Result<> NoteDoubted(const fs::path& vault, std::uint64_t pack) {
  TRY(MakeSyncedFolder(FolderOf(vault)));
  TRY(Fd::Open(NoteOf(vault, pack), O_WRONLY | O_CREAT | O_TRUNC));
  return SyncFolder(FolderOf(vault));
}

Result<std::set<std::uint64_t>> ListDoubted(const fs::path& vault) { return ListNumbers(FolderOf(vault)); }

void EndDoubt(const fs::path& vault, std::uint64_t pack) { unlink(NoteOf(vault, pack).c_str()); }

Result<> TakeBackChunks(const fs::path& vault, VaultFiles& files) {
  std::set<std::uint64_t> doubted = TRY(ListDoubted(vault));
  if (doubted.empty()) return {};
  TRY(files.packs->CheckFolder());
  const Unread unread = TRY(ListUnread(vault));
  for (const std::uint64_t pack : unread.packs) doubted.erase(pack);
  // With an alarm of its own, since a bad sector that no row names is no reason to fail.
  const std::unique_ptr<PackFolder> packs = TRY(PackFolder::Open(vault / "packs", std::make_shared<DiskAlarm>()));
  for (bool reads_all = false;; reads_all = true) {
    bool has_read = false;
    for (const std::uint64_t pack : doubted) {
      const Result<PackStamp> stamp = packs->Stamp(pack);
      if (!stamp || stamp->size_bytes == 0) continue;
      if (!reads_all && ReadSmallFile(NoteOf(vault, pack)) == TextOf(*stamp)) continue;
      const Result<std::vector<Hash>> hashes = HashChunks(*packs, pack, *stamp);
      if (!hashes) continue;
      TRY(files.blobs->TakeBack(pack, *hashes));
      has_read = true;
      // Without it, the pack is only read once more.
      if (const Result<Fd> note = Fd::Open(NoteOf(vault, pack), O_WRONLY | O_TRUNC)) {
        std::ignore = note->WriteAt(0, AsBytes(TextOf(*stamp)));
      }
    }
    if (!has_read || !TRY(EnterIncompleteFiles(files))) return {};
  }
}

}  // namespace tine
