#include "runs/vault/vault.h"

#include <unistd.h>

#include <map>

#include "base/error_code.h"
#include "base/worker_pool.h"
#include "runs/run/run_id.h"
#include "runs/vault/doubted_packs.h"
#include "runs/vault/manifest_table.h"
#include "runs/vault/salvage.h"
#include "runs/vault/unread.h"

namespace tine {
namespace {

using enum Durability;

constexpr int kMostMendings = 4;
constexpr std::size_t kCopyAheadBlobs = 64;
constexpr std::size_t kMostBlobsTakenOnTrust = 16;
constexpr std::size_t kBlobsEnteredAtOnce = 1 << 15;
// A file is read back in pieces of this many blobs, a few at once: one thread cannot keep a fast disk busy.
constexpr std::size_t kBlobsPerPiece = 2048;
constexpr std::size_t kReadBackThreads = 4;
// No pack is sealed after an upgrade or a careless copy, and a terabyte must not hold up the start.
constexpr std::size_t kMostSoundPacksReadAtStart = 64;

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

// What EnterFile needs to be given, but kNotFound if any blob is missing.
Result<std::vector<Hash>> ListIfAllHere(VaultFiles& files, const FileRef& file) {
  if (!TRY(files.blobs->Contains(file.root))) return NotAllHere(file);
  std::vector<Hash> hashes = TRY(files.ListUnlessWhole(file));
  for (const Hash& hash : hashes) {
    if (!TRY(files.blobs->Contains(hash))) return NotAllHere(file);
  }
  // Or one index could be named with thousands of sizes, and each would be entered with all its blobs.
  if (hashes.size() > kMostBlobsTakenOnTrust) TRY(FileReader(files, file).Chunk(file.chunk_count() - 1));
  return hashes;
}

Result<bool> IsPinned(VaultIndex& index, const FileRef& file) {
  return index.Read([&](Database& database) {
    return database.Any("SELECT 1 FROM files JOIN pins ON file = id WHERE root = ? AND size = ? AND whole LIMIT 1",
                        file.root, file.size);
  });
}

}  // namespace

struct Vault::Reading {
  std::weak_ptr<VaultFiles> files;
  std::uint64_t damaged_blobs = 0;
  BlobTable::Stamps stamps;
};

Vault::~Vault() = default;

Result<std::unique_ptr<Vault>> Vault::Open(const std::filesystem::path& folder) {
  std::unique_ptr<Vault> vault(new Vault(folder));
  TRY(vault->OpenFiles(/*is_watched=*/false));
  std::ignore = TakeBackChunks(folder, *vault->files());  // All else can be had without them.
  return vault;
}

Result<std::unique_ptr<Vault>> Vault::OpenWatched(const std::filesystem::path& folder, std::string& salvaged) {
  std::unique_ptr<Vault> vault(new Vault(folder));
  const auto open = [&]() -> Result<> {
    salvaged += TRY(SalvageIfDamaged(folder));
    Result<> opened = vault->OpenFiles(/*is_watched=*/true);
    if (opened || opened.error().code != ErrorCode::kOlderFormat) return opened;
    TRY(Migrate(folder));
    return vault->OpenFiles(/*is_watched=*/true);
  };
  salvaged.clear();
  // What the disk has just refused either passes, or calls for a salvage.
  if (!open()) TRY(open());
  std::ignore = vault->ScrubUnsealedPacks();  // A fault of the disk has raised the alarm.
  return vault;
}

Result<> Vault::ScrubUnsealedPacks() {
  const std::shared_ptr<VaultFiles> open = files();
  std::size_t sound_packs = 0;
  for (const std::uint64_t pack : TRY(open->packs->ListUnsealed())) {
    const std::uint64_t damaged_before = damaged_blobs_;
    TRY(open->blobs->ScrubPack(pack));
    if (damaged_blobs_ != damaged_before) continue;  // It stays unsealed, since that finding is not synced.
    open->packs->Seal(pack);
    if (++sound_packs == kMostSoundPacksReadAtStart) break;
  }
  return {};
}

Result<> Vault::Migrate(const std::filesystem::path& folder) {
  return VaultIndex::Migrate(folder / VaultIndex::kFileName);
}

bool Vault::IsDamaged(const std::filesystem::path& folder) { return NeedsSalvage(folder); }

bool Vault::CanSalvageMore(const std::filesystem::path& folder) { return CanReadMore(folder); }

Result<std::string> Vault::SalvageIfDamaged(const std::filesystem::path& folder) {
  TRY(FinishSalvage(folder));
  return NeedsSalvage(folder) ? Salvage(folder, nullptr, {}) : "";
}

Result<> Vault::OpenFiles(bool is_watched) {
  if (TRY(LacksItsIndex(folder_))) {
    return Fail(ErrorKind::kUnavailable, "{} has lost its index, and has yet to be salvaged", folder_.native());
  }
  std::shared_ptr<VaultFiles> opened =
      TRY(VaultFiles::Open(folder_, VaultIndex::kFileName, is_watched, damaged_blobs_));
  has_unread_ = !TRY(ListUnread(folder_)).empty();
  const MutexLock lock(mutex_);
  if (distrusts_log_) opened->index->DistrustLog();
  files_.swap(opened);
  return {};
}

void Vault::DistrustLog() {
  const MutexLock lock(mutex_);
  distrusts_log_ = true;
  files_->index->DistrustLog();
}

std::shared_ptr<VaultFiles> Vault::files() const {
  const MutexLock lock(mutex_);
  return files_;
}

Result<> Vault::state() const { return files()->alarm->Check(); }

Result<> Vault::Check() {
  const std::shared_ptr<VaultFiles> open = files();
  TRY(open->alarm->Check());
  TRY(open->packs->CheckFolder());
  open->index->DropCaches();
  return open->index->CheckFiles();
}

void Vault::MarkFailed(std::string why) { std::ignore = files()->alarm->Raise(std::move(why)); }

Result<std::string> Vault::Recover(const std::stop_token& stop) {
  MarkFailed("it is being salvaged");
  std::string report = TRY(Salvage(folder_, files().get(), stop));
  TRY(OpenFiles(/*is_watched=*/true));
  return report;
}

Result<bool> Vault::HasKeptAll() {
  TRY(Check());
  const auto rows = TRY(
      files()->index->Read([](Database& database) { return database.Rows<std::uint64_t>("PRAGMA application_id"); }));
  return std::get<0>(rows.at(0)) == 1;
}

Result<> Vault::MarkKeptAll() {
  return files()->index->Write(kSynced, [](Database& database) { return database.Run("PRAGMA application_id = 1"); });
}

std::uint64_t Vault::FreeBytes() const {
  std::error_code unknown;
  const std::filesystem::space_info space = std::filesystem::space(folder_, unknown);
  return geteuid() == 0 ? space.free : space.available;  // Root may use what a file system reserves.
}

std::uint64_t Vault::DiskBytes() const {
  std::error_code unknown;
  return std::filesystem::space(folder_, unknown).capacity;
}

Result<Hash> Vault::Put(ByteView bytes) {
  const Hash hash = HashBytes(bytes);
  TRY(Put(hash, bytes));
  return hash;
}

Result<> Vault::Put(const Hash& hash, ByteView bytes, bool is_held) {
  const std::shared_ptr<VaultFiles> open = files();
  TRY(open->alarm->Check());
  // A node reads its copies back before it vouches for them. Elsewhere this is the last sight of these bytes, so the
  // index is not believed: reading forgets a copy that is damaged.
  if (!open->alarm->is_watched()) std::ignore = open->blobs->Get(hash);
  return open->Doubted(open->blobs->Put(hash, bytes, is_held));
}

Result<std::vector<std::uint64_t>> Vault::TakeOver(const Fd& file, const std::map<Hash, std::uint64_t>& chunks) {
  const std::shared_ptr<VaultFiles> open = files();
  TRY(open->alarm->Check());
  return open->Doubted(open->blobs->TakeOver(file, chunks));
}

std::vector<Hold::Key> Vault::SortedHeldKeys() const {
  std::vector<Hold::Key> keys;
  {
    const MutexLock lock(holds_mutex_);
    for (const Hold* hold : holds_) hold->AppendKeysTo(keys);
  }
  std::ranges::sort(keys);
  return keys;
}

Result<Blob> Vault::Get(const Ref& ref) { return WithDoubt(files()->Get(ref)); }

template <class T>
Result<T> Vault::WithDoubt(Result<T> result) const {
  if (result || result.error().kind != ErrorKind::kNotFound || !has_unread_) return result;
  return Fail(ErrorKind::kNotFound,
              "{}, unless it is in what could not be read, which {} names; check the disk, and try again",
              result.error().message, UnreadFolder(folder_).native());
}

Result<bool> Vault::Contains(const Hash& hash) {
  const std::shared_ptr<VaultFiles> open = files();
  TRY(open->alarm->Check());
  return open->Doubted(open->blobs->Contains(hash));
}

Result<std::shared_ptr<const Vault::Reading>> Vault::ReadBack(const FileRef& file, const std::stop_token& stop) {
  const std::shared_ptr<VaultFiles> open = files();
  auto reading = std::make_shared<Reading>(open, damaged_blobs_);
  const Result<std::vector<Hash>> hashes = FileReader(*open, file).ListBlobs();
  if (!hashes && hashes.error().kind == ErrorKind::kUnavailable) return std::unexpected(hashes.error());
  if (!hashes) return nullptr;

  std::vector<Result<std::optional<BlobTable::Stamps>>> pieces((hashes->size() + kBlobsPerPiece - 1) / kBlobsPerPiece);
  ForEachInParallel(pieces.size(), kReadBackThreads, [&](std::size_t i) {
    const std::span<const Hash> rest = std::span(*hashes).subspan(i * kBlobsPerPiece);
    pieces[i] = stop.stop_requested() ? Fail(ErrorKind::kCancelled, "stopped")
                                      : open->blobs->ReadBack(rest.first(std::min(rest.size(), kBlobsPerPiece)));
  });
  TRY(open->alarm->Check());
  for (auto& piece : pieces) {
    std::optional<BlobTable::Stamps> stamps = TRY(std::move(piece));
    if (!stamps) return nullptr;
    reading->stamps.merge(*stamps);
  }
  return reading;
}

bool Vault::IsUntouched(const Reading& reading) {
  const std::shared_ptr<VaultFiles> open = files();
  return reading.files.lock() == open && reading.damaged_blobs == damaged_blobs_ && open->alarm->Check() &&
         std::ranges::all_of(reading.stamps,
                             [&](const auto& was) { return open->packs->Stamp(was.first) == was.second; });
}

Result<std::uint64_t> Vault::CheckPackSizes(std::uint64_t place, std::size_t count) {
  const std::shared_ptr<VaultFiles> open = files();
  for (; count > 0; --count) {
    const std::optional<PackSlot> last = TRY(open->blobs->LastChunkBelow(place));
    if (!last) return 0;
    TRY(open->blobs->CheckPackSize(*last));
    place = last->pack;
  }
  return place;
}

Result<std::vector<RunId>> Vault::ListDamagedRuns() {
  const auto rows = TRY(files()->index->Read([](Database& database) {
    return database.Rows<std::uint64_t>(
        "SELECT DISTINCT run FROM pins WHERE file IN (SELECT id FROM files WHERE NOT whole) "
        "AND run IN (SELECT run FROM manifests)");
  }));
  std::vector<RunId> runs;
  for (const auto& [run] : rows) runs.push_back(RunId{run});
  return runs;
}

Result<bool> Vault::HasFile(const FileRef& file) { return TRY(Lacking({&file, 1})).empty(); }

Result<std::vector<FileRef>> Vault::Lacking(std::span<const FileRef> files) {
  const std::shared_ptr<VaultFiles> open = this->files();
  std::vector<bool> is_here(files.size());
  for (std::size_t i = 0; i < files.size();) {
    std::map<std::size_t, std::vector<Hash>> to_enter;
    for (std::size_t blobs = 0; i < files.size() && blobs < kBlobsEnteredAtOnce; ++i) {
      is_here[i] = files[i].size == 0 || TRY(open->Doubted(IsPinned(*open->index, files[i])));
      if (is_here[i]) continue;
      Result<std::vector<Hash>> hashes = open->Doubted(ListIfAllHere(*open, files[i]));
      // A file that is malformed is one that nobody has, and is not this disk's fault.
      if (!hashes && hashes.error().kind != ErrorKind::kNotFound && hashes.error().kind != ErrorKind::kBadInput) {
        return std::unexpected(hashes.error());
      }
      if (hashes) blobs += (to_enter[i] = *std::move(hashes)).size();
    }
    if (to_enter.empty()) continue;
    TRY(open->blobs->Flush());
    TRY(open->index->Write(kUnsynced, [&](Database& database) -> Result<> {
      for (const auto& [place, hashes] : to_enter)
        is_here[place] = TRY(EnterFile(database, files[place], hashes)).whole;
      return {};
    }));
  }
  TRY(open->alarm->Check());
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

Result<> Vault::CopyAndMendFile(const FileRef& file, BlobSource& source) {
  TRY(CopyFile(file, source));
  // A damaged index of the file hides what is below it until it has been mended.
  for (int mendings = 0; !TRY(ReadBack(file)); ++mendings) {
    if (mendings == kMostMendings)
      return Fail(ErrorKind::kUnavailable, "the disk of {} does not keep what is written to it", folder_.native());
    TRY(CopyFile(file, source));
  }
  return {};
}

Result<> Vault::SaveManifests(std::span<const Manifest> manifests, std::span<const FileRef> may_be_damaged,
                              Durability durability) {
  const std::shared_ptr<VaultFiles> open = files();
  const std::set<FileRef> excused(may_be_damaged.begin(), may_be_damaged.end());
  const auto must_be_whole = [&](const FileRef& file) { return !excused.contains(file); };
  TRY(open->blobs->Flush());
  std::vector<ListedFiles> listings;
  for (const Manifest& manifest : manifests) {
    // The index that it is saved in may become an old one too.
    if (!open->alarm->is_watched()) TRY(ForgetRemoved(folder_, manifest.id));
    ListedFiles& listed = listings.emplace_back();
    for (const FileRef& file : manifest.Files()) {
      Result<std::vector<Hash>> hashes = open->Doubted(open->ListUnlessWhole(file));
      if (!hashes && hashes.error().kind == ErrorKind::kNotFound && !must_be_whole(file)) hashes.emplace();
      listed.emplace_back(file, TRY(std::move(hashes)));
    }
  }
  const auto enter = [&](Database& database) -> Result<> {
    for (std::size_t i = 0; i < manifests.size(); ++i) {
      for (const FileRef& incomplete : TRY(EnterManifest(database, manifests[i], listings[i]))) {
        if (must_be_whole(incomplete)) return NotAllHere(incomplete);
      }
    }
    return {};
  };
  // In a home, other commands show a manifest as soon as they can read it, and there is no other copy.
  const bool is_shown_progress = durability == kUnsynced && !open->alarm->is_watched();
  TRY(is_shown_progress ? open->index->WriteToLog(enter) : open->index->Write(durability, enter));
  return open->packs->CheckFolder();
}

Result<> Vault::ShrinkManifest(const Manifest& manifest) {
  ListedFiles listed;
  for (const FileRef& file : manifest.Files()) listed.emplace_back(file, std::vector<Hash>());
  return files()->index->WriteToFreeSpace(kUnsynced, [&](Database& database) -> Result<> {
    const std::vector<FileRef> incomplete = TRY(EnterManifest(database, manifest, listed));
    if (!incomplete.empty()) return NotAllHere(incomplete.front());
    return {};
  });
}

Result<Manifest> Vault::LoadManifest(RunId run) {
  const std::shared_ptr<VaultFiles> open = files();
  return WithDoubt(open->Doubted([&]() -> Result<Manifest> {
    const auto rows = TRY(open->index->Read([&](Database& database) {
      return database.Rows<Bytes>("SELECT manifest FROM manifests WHERE run = ?", std::to_underlying(run));
    }));
    if (rows.empty()) return NoSuchRun(ToString(run));
    return UnsealManifest(std::get<Bytes>(rows[0]), run);
  }()));
}

Result<std::vector<RunSummary>> Vault::ListManifests() {
  const std::shared_ptr<VaultFiles> open = files();
  const auto rows = TRY(open->Doubted(open->index->Read(
      [](Database& database) { return database.Rows<std::uint64_t, Bytes>("SELECT run, summary FROM manifests"); })));
  TRY(open->alarm->Check());
  std::vector<RunSummary> summaries;
  for (const auto& [run, sealed] : rows) {
    if (Result<RunSummary> summary = UnsealSummary(sealed, RunId{run})) summaries.push_back(*std::move(summary));
  }
  return summaries;
}

Result<> Vault::RemoveManifest(RunId run, Durability durability) {
  const std::shared_ptr<VaultFiles> open = files();
  // A node needs no such note: it asks etcd about whatever comes back, and may have the last copy after all.
  const bool may_come_back = has_unread_ && !open->alarm->is_watched();
  const auto remove_by = [&](const auto& deletion) {
    return open->index->WriteToFreeSpace(durability, [&](Database& database) -> Result<> {
      if (may_come_back) TRY(NoteRemoved(folder_, run));
      return deletion(database, run);
    });
  };
  return remove_by(DeleteManifest) ? Result<>() : remove_by(DeleteManifestAlone);
}

Result<> Vault::Collect(std::chrono::seconds grace, std::chrono::seconds put_grace, std::uint64_t asked_after_ms) {
  const std::shared_ptr<VaultFiles> open = files();
  const std::uint64_t put_cutoff_ms = MillisecondsSince1970(std::max(grace, put_grace));
  const Unread unread = TRY(ListUnread(folder_));
  std::ignore = TakeBackChunks(folder_, *open);  // On a full disk that must not keep space from being freed.
  if (unread.empty()) std::ignore = open->index->Write(kUnsynced, StartOrphansTime);
  TRY(open->index->DeleteInSteps(kUnsynced, DropStrayPins));
  const std::uint64_t cutoff_ms = std::min(MillisecondsSince1970(grace), asked_after_ms);
  std::uint64_t first_id = 0;
  TRY(open->index->DeleteInSteps(kUnsynced, [&](Database& database, std::uint64_t most_rows) {
    return DropUnusedFiles(database, most_rows, cutoff_ms, first_id);
  }));
  TRY(open->blobs->Collect(put_cutoff_ms, unread, [this] { return SortedHeldKeys(); }));
  // Small blobs are rows of the index.
  const std::uint64_t deletions = open->blobs->deletions();
  const bool has_deleted = deletions != open->erased_deletions;
  if (has_deleted && open->index->EraseDeleted()) open->erased_deletions = deletions;
  if (unread.empty()) RemoveOldIndexes(folder_, *open->index, /*at_once=*/deletions != 0);
  first_id != 0 ? open->index->FitReserve() : open->index->Reserve();
  return {};
}

}  // namespace tine
