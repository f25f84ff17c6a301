#include "runs/vault/manifest_table.h"

#include "runs/run/run_id.h"
#include "runs/vault/index.h"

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
  return DeleteManifestAlone(database, run);
}

Result<> DeleteManifestAlone(Database& database, RunId run) {
  return database.Run("DELETE FROM manifests WHERE run = ?", std::to_underlying(run));
}

Result<bool> LacksAnything(Database& database) {
  return database.Any("SELECT 1 FROM files JOIN pins ON file = id WHERE NOT whole LIMIT 1");
}

Result<bool> DropStrayPins(Database& database, std::uint64_t most_rows) {
  const auto pins = TRY(database.Rows<std::uint64_t, std::uint64_t>(
      "SELECT run, file FROM pins WHERE run IN (SELECT run FROM pins EXCEPT SELECT run FROM manifests) LIMIT ?",
      most_rows));
  for (const auto& [run, file] : pins) {
    TRY(database.Run("UPDATE files SET used_ms = ? WHERE id = ?", MillisecondsSince1970(), file));
    TRY(database.Run("DELETE FROM pins WHERE run = ? AND file = ?", run, file));
  }
  return pins.size() == most_rows;
}

Result<bool> DropUnusedFiles(Database& database, std::uint64_t most_rows, std::uint64_t cutoff_ms,
                             std::uint64_t& first_id) {
  const auto files = TRY(database.Rows<std::uint64_t>(
      "SELECT id FROM files WHERE id >= ? AND used_ms <= ? AND id NOT IN (SELECT file FROM pins) ORDER BY id LIMIT ?",
      first_id, cutoff_ms, most_rows));
  if (!files.empty()) first_id = std::get<0>(files.front());
  for (const auto& [id] : files) {
    // These were put for this file. Or an upload that comes to nothing would keep all that came after it.
    TRY(
        database.Run("UPDATE suspects SET put_ms = 0 WHERE put_ms <= ?3 AND hash IN (SELECT hash FROM contents WHERE "
                     "file = ?1 LIMIT ?2)",
                     id, most_rows, cutoff_ms));
    most_rows -= TRY(database.Change(
        "DELETE FROM contents WHERE file = ?1 AND hash IN (SELECT hash FROM contents WHERE file = ?1 LIMIT ?2)", id,
        most_rows));
    if (most_rows == 0) {
      TRY(database.Run("UPDATE files SET whole = 0 WHERE id = ?", id));
      return true;
    }
    TRY(database.Run("DELETE FROM files WHERE id = ?", id));
    if (--most_rows == 0) return true;
  }
  return false;
}

}  // namespace tine
