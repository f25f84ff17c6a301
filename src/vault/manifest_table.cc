#include "vault/manifest_table.h"

#include "run/run_id.h"
#include "vault/index.h"

namespace tine {
namespace {

// Each value is stored after its hash, so that it is checked from end to end, whatever SQLite does with it.
Bytes Seal(const auto& value) {
  const Bytes encoded = Encode(value);
  return Encode(HashBytes(encoded), encoded);
}

template <class T>
Result<T> Unseal(ByteView sealed, RunId run) {
  const auto parts = Decode<std::pair<Hash, Bytes>>(sealed, "manifest");
  if (!parts || HashBytes(parts->second) != parts->first) {
    return Fail(ErrorKind::kBadInput, "the saved manifest of run {} is damaged", ToString(run));
  }
  T value = TRY(Decode<T>(parts->second, "manifest"));
  if (value.id != run) return Fail(ErrorKind::kBadInput, "the saved manifest of run {} is another's", ToString(run));
  return value;
}

// The files count as just used, since another run may have been told that they are here.
Result<> Unpin(Database& database, RunId run) {
  TRY(database.Run("UPDATE files SET used_ms = ? WHERE id IN (SELECT file FROM pins WHERE run = ?)",
                   MillisecondsSince1970(), std::to_underlying(run)));
  return database.Run("DELETE FROM pins WHERE run = ?", std::to_underlying(run));
}

}  // namespace

Result<Manifest> UnsealManifest(ByteView sealed, RunId run) { return Unseal<Manifest>(sealed, run); }
Result<RunSummary> UnsealSummary(ByteView sealed, RunId run) { return Unseal<RunSummary>(sealed, run); }

std::unexpected<Error> NotAllHere(const FileRef& file) {
  return Fail(ErrorKind::kNotFound, "part of file {} is not saved here", file.root.Hex());
}

Result<EnteredFile> EnterFile(Database& database, const FileRef& file, std::span<const Hash> blobs) {
  const auto rows = TRY(
      database.Rows<std::uint64_t, std::uint64_t>("INSERT INTO files(root, size, whole, used_ms) VALUES(?1, ?2, 0, ?3) "
                                                  "ON CONFLICT DO UPDATE SET used_ms = ?3 RETURNING id, whole",
                                                  file.root, file.size, MillisecondsSince1970()));
  const auto [id, whole] = rows.at(0);
  if (whole != 0) return EnteredFile{id, true};
  for (const Hash& hash : blobs) TRY(database.Run("INSERT OR IGNORE INTO contents VALUES(?, ?)", id, hash));
  if (blobs.empty() ||
      TRY(database.Any("SELECT 1 FROM contents WHERE file = ? AND hash NOT IN (SELECT hash FROM blobs) LIMIT 1", id))) {
    return EnteredFile{id, false};
  }
  TRY(database.Run("UPDATE files SET whole = 1 WHERE id = ?", id));
  return EnteredFile{id, true};
}

Result<std::vector<FileRef>> EnterManifest(Database& database, const Manifest& manifest, const ListedFiles& files) {
  const std::uint64_t run = std::to_underlying(manifest.id);
  TRY(Unpin(database, manifest.id));
  std::vector<FileRef> incomplete;
  for (const auto& [file, hashes] : files) {
    const EnteredFile entered = TRY(EnterFile(database, file, hashes));
    if (!entered.whole) incomplete.push_back(file);
    TRY(database.Run("INSERT INTO pins VALUES(?, ?)", run, entered.id));
  }
  TRY(database.Run("REPLACE INTO manifests VALUES(?, ?, ?)", run, Seal(manifest.Summary()), Seal(manifest)));
  return incomplete;
}

Result<> DeleteManifest(Database& database, RunId run) {
  TRY(Unpin(database, run));
  return database.Run("DELETE FROM manifests WHERE run = ?", std::to_underlying(run));
}

}  // namespace tine
