#include "vault/vault.h"

#include <map>

#include "base/small_file.h"
#include "run/run_id.h"
#include "vault/blob_table.h"

namespace tine {
namespace {

using enum Database::Durability;

constexpr std::size_t kCopyAheadBlobs = 64;

// SQLite does not notice a flipped bit inside a value, so each is stored after its hash.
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
  return Decode<T>(parts->second, "manifest");
}

// Reads a vault, first copying into it whatever it lacks.
class CopyingSource : public BlobSource {
 public:
  CopyingSource(BlobSource& from, Vault& to) : from_(from), to_(to) {}

  Result<Blob> Get(const Ref& ref) override {
    if (Result<Blob> here = to_.Get(ref)) return here;
    Blob blob = TRY(from_.Get(ref));
    TRY(to_.Put(blob.bytes()));
    return blob;
  }

 private:
  BlobSource& from_;
  Vault& to_;
};

std::unexpected<Error> NotAllHere(const FileRef& file) {
  return Fail(ErrorKind::kNotFound, "part of file {} is not saved here", file.root.Hex());
}

// Records that the file is whole and wanted, given its blobs; those are not needed if it is already known to be whole.
// Returns its id. From now on its blobs stay for as long as it does.
Result<std::uint64_t> EnterFile(Database& database, const FileRef& file, std::span<const Hash> blobs) {
  const auto rows = TRY(
      database.Rows<std::uint64_t, std::uint64_t>("INSERT INTO files(root, size, whole, used_ms) VALUES(?1, ?2, 0, ?3) "
                                                  "ON CONFLICT DO UPDATE SET used_ms = ?3 RETURNING id, whole",
                                                  file.root, file.size, MillisecondsSince1970()));
  const auto [id, whole] = rows.at(0);
  if (whole != 0) return id;
  for (const Hash& hash : blobs) TRY(database.Run("INSERT OR IGNORE INTO contents VALUES(?, ?)", id, hash));
  if (blobs.empty() ||
      TRY(database.Any("SELECT 1 FROM contents WHERE file = ? AND hash NOT IN (SELECT hash FROM blobs) LIMIT 1", id))) {
    return NotAllHere(file);
  }
  TRY(database.Run("UPDATE files SET whole = 1 WHERE id = ?", id));
  return id;
}

// The files count as just used, since another run may have been told that they are here.
Result<> Unpin(Database& database, RunId run) {
  TRY(database.Run("UPDATE files SET used_ms = ? WHERE id IN (SELECT file FROM pins WHERE run = ?)",
                   MillisecondsSince1970(), std::to_underlying(run)));
  return database.Run("DELETE FROM pins WHERE run = ?", std::to_underlying(run));
}

// Each with what EnterFile needs to be given.
using ListedFiles = std::vector<std::pair<FileRef, std::vector<Hash>>>;

Result<> EnterManifest(Database& database, const Manifest& manifest, const ListedFiles& files) {
  const std::uint64_t run = std::to_underlying(manifest.id);
  TRY(Unpin(database, manifest.id));
  for (const auto& [file, hashes] : files) {
    const std::uint64_t id = TRY(EnterFile(database, file, hashes));
    TRY(database.Run("INSERT INTO pins VALUES(?, ?)", run, id));
  }
  return database.Run("REPLACE INTO manifests VALUES(?, ?, ?)", run, Seal(manifest.Summary()), Seal(manifest));
}

}  // namespace

struct Vault::State {
  State(std::unique_ptr<VaultIndex> opened, PackFolder packs)
      : index(std::move(opened)), blobs(*index, std::move(packs)) {}

  // What EnterFile needs to be given.
  Result<std::vector<Hash>> ListUnlessWhole(const FileRef& file, BlobSource& source) const {
    const bool whole = TRY(index->Read([&](Database& database) {
      return database.Any("SELECT 1 FROM files WHERE root = ? AND size = ? AND whole", file.root, file.size);
    }));
    if (whole) return {};
    return FileReader(source, file).ListBlobs();
  }

  // The same, but kNotFound if any blob is missing.
  Result<std::vector<Hash>> ListIfAllHere(const FileRef& file, BlobSource& source) {
    if (!TRY(blobs.Contains(file.root))) return NotAllHere(file);
    std::vector<Hash> hashes = TRY(ListUnlessWhole(file, source));
    for (const Hash& hash : hashes) {
      if (!TRY(blobs.Contains(hash))) return NotAllHere(file);
    }
    return hashes;
  }

  Result<bool> IsPinned(const FileRef& file) const {
    return index->Read([&](Database& database) {
      return database.Any("SELECT 1 FROM files JOIN pins ON file = id WHERE root = ? AND size = ? AND whole LIMIT 1",
                          file.root, file.size);
    });
  }

  Result<> FlushAndWrite(const std::function<Result<>(Database&)>& body) {
    TRY(blobs.Flush());
    return index->Write(kUnsynced, body);
  }

  std::unique_ptr<VaultIndex> index;
  BlobTable blobs;
  std::filesystem::path folder;
};

Vault::Vault(std::unique_ptr<State> state) : state_(std::move(state)) {}
Vault::~Vault() = default;

Result<std::unique_ptr<Vault>> Vault::Open(const std::filesystem::path& folder) {
  TRY(MakeSyncedFolder(folder / "packs"));
  auto state = std::make_unique<State>(TRY(VaultIndex::Open(folder)), PackFolder(folder / "packs"));
  state->folder = folder;
  return std::unique_ptr<Vault>(new Vault(std::move(state)));
}

std::uint64_t Vault::FreeBytes() const {
  std::error_code unknown;
  return std::filesystem::space(state_->folder, unknown).available;
}

bool Vault::IsDamaged(const std::filesystem::path& folder) { return VaultIndex::IsDamaged(folder); }

Result<Hash> Vault::Put(ByteView bytes) { return state_->blobs.Put(bytes); }
Result<Blob> Vault::Get(const Ref& ref) { return state_->blobs.Get(ref.hash); }
Result<bool> Vault::Contains(const Hash& hash) { return state_->blobs.Contains(hash); }

Result<bool> Vault::HasFile(const FileRef& file) { return TRY(Lacking({&file, 1})).empty(); }

Result<std::vector<FileRef>> Vault::Lacking(std::span<const FileRef> files) {
  std::vector<bool> is_here(files.size());
  std::map<std::size_t, std::vector<Hash>> to_enter;
  for (std::size_t i = 0; i < files.size(); ++i) {
    is_here[i] = files[i].size == 0 || TRY(state_->IsPinned(files[i]));
    if (is_here[i]) continue;
    Result<std::vector<Hash>> hashes = state_->ListIfAllHere(files[i], *this);
    if (!hashes && hashes.error().kind != ErrorKind::kNotFound) return std::unexpected(hashes.error());
    if (hashes) to_enter[i] = *std::move(hashes);
  }
  if (!to_enter.empty()) {
    TRY(state_->FlushAndWrite([&](Database& database) -> Result<> {
      for (const auto& [i, hashes] : to_enter) {
        const Result<std::uint64_t> entered = EnterFile(database, files[i], hashes);
        if (!entered && entered.error().kind != ErrorKind::kNotFound) return std::unexpected(entered.error());
        is_here[i] = entered.has_value();
      }
      return {};
    }));
  }
  std::vector<FileRef> lacking;
  for (std::size_t i = 0; i < files.size(); ++i) {
    if (!is_here[i]) lacking.push_back(files[i]);
  }
  return lacking;
}

Result<> Vault::CopyFile(const FileRef& file, BlobSource& source) {
  if (TRY(HasFile(file))) return {};
  CopyingSource copying(source, *this);
  const std::vector<Hash> hashes = TRY(FileReader(copying, file).ListBlobs());
  std::vector<Ref> missing;
  for (const Hash& hash : hashes) {
    if (!TRY(Contains(hash))) missing.push_back({hash});
  }
  std::size_t announced = 0;
  for (std::size_t i = 0; i < missing.size(); ++i) {
    const std::size_t horizon = std::min(i + kCopyAheadBlobs, missing.size());
    source.Prefetch(std::span(missing).subspan(announced, horizon - announced));
    announced = horizon;
    // A chunk may occur in the file many times.
    if (!TRY(Contains(missing[i].hash))) TRY(Put(TRY(source.Get(missing[i])).bytes()));
  }
  if (TRY(HasFile(file))) return {};
  // Another caller's failed write, or a collection, has dropped what was put.
  return Fail(ErrorKind::kUnavailable, "{}", NotAllHere(file).error().message);
}

Result<> Vault::SaveManifests(std::span<const Manifest> manifests) {
  TRY(state_->blobs.Flush());
  std::vector<ListedFiles> files;
  for (const Manifest& manifest : manifests) {
    ListedFiles& listed = files.emplace_back();
    for (const FileRef& file : manifest.Files()) listed.emplace_back(file, TRY(state_->ListUnlessWhole(file, *this)));
  }
  return state_->index->Write(kSynced, [&](Database& database) -> Result<> {
    for (std::size_t i = 0; i < manifests.size(); ++i) TRY(EnterManifest(database, manifests[i], files[i]));
    return {};
  });
}

Result<Manifest> Vault::LoadManifest(RunId run) {
  const auto rows = TRY(state_->index->Read([&](Database& database) {
    return database.Rows<Bytes>("SELECT manifest FROM manifests WHERE run = ?", std::to_underlying(run));
  }));
  if (rows.empty()) return NoSuchRun(ToString(run));
  Manifest manifest = TRY(Unseal<Manifest>(std::get<Bytes>(rows[0]), run));
  if (manifest.id != run) return Fail(ErrorKind::kBadInput, "the saved manifest of run {} is another's", ToString(run));
  return manifest;
}

Result<std::vector<RunSummary>> Vault::ListManifests() {
  const auto rows = TRY(state_->index->Read(
      [](Database& database) { return database.Rows<std::uint64_t, Bytes>("SELECT run, summary FROM manifests"); }));
  std::vector<RunSummary> summaries;
  for (const auto& [run, sealed] : rows) {
    if (Result<RunSummary> summary = Unseal<RunSummary>(sealed, RunId{run})) summaries.push_back(*std::move(summary));
  }
  return summaries;
}

Result<> Vault::RemoveManifest(RunId run) {
  return state_->index->WriteToFreeSpace(kSynced, [&](Database& database) -> Result<> {
    TRY(Unpin(database, run));
    return database.Run("DELETE FROM manifests WHERE run = ?", std::to_underlying(run));
  });
}

Result<> Vault::Collect(std::chrono::seconds grace, std::chrono::seconds put_grace) {
  const std::uint64_t cutoff_ms = MillisecondsSince1970(grace);
  TRY(state_->index->WriteToFreeSpace(kUnsynced, [&](Database& database) {
    return database.Run("DELETE FROM files WHERE used_ms <= ? AND id NOT IN (SELECT file FROM pins)", cutoff_ms);
  }));
  TRY(state_->blobs.Collect(MillisecondsSince1970(std::max(grace, put_grace))));
  state_->index->Reserve();
  return {};
}

}  // namespace tine
