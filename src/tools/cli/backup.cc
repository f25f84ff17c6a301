#include "tools/cli/backup.h"

#include <atomic>
#include <mutex>

#include "base/mutex.h"
#include "base/small_file.h"
#include "base/worker_pool.h"
#include "cluster/catalog/ownership.h"
#include "runs/run/run_id.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/cli/user_file.h"
#include "tools/replay/export_file.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kRunsAtOnce = 8;
constexpr const char* kIndexFile = "index";

// Enough of an export to tell whose it is, even once it is damaged.
struct Exported {
  Ownership owner;
  std::chrono::milliseconds submit_time{};
  std::uint64_t bytes = 0;
  std::vector<FileRef> apart;
  TINE_FIELDS(owner, submit_time, bytes, apart)
};
using Index = std::map<RunId, Exported>;

std::uint64_t SizeOf(const fs::path& path) {
  std::error_code absent;
  const std::uint64_t bytes = fs::file_size(path, absent);
  return absent ? 0 : bytes;
}

class Backup {
 public:
  explicit Backup(fs::path folder)
      : folder_(std::move(folder)),
        index_(Decode<Index>(AsBytes(ReadSmallFile(folder_ / kIndexFile).value_or("")), kIndexFile, SIZE_MAX)
                   .value_or(Index())) {}

  // Reads all that it has of the run. From any thread.
  Result<Exported> Check(RunId run, std::span<const Diagnosis> diagnoses = {}) {
    const ExportFile checked = TRY(ExportFile::CheckHashes(ExportPath(folder_, run)));
    if (std::vector<Diagnosis> kept = checked.manifest().diagnoses; LearnDiagnoses(diagnoses, kept))
      return Fail(ErrorKind::kNotFound, "it lacks a diagnosis");
    Exported exported = Note(run, checked.manifest(), checked.kind());
    for (const FileRef& file : exported.apart) {
      if (const MutexLock lock(TurnFor(file)); HasApart(file)) continue;
      return Fail(ErrorKind::kBadInput, "{} is missing or damaged", PathInBackup(folder_, file).native());
    }
    return exported;
  }

  // Whole, and with its present owners and diagnoses. From any thread.
  bool Has(const RunSummary& run) {
    const Result<Exported> exported = Check(run.id, run.diagnoses);
    return exported && exported->owner == Ownership{run.user, run.groups} && exported->submit_time == run.submit_time;
  }

  // From any thread. A run's own file comes last, so an interrupted backup has only whole runs.
  Result<> Add(const std::string& cluster_folder, const RunSummary& run) {
    if (const MutexLock lock(mutex_); index_.contains(run.id) && index_[run.id].submit_time != run.submit_time &&
                                      SizeOf(ExportPath(folder_, run.id)) > 0) {
      return Fail(ErrorKind::kBadInput, "the backup has another run of that id; give each cluster its own folder");
    }
    std::unique_lock turn(remaking_turn_, std::defer_lock);  // Until `saved` has gone, with its sandboxes.
    const std::unique_ptr<RunService> service = TRY(OpenService(cluster_folder));
    const std::unique_ptr<SavedRun> saved = TRY(SavedRun::OpenWithoutSteps(*service, run.id));
    if (saved->manifest().files_expired) turn.lock();
    for (const FileRef& file : FilesKeptApart(saved->manifest().spec)) TRY(AddApart(*saved, file));
    TRY(WriteUserFile(ExportPath(folder_, run.id),
                      std::bind_front(WriteExport, std::ref(*saved), ExportKind::kInBackup, ExportedTrail::kNone)));
    Note(run.id, TRY(ExportFile::ReadBack(ExportPath(folder_, run.id), *saved)), ExportKind::kInBackup);
    return {};
  }

  Result<> SaveIndex() {
    const MutexLock lock(mutex_);
    return WriteUserFile(folder_ / kIndexFile, [bytes = Encode(index_)](std::ostream& out) -> Result<> {
      out << AsText(bytes);
      return {};
    });
  }

 private:
  Mutex& TurnFor(const FileRef& file) { return turns_.at(file.root.bytes[0]); }

  // The caller has the file's turn. One that is whole is read only once.
  bool HasApart(const FileRef& file) {
    if (const MutexLock lock(mutex_); whole_.contains(file)) return true;
    if (!IsWholeInBackup(folder_, file)) return false;
    const MutexLock lock(mutex_);
    whole_.insert(file);
    return true;
  }

  Result<> AddApart(SavedRun& saved, const FileRef& file) {
    const MutexLock lock(TurnFor(file));
    if (HasApart(file)) return {};
    const fs::path path = PathInBackup(folder_, file);
    if (SizeOf(path) > 0) Console().Say(fmt::format("tine: {} is damaged, and is written again", path.native()));
    TRY(MakeSyncedFolder(path.parent_path()));
    TRY(WriteUserFile(path, [&](std::ostream& out) { return saved.Explained(file, WriteContents(saved, file, out)); }));
    if (HasApart(file)) return {};
    return Fail(ErrorKind::kAbort, "{} was written, but does not read back; check its disk", path.native());
  }

  Exported Note(RunId run, const Manifest& manifest, ExportKind kind) {
    const RunSpec& spec = manifest.spec;
    const std::set<FileRef> apart = kind == ExportKind::kInBackup ? FilesKeptApart(spec) : std::set<FileRef>();
    const std::uint64_t bytes = SizeOf(ExportPath(folder_, run));
    const MutexLock lock(mutex_);
    return index_[run] = {Ownership::Of(spec), spec.submit_time, bytes, {apart.begin(), apart.end()}};
  }

  const fs::path folder_;
  std::array<Mutex, UINT8_MAX + 1> turns_;  // So that the runs which share a file do not all read or fetch it.
  std::mutex remaking_turn_;                // To make one run's files again takes all of the host.
  Mutex mutex_;
  Index index_ GUARDED_BY(mutex_);
  std::set<FileRef> whole_ GUARDED_BY(mutex_);
};

// Reads the exports of other runs than `listed`, which cannot be written again. Names and counts the damaged ones.
Result<std::size_t> CountBeyondMending(Backup& backup, const fs::path& folder, std::span<const RunSummary> listed) {
  ExportsByRun exports = TRY(ListExports(folder));
  for (const RunSummary& run : listed) exports.erase(run.id);
  const std::vector<std::pair<RunId, fs::path>> others(exports.begin(), exports.end());
  std::atomic<std::size_t> damaged = 0;
  ForEachInParallel(others.size(), kRunsAtOnce, [&](std::size_t i) {
    const Result<Exported> checked = backup.Check(others[i].first);
    if (checked) return;
    ++damaged;
    Console().Say(fmt::format("tine: {} cannot be restored: {}", others[i].second.native(), checked.error().message));
  });
  return damaged.load();
}

}  // namespace

fs::path ExportPath(const fs::path& folder, RunId run) { return folder / ToString(run).append(kExportExtension); }

Result<ExportsByRun> ListExports(const fs::path& folder) {
  ExportsByRun exports;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const fs::path& file = entry->path();
    const auto run = ParseRunId(file.stem().native());
    if (run && file.extension() == kExportExtension) exports.emplace(*run, file);
  }
  if (error) return Fail(ErrorKind::kUnavailable, "cannot list {}: {}", folder.native(), error.message());
  return exports;
}

Result<> BackUp(const std::string& cluster_folder, const fs::path& folder) {
  std::vector<RunSummary> runs = TRY(TRY(OpenService(cluster_folder))->List());
  const std::size_t going = std::erase_if(runs, [](const RunSummary& run) { return !IsFinished(run.status); });
  TRY(MakeUserFolder(folder));
  TRY(MakePrivateFolder(folder));  // It has every user's designs.
  Backup backup(folder);
  std::atomic<std::size_t> added = 0;
  std::atomic<std::size_t> failed = 0;
  ForEachInParallel(runs.size(), kRunsAtOnce, [&](std::size_t i) {
    if (backup.Has(runs[i])) return;
    const Result<> done = backup.Add(cluster_folder, runs[i]);
    if (done) return void(++added);
    ++failed;
    Console().Say(fmt::format("tine: cannot back up run {}: {}", ToString(runs[i].id), done.error().message));
  });
  const std::size_t damaged = TRY(CountBeyondMending(backup, folder, runs));
  TRY(backup.SaveIndex());
  TRY(SyncUserFiles({}, folder));
  Console().Say(fmt::format("tine: runs added: {}; already there: {}; still going, and left out: {}", added.load(),
                            runs.size() - added - failed, going));
  if (failed > 0) {
    return Fail(ErrorKind::kAbort, "the backup lacks {} of the runs; run the command again", failed.load());
  }
  if (damaged == 0) return {};
  return Fail(ErrorKind::kAbort,
              "{} of the backup's runs are damaged, and no longer here to be exported; restore each from the bin or "
              "from another backup, or delete its file",
              damaged);
}

}  // namespace tine
