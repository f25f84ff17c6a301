#pragma once

#include "cluster/catalog/run_entry.h"
#include "runs/vault/vault.h"

namespace tine {

// The disks of nodes that do not run, read without a node or etcd.
class StoppedNodes : public BlobSource {
 public:
  explicit StoppedNodes(std::vector<std::filesystem::path> data_folders = {})
      : data_folders_(std::move(data_folders)) {}
  // Those of a PrivateCluster whose command has died. Waits until no node is left. A folder that is gone has no disks.
  static Result<StoppedNodes> Open(const std::filesystem::path& cluster_folder);

  // The furthest that any of them has, with the latest progress and log that any knows of.
  Result<std::optional<RunEntry>> FindEntry(RunId run);
  // From those that FindEntry found the run on.
  Result<Blob> Get(const Ref& ref) override;
  // Writes the longest copy of the run's input log, as InputLog::Save does.
  Result<FileRef> SaveLog(RunId run, BlobSink& sink) const;

 private:
  std::vector<std::filesystem::path> data_folders_;
  std::vector<std::unique_ptr<Vault>> holders_;  // The last to have had a blob comes first.
};

}  // namespace tine
