#include "vault/salvage.h"

#include <unistd.h>

#include <numeric>

#include "base/small_file.h"
#include "vault/manifest_table.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using enum Durability;

constexpr char kDraftName[] = "index.draft";
constexpr char kFinishedName[] = "index.salvaged";
// A blob that no salvaged manifest pins may be of a run whose manifest was lost, and which repair has yet to copy.
constexpr std::chrono::hours kOrphanTime{24};
constexpr std::size_t kRowsPerWrite = 256;

void RemoveDatabase(const fs::path& file) {
  for (const char* suffix : {"-wal", "-shm", "-journal", ""}) unlink((file.native() + suffix).c_str());
}

// Gives `visit` each row that can be reached from either end of a table: all but those in, or between, damaged pages.
// Each statement gives the one row that is next after, or before, a key; its first column is its own key.
template <class... Columns>
Result<> ForEachReadableRow(VaultIndex& index, const char* next_after, const char* next_before, const auto& visit) {
  for (const bool forward : {true, false}) {
    for (std::uint64_t key = forward ? -1 : INT64_MAX;;) {
      auto rows = index.Read([&](Database& database) {
        return database.Rows<std::uint64_t, Columns...>(forward ? next_after : next_before, key);
      });
      if (!rows) break;
      if (rows->empty()) return {};
      const auto step = static_cast<std::int64_t>(std::get<0>(rows->front()) - key);
      if (forward ? step <= 0 : step >= 0) break;
      key += step;
      TRY(std::apply(visit, std::move(rows->front())));
    }
  }
  return {};
}

// One call of Salvage.
class Draft {
 public:
  Draft(VaultFiles& files, std::set<std::uint64_t> unreadable, std::stop_token stop)
      : files_(files), unreadable_(std::move(unreadable)), stop_(std::move(stop)) {}

  // Or else every chunk would seem lost.
  Result<> CheckDiskWorks() {
    const Bytes written(kChunkBytes, 0xa5);
    const std::uint64_t pack = TRY(files_.packs->Write(std::array{ByteView(written)}));
    Bytes read;
    const Result<> done = files_.packs->ReadUncached(pack, std::array{0UL},
                                                     [&](std::size_t /*i*/, ByteView chunk) { read = ToBytes(chunk); });
    files_.packs->Remove(pack);
    if (done && read != written) return Fail(ErrorKind::kUnavailable, "the disk does not keep what is written to it");
    return done;
  }

  // A row is believed about a chunk if the pack is long enough. Whoever reads the chunk checks it.
  Result<> TakeBlobs(VaultIndex& old) {
    const auto take = [&](std::uint64_t /*key*/, const Bytes& hash, std::uint64_t pack, std::uint64_t position,
                          Bytes bytes) -> Result<> {
      const Result<Hash> named = Decode<Hash>(hash, "hash");
      if (!named || unreadable_.contains(pack)) return {};
      const bool is_there = pack == 0 ? HashBytes(bytes) == *named : position < ChunksIn(pack);
      return is_there ? Add({*named, {pack, position}, std::move(bytes)}) : Result<>();
    };
    TRY(ForEachReadableRow<Bytes, std::uint64_t, std::uint64_t, Bytes>(
        old, "SELECT rowid, * FROM blobs WHERE rowid > ? ORDER BY rowid LIMIT 1",
        "SELECT rowid, * FROM blobs WHERE rowid < ? ORDER BY rowid DESC LIMIT 1", take));
    return Flush();
  }

  // They are entered by Finish, when their files can be listed.
  Result<> TakeManifests(VaultIndex& old) {
    const auto take = [&](std::uint64_t run, Bytes sealed) -> Result<> {
      if (UnsealManifest(sealed, RunId{run})) manifests_.try_emplace(RunId{run}, std::move(sealed));
      return {};
    };
    return ForEachReadableRow<Bytes>(old, "SELECT run, manifest FROM manifests WHERE run > ? ORDER BY run LIMIT 1",
                                     "SELECT run, manifest FROM manifests WHERE run < ? ORDER BY run DESC LIMIT 1",
                                     take);
  }

  // Those that no row has named are known by their hashes.
  Result<> TakeOtherChunks(PackFolder& packs) {
    for (const std::uint64_t pack : TRY(files_.packs->List())) {
      std::vector<std::uint64_t> positions(ChunksIn(pack));
      std::iota(positions.begin(), positions.end(), 0);
      const auto named = TRY(files_.index->Read([&](Database& database) {
        return database.Rows<std::uint64_t>("SELECT position FROM blobs WHERE pack = ?", pack);
      }));
      for (const auto& [position] : named) std::erase(positions, position);
      // A row promises that its chunk is on the disk. A pack that some row names has been synced.
      if (named.empty() && !positions.empty() && !packs.MakeDurable(pack)) continue;
      for (const std::uint64_t position : positions) {
        Hash hash;
        const Result<> read = packs.ReadUncached(pack, {&position, 1},
                                                 [&](std::size_t /*i*/, ByteView chunk) { hash = HashBytes(chunk); });
        if (!read && !packs.unreadable().contains(pack)) return read;
        if (read) TRY(Add({hash, {pack, position}}));
      }
    }
    TRY(Flush());
    // A chunk that could not be read is lost, unless it was the whole disk that failed again.
    return CheckDiskWorks();
  }

  Result<std::string> Finish() {
    std::size_t whole_runs = 0;
    for (const auto& [run, sealed] : manifests_) {
      const Manifest manifest = TRY(UnsealManifest(sealed, run));
      ListedFiles listed;
      for (const FileRef& file : manifest.Files()) {
        listed.emplace_back(file, files_.ListUnlessWhole(file).value_or(std::vector<Hash>()));
      }
      TRY(files_.index->Write(kUnsynced, [&](Database& database) -> Result<> {
        whole_runs += TRY(EnterManifest(database, manifest, listed)).empty();
        return {};
      }));
    }
    TRY(files_.index->Write(kUnsynced, [&](Database& database) {
      return database.Run(
          "REPLACE INTO suspects SELECT hash, ? FROM blobs WHERE hash NOT IN (SELECT hash FROM contents)",
          MillisecondsSince1970(-kOrphanTime));
    }));
    TRY(files_.index->EmptyLog());
    const auto [blobs] = TRY(files_.index->Read([](Database& database) {
                           return database.Rows<std::uint64_t>("SELECT count(*) FROM blobs");
                         })).at(0);
    return fmt::format("salvaged {} blobs and {} manifests, {} of them with all their files", blobs, manifests_.size(),
                       whole_runs);
  }

 private:
  struct Row {
    Hash hash;
    PackSlot slot;
    Bytes bytes;
  };

  std::uint64_t ChunksIn(std::uint64_t pack) {
    const auto [found, is_new] = chunk_counts_.try_emplace(pack);
    if (is_new) found->second = files_.packs->Stamp(pack).value_or(PackStamp()).size_bytes / kChunkBytes;
    return found->second;
  }

  Result<> Add(Row row) {
    rows_.push_back(std::move(row));
    return rows_.size() < kRowsPerWrite ? Result<>() : Flush();
  }

  Result<> Flush() {
    if (stop_.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
    return files_.index->Write(kUnsynced, [rows = std::exchange(rows_, {})](Database& database) -> Result<> {
      for (const auto& [hash, slot, bytes] : rows) {
        TRY(slot.pack == 0
                ? database.Run("INSERT OR IGNORE INTO blobs(hash, bytes) VALUES(?, ?)", hash, ByteView(bytes))
                : database.Run("INSERT OR IGNORE INTO blobs(hash, pack, position) VALUES(?, ?, ?)", hash, slot.pack,
                               slot.position));
      }
      return {};
    });
  }

  VaultFiles& files_;
  const std::set<std::uint64_t> unreadable_;
  const std::stop_token stop_;
  std::map<std::uint64_t, std::uint64_t> chunk_counts_;
  std::vector<Row> rows_;
  std::map<RunId, Bytes> manifests_;
};

Result<std::string> WriteDraft(const fs::path& folder, VaultFiles* failed, const std::stop_token& stop) {
  std::atomic<std::uint64_t> damaged_blobs = 0;
  const std::shared_ptr<VaultFiles> files =
      TRY(VaultFiles::Open(folder, kDraftName, /*is_watched=*/true, damaged_blobs));
  Draft draft(*files, failed != nullptr ? failed->packs->unreadable() : std::set<std::uint64_t>(), stop);
  TRY(draft.CheckDiskWorks());
  if (failed != nullptr) {
    TRY(draft.TakeManifests(*failed->index));
    TRY(draft.TakeBlobs(*failed->index));
    // Or a second connection would share its index of the log, where it should read the log afresh.
    failed->index->Abandon();
  }
  if (const auto old = VaultIndex::OpenToSalvage(folder / VaultIndex::kFileName)) {
    TRY(draft.TakeManifests(*old));
    TRY(draft.TakeBlobs(*old));
  }
  // With an alarm of its own, since a bad sector is no reason to give up the draft.
  TRY(draft.TakeOtherChunks(*TRY(PackFolder::Open(folder / "packs", std::make_shared<DiskAlarm>()))));
  return draft.Finish();
}

}  // namespace

bool NeedsSalvage(const fs::path& folder) {
  const fs::path index = folder / VaultIndex::kFileName;
  std::error_code error;
  if (fs::file_size(index, error) > 0 && !error) return VaultIndex::IsDamaged(index);
  return !fs::is_empty(folder / "packs", error) && !error;
}

Result<std::string> Salvage(const fs::path& folder, VaultFiles* failed, const std::stop_token& stop) {
  TRY(FinishSalvage(folder));
  const fs::path draft = folder / kDraftName;
  RemoveDatabase(draft);
  Result<std::string> report = WriteDraft(folder, failed, stop);
  if (report && rename(draft.c_str(), (folder / kFinishedName).c_str()) != 0) report = FailWithErrno(draft.native());
  RemoveDatabase(draft);
  if (!report) return report;
  TRY(SyncFolder(folder));
  TRY(FinishSalvage(folder));
  return report;
}

Result<> FinishSalvage(const fs::path& folder) {
  const fs::path finished = folder / kFinishedName;
  if (access(finished.c_str(), F_OK) != 0) return {};
  const fs::path aside = fmt::format("{}.damaged-{}", folder.native(), MillisecondsSince1970() / 1000);
  const std::string index = VaultIndex::kFileName;
  for (const std::string& name : {index + "-wal", index}) {
    if (access((folder / name).c_str(), F_OK) != 0) continue;
    TRY(MakeSyncedFolder(aside));
    if (rename((folder / name).c_str(), (aside / name).c_str()) != 0) return FailWithErrno(aside.native());
  }
  RemoveDatabase(folder / index);
  // The old log must never be found beside the new index.
  TRY(SyncFolder(folder));
  if (rename(finished.c_str(), (folder / index).c_str()) != 0) return FailWithErrno(finished.native());
  return SyncFolder(folder);
}

}  // namespace tine
