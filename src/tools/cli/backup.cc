#include "tools/cli/backup.h"

#include <atomic>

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

// Enough of an export to tell, without opening it, that it need not be written again.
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

  // Those that it has not, or no longer has whole, or has with other owners.
  std::vector<RunSummary> Lacking(std::vector<RunSummary> runs) {
    std::map<FileRef, bool> is_there;
    const auto has_file = [&](const FileRef& file) {
      if (!is_there.contains(file)) is_there[file] = HasApart(file);
      return is_there[file];
    };
    const MutexLock lock(mutex_);
    std::erase_if(runs, [&](const RunSummary& run) REQUIRES(mutex_) {
      if (!index_.contains(run.id)) Note(run.id);
      const auto found = index_.find(run.id);
      if (found == index_.end()) return false;
      const Exported& exported = found->second;
      return exported.owner == Ownership{run.user, run.groups} && exported.submit_time == run.submit_time &&
             exported.bytes == SizeOf(ExportPath(folder_, run.id)) && std::ranges::all_of(exported.apart, has_file);
    });
    return runs;
  }

  // From any thread. A run's own file comes last, so an interrupted backup has only whole runs.
  Result<> Add(const std::string& cluster_folder, const RunSummary& run) {
    if (const MutexLock lock(mutex_); index_.contains(run.id) && index_[run.id].submit_time != run.submit_time &&
                                      SizeOf(ExportPath(folder_, run.id)) > 0) {
      return Fail(ErrorKind::kBadInput, "the backup has another run of that id; give each cluster its own folder");
    }
    const std::unique_ptr<RunService> service = TRY(OpenService(cluster_folder));
    const std::unique_ptr<SavedRun> saved = TRY(SavedRun::OpenWithoutSteps(*service, run.id));
    for (const FileRef& file : FilesKeptApart(saved->manifest().spec)) TRY(AddApart(*saved, file));
    TRY(WriteUserFile(ExportPath(folder_, run.id),
                      std::bind_front(WriteExport, std::ref(*saved), ExportKind::kInBackup, ExportedTrail::kNone)));
    const MutexLock lock(mutex_);
    Note(run.id);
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
  bool HasApart(const FileRef& file) const { return SizeOf(PathInBackup(folder_, file)) == file.size; }

  Result<> AddApart(SavedRun& saved, const FileRef& file) {
    const MutexLock lock(writing_.at(file.root.bytes[0]));
    if (HasApart(file)) return {};
    const fs::path path = PathInBackup(folder_, file);
    TRY(MakeSyncedFolder(path.parent_path()));
    return WriteUserFile(path,
                         [&](std::ostream& out) { return saved.Explained(file, WriteContents(saved, file, out)); });
  }

  void Note(RunId run) REQUIRES(mutex_) {
    const fs::path path = ExportPath(folder_, run);
    const Result<Manifest> manifest = ExportFile::ManifestIn(path);
    if (!manifest) return;
    const RunSpec& spec = manifest->spec;
    const std::set<FileRef> apart = FilesKeptApart(spec);
    index_[run] = {Ownership::Of(spec), spec.submit_time, SizeOf(path), {apart.begin(), apart.end()}};
  }

  const fs::path folder_;
  std::array<Mutex, UINT8_MAX + 1> writing_;  // So that the runs which share a file do not all fetch it.
  Mutex mutex_;
  Index index_ GUARDED_BY(mutex_);
};

}  // namespace

fs::path ExportPath(const fs::path& folder, RunId run) { return folder / ToString(run).append(kExportExtension); }

Result<> BackUp(const std::string& cluster_folder, const fs::path& folder) {
  std::vector<RunSummary> runs = TRY(TRY(OpenService(cluster_folder))->List());
  const std::size_t going = std::erase_if(runs, [](const RunSummary& run) { return !IsFinished(run.status); });
  // It has every user's designs. Who may open one that is there has been decided.
  if (std::error_code absent; !fs::is_directory(folder, absent)) {
    TRY(MakeUserFolder(folder));
    TRY(MakePrivateFolder(folder));
  }
  Backup backup(folder);
  const std::vector<RunSummary> lacking = backup.Lacking(runs);
  std::atomic<std::size_t> added = 0;
  std::atomic<std::size_t> failed = 0;
  ForEachInParallel(lacking.size(), kRunsAtOnce, [&](std::size_t i) {
    const Result<> done = backup.Add(cluster_folder, lacking[i]);
    if (done) return void(++added);
    ++failed;
    Console().Say(fmt::format("tine: cannot back up run {}: {}", ToString(lacking[i].id), done.error().message));
  });
  TRY(backup.SaveIndex());
  TRY(SyncUserFiles({}, folder));
  Console().Say(fmt::format("tine: runs added: {}; already there: {}; still going, and left out: {}", added.load(),
                            runs.size() - lacking.size(), going));
  if (failed == 0) return {};
  return Fail(ErrorKind::kAbort, "the backup lacks {} of the runs; run the command again", failed.load());
}

}  // namespace tine
