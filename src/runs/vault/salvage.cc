#include "runs/vault/salvage.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <numeric>

#include "base/small_file.h"
#include "runs/vault/correction.h"
#include "runs/vault/doubted_packs.h"
#include "runs/vault/integrity.h"
#include "runs/vault/manifest_table.h"
#include "runs/vault/unread.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using enum Durability;

constexpr char kDraftName[] = "index.draft";
constexpr char kFinishedName[] = "index.salvaged";
// A folder, in which the old index and its log are gathered. It has a file of the second name if they were not all
// read.
constexpr char kOldName[] = "index.old";
constexpr char kUnreadMark[] = "unread";
// A blob that no salvaged manifest pins may be of a run whose manifest was lost, and which repair has yet to copy.
constexpr std::chrono::hours kOrphanTime{24};
constexpr std::size_t kRowsPerWrite = 256;

void RemoveDatabase(const fs::path& file) {
  for (const char* suffix : {"-wal", "-shm", "-journal", ""}) unlink((file.native() + suffix).c_str());
}

// An error if it cannot tell.
Result<bool> Exists(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return true;
  if (errno == ENOENT) return false;
  return FailWithErrno(path.native());
}

// To PREFIX-TIME, where nothing is yet.
Result<> MoveToNewName(const fs::path& from, const fs::path& prefix) {
  for (std::uint64_t time = MillisecondsSince1970() / 1000;; ++time) {
    const fs::path to = fmt::format("{}-{}", prefix.native(), time);
    if (TRY(Exists(to))) continue;
    if (rename(from.c_str(), to.c_str()) != 0) return FailWithErrno(to.native());
    return SyncFolder(to.parent_path());
  }
}

// The second is for a vault that is a file system of its own.
std::array<fs::path, 2> PrefixesOfOldIndexes(const fs::path& folder) {
  return {folder.native() + ".damaged", folder / "damaged"};
}

Result<> PutAside(const fs::path& old_index, const fs::path& folder) {
  const auto [beside, inside] = PrefixesOfOldIndexes(folder);
  const Result<> moved = MoveToNewName(old_index, beside);
  return !moved && errno == EXDEV ? MoveToNewName(old_index, inside) : moved;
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
      if (!named) return {};
      const bool is_there =
          pack == 0 ? HashBytes(bytes) == *named : !unreadable_.contains(pack) && position < TRY(ChunksIn(pack));
      if (!is_there && pack != 0) doubted_packs_.insert(pack);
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
      if (!removed_.contains(RunId{run}) && UnsealManifest(sealed, RunId{run}))
        manifests_.try_emplace(RunId{run}, std::move(sealed));
      return {};
    };
    return ForEachReadableRow<Bytes>(old, "SELECT run, manifest FROM manifests WHERE run > ? ORDER BY run LIMIT 1",
                                     "SELECT run, manifest FROM manifests WHERE run < ? ORDER BY run DESC LIMIT 1",
                                     take);
  }

  // False if the disk did not give all of it.
  Result<bool> TakeIndex(const fs::path& file, const Bytes& spare_first_page) {
    const auto alarm = std::make_shared<DiskAlarm>();
    // The first way has the later manifests. But a page that is missing from it may hide rows that the second shows.
    for (const bool reads_past_break : {true, false}) {
      const auto old = VaultIndex::OpenToSalvage(file, {spare_first_page, reads_past_break}, alarm);
      if (!old) continue;
      TRY(TakeManifests(*old));
      TRY(TakeBlobs(*old));
    }
    return !alarm->has_failed_read();
  }

  // Those that no row has named are known by their hashes.
  Result<> TakeOtherChunks(PackFolder& packs) {
    for (const std::uint64_t pack : TRY(files_.packs->List())) {
      std::vector<std::uint64_t> positions(TRY(ChunksIn(pack)));
      std::iota(positions.begin(), positions.end(), 0);
      const auto named = TRY(files_.index->Read([&](Database& database) {
        return database.Rows<std::uint64_t>("SELECT position FROM blobs WHERE pack = ?", pack);
      }));
      for (const auto& [position] : named) std::erase(positions, position);
      // A row promises that its chunk is on the disk. A pack that some row names has been synced.
      if (named.empty() && !positions.empty() && !packs.MakeDurable(pack)) {
        unread_packs_.insert(pack);
        continue;
      }
      for (const std::uint64_t position : positions) {
        Hash hash;
        const Result<> read = packs.ReadUncached(pack, {&position, 1},
                                                 [&](std::size_t /*i*/, ByteView chunk) { hash = HashBytes(chunk); });
        if (!read && !packs.unreadable().contains(pack)) return read;
        if (read) TRY(Add({hash, {pack, position}}));
        if (!read) unread_packs_.insert(pack);
      }
    }
    TRY(Flush());
    // A chunk that could not be read is left out, unless it was the whole disk that failed again.
    return CheckDiskWorks();
  }

  const std::set<std::uint64_t>& unread_packs() const { return unread_packs_; }

  // For before the older indexes are read. A run that is in the present one has been saved again since.
  void LeaveOut(std::set<RunId> removed) { removed_ = std::move(removed); }

  Result<std::string> Finish(bool are_indexes_read) {
    const bool is_all_read = are_indexes_read && unread_packs_.empty();
    for (const std::uint64_t pack : doubted_packs_) TRY(NoteDoubted(files_.packs->vault_folder(), pack));
    std::size_t whole_runs = 0;
    for (const auto& [run, sealed] : manifests_) {
      const Manifest manifest = TRY(UnsealManifest(sealed, run));
      ListedFiles listed;
      for (const FileRef& file : manifest.Files()) {
        Result<std::vector<Hash>> hashes = files_.ListUnlessWhole(file);
        if (!hashes && hashes.error().kind != ErrorKind::kUnavailable) hashes.emplace();
        listed.emplace_back(file, TRY(std::move(hashes)));
      }
      TRY(files_.index->Write(kUnsynced, [&](Database& database) -> Result<> {
        whole_runs += TRY(EnterManifest(database, manifest, listed)).empty();
        return {};
      }));
    }
    TRY(files_.index->Write(kUnsynced, [&](Database& database) {
      // A run that was not read may share any blob with one that was, and that is then removed.
      return database.Run(
          "REPLACE INTO suspects SELECT hash, ? FROM blobs WHERE ? OR hash NOT IN (SELECT hash FROM contents)",
          is_all_read && whole_runs == manifests_.size() ? MillisecondsSince1970(-kOrphanTime) : kUntilAllIsRead,
          std::uint64_t{!are_indexes_read});
    }));
    TRY(files_.index->EmptyLog());
    const auto [blobs] = TRY(files_.index->Read([](Database& database) {
                           return database.Rows<std::uint64_t>("SELECT count(*) FROM blobs");
                         })).at(0);
    return fmt::format("salvaged {} blobs and {} manifests, {} of them with all their files{}", blobs,
                       manifests_.size(), whole_runs,
                       is_all_read ? "" : "; what could not be read is kept, and will be tried again");
  }

 private:
  struct Row {
    Hash hash;
    PackSlot slot;
    Bytes bytes;
  };

  Result<std::uint64_t> ChunksIn(std::uint64_t pack) {
    if (!chunk_counts_.contains(pack)) chunk_counts_[pack] = TRY(files_.packs->Stamp(pack)).size_bytes / kChunkBytes;
    return chunk_counts_[pack];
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
  std::set<std::uint64_t> unread_packs_;
  std::set<std::uint64_t> doubted_packs_;  // Some of their rows were not taken.
  std::vector<Row> rows_;
  std::map<RunId, Bytes> manifests_;
  std::set<RunId> removed_;
};

// It takes out of `now_read` what it still cannot read.
Result<std::string> WriteDraft(const fs::path& folder, VaultFiles* failed, Unread& now_read,
                               const std::stop_token& stop) {
  std::atomic<std::uint64_t> damaged_blobs = 0;
  const std::shared_ptr<VaultFiles> files =
      TRY(VaultFiles::Open(folder, kDraftName, /*is_watched=*/true, damaged_blobs));
  const Bytes first_page = TRY(files->index->Read([](Database& database) { return database.FirstPage(); }));
  std::set<std::uint64_t> unreadable = now_read.packs;
  if (failed != nullptr) unreadable.merge(failed->packs->unreadable());
  Draft draft(*files, std::move(unreadable), stop);
  TRY(draft.CheckDiskWorks());
  if (failed != nullptr) {
    TRY(draft.TakeManifests(*failed->index));
    TRY(draft.TakeBlobs(*failed->index));
    // Or a second connection would share its index of the log, where it should read the log afresh.
    failed->index->Abandon();
  }
  const bool is_index_read = TRY(draft.TakeIndex(folder / VaultIndex::kFileName, first_page));
  bool are_indexes_read = is_index_read;
  draft.LeaveOut(TRY(ListRemoved(folder)));
  for (const fs::path& older : std::exchange(now_read.old_indexes, {})) {
    const bool is_read = TRY(draft.TakeIndex(older / VaultIndex::kFileName, first_page));
    if (is_read) now_read.old_indexes.push_back(older);
    are_indexes_read &= is_read;
  }
  // With an alarm of its own, since a bad sector is no reason to give up the draft.
  TRY(draft.TakeOtherChunks(*TRY(PackFolder::Open(folder / "packs", std::make_shared<DiskAlarm>()))));
  std::string report = TRY(draft.Finish(are_indexes_read));

  TRY(NoteUnread(folder, draft.unread_packs()));
  for (const std::uint64_t pack : draft.unread_packs()) now_read.packs.erase(pack);
  if (!is_index_read) TRY(WriteSyncedFile(folder / kOldName / kUnreadMark, ""));
  return report;
}

// The draft's log may grow as large as the draft, and the node's other files need some room too.
bool MayLackRoomForDraft(const fs::path& folder) {
  constexpr std::uint64_t kSpareBytes = 64 << 20;
  std::error_code error;
  const std::uint64_t index_bytes = fs::file_size(folder / VaultIndex::kFileName, error);
  return !error && fs::space(folder, error).available < 2 * index_bytes + kSpareBytes;
}

// Whether single wrong bytes were all that was the matter, as far as a restart could tell. They are then put right.
bool MendInPlace(const fs::path& folder, VaultFiles* failed) {
  if (CorrectInPlace(folder / VaultIndex::kFileName).value_or(0) == 0) return false;
  if (failed != nullptr) failed->index->Abandon();
  return !NeedsSalvage(folder);
}

Result<> MoveOldIndex(const fs::path& folder) {
  const fs::path old = folder / kOldName;
  const std::string index = VaultIndex::kFileName;
  for (const std::string& name : {index + "-wal", index}) {
    if (!TRY(Exists(folder / name))) continue;
    TRY(MakePrivateFolder(old));
    if (rename((folder / name).c_str(), (old / name).c_str()) != 0) return FailWithErrno(old.native());
  }
  if (!TRY(Exists(old))) return {};
  TRY(SyncFolder(old));
  if (!TRY(Exists(old / kUnreadMark))) return PutAside(old, folder);
  TRY(MakeSyncedFolder(UnreadFolder(folder)));
  return MoveToNewName(old, UnreadFolder(folder) / "index");
}

}  // namespace

Result<bool> LacksItsIndex(const fs::path& folder) {
  if (TRY(Exists(folder / kFinishedName))) return true;
  // In this order, since another process may be making a new vault.
  std::error_code error;
  const bool has_packs = TRY(Exists(folder / "packs")) && !fs::is_empty(folder / "packs", error);
  const fs::path index = folder / VaultIndex::kFileName;
  const bool has_index = !error && TRY(Exists(index)) && fs::file_size(index, error) > 0;
  if (error) return Fail(ErrorKind::kUnavailable, "cannot look into {}: {}", folder.native(), error.message());
  return has_packs && !has_index;
}

bool NeedsSalvage(const fs::path& folder) {
  const Result<bool> lacks_index = LacksItsIndex(folder);
  if (!lacks_index || *lacks_index) return lacks_index.has_value();
  const fs::path index = folder / VaultIndex::kFileName;
  std::error_code error;
  return fs::file_size(index, error) > 0 && !error && (IsIndexDamaged(index) || CanReadMore(folder));
}

Result<std::string> Salvage(const fs::path& folder, VaultFiles* failed, const std::stop_token& stop) {
  TRY(FinishSalvage(folder));
  const fs::path draft = folder / kDraftName;
  RemoveDatabase(draft);
  if (MayLackRoomForDraft(folder) && MendInPlace(folder, failed)) return "put the wrong bytes of its index right";
  Unread now_read = TRY(ListUnread(folder));
  Result<std::string> report = WriteDraft(folder, failed, now_read, stop);
  if (report && rename(draft.c_str(), (folder / kFinishedName).c_str()) != 0) report = FailWithErrno(draft.native());
  RemoveDatabase(draft);
  if (!report) return report;
  TRY(FinishSalvage(folder));
  // A crash before this costs only another salvage.
  for (const std::uint64_t pack : now_read.packs) NoteRead(folder, pack);
  for (const fs::path& older : now_read.old_indexes) TRY(PutAside(older, folder));
  return report;
}

Result<> FinishSalvage(const fs::path& folder) {
  const fs::path finished = folder / kFinishedName;
  if (!TRY(Exists(finished))) return {};
  TRY(SyncFolder(folder));
  TRY(MoveOldIndex(folder));
  const fs::path index = folder / VaultIndex::kFileName;
  RemoveDatabase(index);
  // The old log must never be found beside the new index.
  TRY(SyncFolder(folder));
  if (rename(finished.c_str(), index.c_str()) != 0) return FailWithErrno(finished.native());
  return SyncFolder(folder);
}

void RemoveOldIndexes(const fs::path& folder, VaultIndex& index, bool at_once) {
  std::error_code error;  // The next collection tries again.
  std::vector<fs::path> due;
  for (const fs::path& prefix : PrefixesOfOldIndexes(folder)) {
    const std::string start = prefix.filename().native() + "-";
    for (fs::directory_iterator entry(prefix.parent_path(), error); entry != end(entry); entry.increment(error)) {
      const std::string name = entry->path().filename();
      const char* const last = name.data() + name.size();
      std::uint64_t time = 0;
      if (!name.starts_with(start) || std::from_chars(name.data() + start.size(), last, time).ptr != last) continue;
      if (at_once || time < MillisecondsSince1970(kOrphanTime) / 1000) due.push_back(*entry);
    }
  }
  if (due.empty() || index.Read(LacksAnything).value_or(true)) return;
  for (const fs::path& old : due) fs::remove_all(old, error);
}

Result<> StartOrphansTime(Database& database) {
  if (!TRY(database.Any("SELECT 1 FROM suspects WHERE put_ms = ? LIMIT 1", kUntilAllIsRead))) return {};
  if (TRY(LacksAnything(database))) return {};
  TRY(database.Run("DELETE FROM suspects WHERE put_ms = ? AND hash IN (SELECT hash FROM contents)", kUntilAllIsRead));
  return database.Run("UPDATE suspects SET put_ms = ? WHERE put_ms = ?", MillisecondsSince1970(-kOrphanTime),
                      kUntilAllIsRead);
}

}  // namespace tine
