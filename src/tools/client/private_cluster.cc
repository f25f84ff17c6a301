#include "tools/client/private_cluster.h"

#include "base/small_file.h"
#include "base/threads.h"
#include "base/wakeup.h"
#include "runs/run/run_id.h"
#include "tools/client/cluster_service.h"

namespace tine {

PrivateCluster::PrivateCluster(std::unique_ptr<Home> home)
    : home_(std::move(home)), folder_(home_->nodes_folder() / (ToString(NewRunId()) + Home::kNodesExtension)) {}

Result<std::unique_ptr<PrivateCluster>> PrivateCluster::Start(const std::filesystem::path& home_folder,
                                                              LocalClusterOptions options) {
  std::unique_ptr<PrivateCluster> cluster(new PrivateCluster(TRY(Home::Open(home_folder))));
  cluster->home_->NoteGarbage();  // If we are killed, the cluster's folder stays behind.
  TRY(MakePrivateFolder(cluster->home_->nodes_folder()));
  options.die_with_caller = true;
  options.tools = TRY(ListedTools::FromEnvironment());
  TRY(StartLocalCluster(cluster->folder_, options));
  cluster->service_ = TRY(ConnectToCluster(cluster->folder_));
  return cluster;
}

PrivateCluster::~PrivateCluster() {
  canceller_ = {};
  service_.reset();
  std::ignore = StopLocalCluster(folder_);
  std::error_code ignored;
  if (!has_only_copy_) std::filesystem::remove_all(folder_, ignored);
  if (host_file_) std::move(*host_file_).Remove();
}

Result<> PrivateCluster::Announce(RunId run, const RunSpec& spec) {
  host_file_ = TRY(HostFile::Create(*home_, run));
  TRY(home_->vault().SaveManifest({.id = run,
                                   .epoch = Epoch{1},
                                   .spec = spec,
                                   .record = {.status = RunStatus::kRunning},
                                   .input_log = spec.given_log.value_or(FileRef()),
                                   .unfinished = Unfinished{.nodes_folder = folder_.filename()}}));
  has_only_copy_ = true;
  canceller_ = StartThread(std::bind_front(&PrivateCluster::PassOnCancel, this, run));
  return {};
}

void PrivateCluster::PassOnCancel(RunId run, const std::stop_token& stop) const {
  constexpr std::chrono::milliseconds kPollInterval{100};
  while (Sleep(kPollInterval, stop)) {
    host_file_->ShowLife();
    if (!host_file_->cancel_requested()) continue;
    const Result<std::unique_ptr<RunService>> own = ConnectToCluster(folder_);
    if (own && (*own)->Cancel(run)) return;
  }
}

Result<Manifest> PrivateCluster::Keep(Manifest manifest) {
  manifest.spec.job = TRY(service_->JobOf(manifest));  // A large one is left out of its entry.
  const std::shared_ptr<BlobSource> blobs = TRY(service_->OpenBlobs(manifest));
  const std::shared_ptr<BlobSource> trail = TRY(service_->OpenTrail(manifest));
  for (const FileRef& file : manifest.trail.Files()) {
    if (!home_->vault().CopyFile(file, *trail)) manifest.trail = {};
  }
  const std::vector<FileRef> files = manifest.Files();
  for (std::size_t i = 0; i < files.size(); ++i) {
    PrefetchFiles(*blobs, files, i);
    TRY(home_->vault().CopyAndMendFile(files[i], *blobs));
  }
  manifest.acknowledged = false;
  manifest.replicas.clear();
  manifest.input_replicas.clear();
  TRY(home_->vault().SaveManifest(manifest));
  has_only_copy_ = false;
  return manifest;
}

}  // namespace tine
