#include "tools/client/private_cluster.h"

#include "runs/run/run_id.h"
#include "tools/client/cluster_service.h"

namespace tine {

PrivateCluster::PrivateCluster(std::unique_ptr<Home> home)
    : home_(std::move(home)), folder_(home_->scratch_folder() / (ToString(NewRunId()) + ".cluster")) {}

Result<std::unique_ptr<PrivateCluster>> PrivateCluster::Start(const std::filesystem::path& home_folder,
                                                              LocalClusterOptions options) {
  std::unique_ptr<PrivateCluster> cluster(new PrivateCluster(TRY(Home::Open(home_folder))));
  cluster->home_->NoteGarbage();  // If we are killed, the cluster's folder stays behind.
  options.die_with_caller = true;
  options.tools = TRY(ListedTools::FromEnvironment());
  TRY(StartLocalCluster(cluster->folder_, options));
  cluster->service_ = TRY(ConnectToCluster(cluster->folder_));
  return cluster;
}

PrivateCluster::~PrivateCluster() {
  service_.reset();
  std::ignore = StopLocalCluster(folder_);
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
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
  TRY(home_->vault().SaveManifest(manifest));
  return manifest;
}

}  // namespace tine
