#include "tools/client/removed_nodes.h"

#include <fcntl.h>
#include <sys/file.h>

#include "cluster/catalog/job_parts.h"
#include "cluster/catalog/transfer.h"
#include "cluster/config/data_folder.h"
#include "runs/run/outputs.h"
#include "runs/vault/index.h"
#include "tools/client/cluster_link.h"
#include "tools/client/stopped_nodes.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// A TINE_HOME has a vault too, but its runs are no node's.
bool IsDataFolder(const fs::path& path) {
  std::error_code unknown;
  return fs::is_directory(path / kVaultFolder, unknown) && !fs::exists(path / "host-claim", unknown);
}

// By the first blob of each part. Repair may be yet to find that one is lost.
bool CanRead(ClusterLink& link, const RunEntry& entry) {
  return !entry.has_lost_part && std::ranges::all_of(entry.parts, [&](const Part& part) {
    std::vector<NodeId> holders = NodesOf(part.holders);
    std::erase_if(holders, [&](NodeId node) { return !link.config().cluster.CheckHas(node); });
    return part.file.size == 0 || RemoteBlobs(link, std::move(holders), entry.id).Get({part.file.root});
  });
}

// One run's files: from the disks, or else from those of its holders that are still in the cluster.
class RunOnDisks : public BlobSource {
 public:
  static Result<std::shared_ptr<RunOnDisks>> Open(const RemovedNodes& nodes, RunId run) {
    auto opened = std::make_shared<RunOnDisks>(nodes.data_folders);
    const std::optional<RunEntry> entry = TRY(opened->disks_.FindEntry(run));
    if (!entry || entry->results() == nullptr) return NoSuchRun(ToString(run));
    opened->entry_ = *entry;
    if (nodes.cluster_folder.empty()) return opened;
    ClientConfig config = TRY(ClientConfig::Load(nodes.cluster_folder));
    std::vector<NodeId> holders = entry->Holders();
    std::erase_if(holders, [&](NodeId node) { return !config.cluster.CheckHas(node); });
    if (!holders.empty()) opened->remote_.emplace(opened->link_.emplace(std::move(config)), std::move(holders), run);
    return opened;
  }

  explicit RunOnDisks(std::vector<fs::path> data_folders) : disks_(std::move(data_folders)) {}

  const RunEntry& entry() const { return entry_; }
  Result<Blob> Get(const Ref& ref) override {
    Result<Blob> blob = disks_.Get(ref);
    return blob || !remote_ ? blob : remote_->Get(ref);
  }

 private:
  StoppedNodes disks_;
  RunEntry entry_;
  std::optional<ClusterLink> link_;
  std::optional<RemoteBlobs> remote_;
};

class DiskService : public RunService {
 public:
  DiskService(RemovedNodes nodes, OpenRemaker open_remaker)
      : nodes_(std::move(nodes)), open_remaker_(std::move(open_remaker)) {}

  Result<Manifest> Describe(RunId run) override {
    const std::shared_ptr<RunOnDisks> disks = TRY(RunOnDisks::Open(nodes_, run));
    const RunEntry& entry = disks->entry();
    SavedResults saved = TRY(SavedResults::Load(*disks, entry.results()->file));
    Manifest manifest{.id = run,
                      .epoch = entry.epoch,
                      .spec = entry.spec,
                      .record = std::move(saved.record),
                      .input_log = entry.spec.given_log.value_or(saved.input_log),
                      .files_expired = entry.files_expired};
    manifest.diagnoses = entry.diagnoses;
    manifest.spec.job = TRY(LoadJob(entry, *disks));
    return manifest;
  }
  Result<Manifest> Wait(RunId run, const Watcher& /*watcher*/) override { return Describe(run); }

  Result<std::shared_ptr<BlobSource>> OpenBlobs(const Manifest& manifest) override {
    std::shared_ptr<BlobSource> disks = TRY(RunOnDisks::Open(nodes_, manifest.id));
    auto kept = std::make_shared<UnpackedBlobs>(
        manifest.record, disks, [disks](PackGroup /*group*/) { return disks; }, manifest.files_expired);
    if (!manifest.files_expired || !open_remaker_) return kept;
    return WithExpiredFiles(manifest, std::move(kept), open_remaker_);
  }
  Result<std::shared_ptr<BlobSource>> OpenBlobsForAnotherThread(const Manifest& manifest) override {
    return OpenBlobs(manifest);
  }
  Result<std::shared_ptr<BlobSource>> OpenTrail(const Manifest& manifest) override { return OpenBlobs(manifest); }

  Result<> Store(const RunSpec& /*spec*/, const FileRef& /*file*/, BlobSource& /*source*/) override { return Refuse(); }
  Result<RunId> Submit(RunId /*run*/, const RunSpec& /*spec*/) override { return Refuse(); }
  Result<> Import(const Manifest& /*manifest*/, BlobSource& /*source*/, RunId /*original*/) override {
    return Refuse();
  }
  Result<std::optional<TestLogs>> FetchTestLogs(const Manifest& /*manifest*/, std::uint32_t /*number*/) override {
    return Refuse();
  }
  Result<std::vector<RunSummary>> List() override { return Refuse(); }
  Result<Activity> Observe(RunId /*run*/) override { return Refuse(); }
  Result<> Cancel(RunId /*run*/) override { return Refuse(); }
  Result<std::vector<NodeId>> Remove(RunId /*run*/) override { return Refuse(); }

 private:
  static std::unexpected<Error> Refuse() {
    return Fail(ErrorKind::kBadInput, "only finished runs can be read from a node's data folder");
  }

  const RemovedNodes nodes_;
  const OpenRemaker open_remaker_;
};

}  // namespace

RemovedNodes RemovedNodes::At(const fs::path& path, std::string cluster_folder) {
  if (IsDataFolder(path)) return {{path}, std::move(cluster_folder)};
  RemovedNodes nodes{{}, std::move(cluster_folder)};
  std::error_code error;
  for (fs::directory_iterator inner(path, error); inner != end(inner); inner.increment(error)) {
    if (IsDataFolder(inner->path())) nodes.data_folders.push_back(inner->path());
  }
  return nodes;
}

Result<std::vector<Fd>> RemovedNodes::Lock() const {
  std::vector<Fd> locks;
  for (const fs::path& folder : data_folders) {
    const Fd& lock = locks.emplace_back(TRY(Fd::Open(folder, O_RDONLY | O_DIRECTORY)));
    if (flock(lock.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK)
      return Fail(ErrorKind::kBadInput, "a node is using {}; stop it first", folder.native());
  }
  return locks;
}

Result<RemovedNodes> RemovedNodes::WithIndexesIn(const fs::path& scratch) const try {
  RemovedNodes copies{{}, cluster_folder};
  for (const fs::path& folder : data_folders) {
    const fs::path vault =
        copies.data_folders.emplace_back(scratch / std::to_string(copies.data_folders.size())) / kVaultFolder;
    fs::create_directories(vault);
    for (const fs::directory_entry& file : fs::directory_iterator(fs::absolute(folder / kVaultFolder))) {
      const fs::path copy = vault / file.path().filename();
      if (file.is_directory()) {
        fs::create_directory_symlink(file, copy);
      } else if (copy.filename().native().starts_with(VaultIndex::kFileName)) {
        fs::copy_file(file, copy);
        fs::permissions(copy, fs::perms::owner_write, fs::perm_options::add);
      }
    }
  }
  return copies;
} catch (const fs::filesystem_error& error) {
  return Fail(ErrorKind::kUnavailable, "cannot copy {} into {} ($TMPDIR): {}", error.path1().native(), scratch.native(),
              error.code().message());
}

Result<RemovedNodes::Survey> RemovedNodes::ListWanted(const RunService& target) const {
  std::set<RunId> runs;
  for (const fs::path& folder : data_folders) {
    for (const RunSummary& run : TRY(TRY(Vault::Open(folder / kVaultFolder))->ListManifests())) runs.insert(run.id);
  }
  std::optional<ClusterLink> link;
  if (!cluster_folder.empty()) link.emplace(TRY(ClientConfig::Load(cluster_folder)));
  const auto find = [&](RunId run) -> Result<RunEntry> {
    return link ? link->Call(FindRun{run, /*was_accepted=*/true}) : Fail(ErrorKind::kAbort, "");
  };
  const auto was_removed = [](const Result<RunEntry>& found) {
    return !found && found.error().kind == ErrorKind::kNotFound;
  };
  Survey survey;
  const auto want_copy = [&](RunId run) {
    was_removed(find(target.IdAfter(run))) ? void(++survey.removed_count) : survey.wanted.push_back({run});
  };
  for (const RunId run : runs) {
    const std::optional<RunEntry> held = TRY(StoppedNodes(data_folders).FindEntry(run));
    if (!held || held->results() == nullptr || held->spec.excerpt) continue;
    const Result<RunEntry> found = find(run);
    const bool is_unknown = !found && found.error().kind == ErrorKind::kAbort;
    // The disk's word on the bin may be old, so it counts only if the cluster has none.
    if (was_removed(found) || (is_unknown && held->removed())) {
      ++survey.removed_count;
    } else if (is_unknown) {
      want_copy(run);
    } else if (const RunEntry known = TRY(found); known.stage == RunStage::kSettled) {
      const bool is_same = known.HasResultsOf(*held);
      if ((is_same || IsAnswer(known.status)) && CanRead(*link, known)) continue;
      is_same ? survey.wanted.push_back({run, /*mends=*/true}) : want_copy(run);
    }
  }
  return survey;
}

std::unique_ptr<RunService> RemovedNodes::OpenService(OpenRemaker open_remaker) const {
  return std::make_unique<DiskService>(*this, std::move(open_remaker));
}

}  // namespace tine
