#include "cluster/node/testing/census.h"

namespace tine::simulation {

Census::Census(SimulatedCluster& cluster, const std::vector<NodeId>& nodes) : folder_(cluster.ScratchFolder()) {
  for (const NodeId node : nodes) Disk::WriteOut(cluster.disk(node).Durable(), folder_ / ToString(node));
}

Census::~Census() {
  vaults_.clear();
  std::filesystem::remove_all(folder_);
}

Result<> Census::CheckCopy(NodeId node, RunId run, const Part& part) {
  if (!vaults_.contains(node)) vaults_[node] = Vault::Open(folder_ / ToString(node) / "vault");
  if (!vaults_[node]) return std::unexpected(vaults_[node].error());
  Vault& vault = **vaults_[node];
  const std::vector<FileRef> pinned = TRY(vault.LoadManifest(run)).Files();
  for (const FileRef& file : TRY(ListFiles(part, vault))) {
    if (std::ranges::count(pinned, file) == 0) return Fail(ErrorKind::kNotFound, "a file is not pinned");
    TRY(FileReader(vault, file).ReadAll());
  }
  return {};
}

bool Census::IsSettledOn(NodeId node, RunId run) {
  const Manifest manifest = vaults_.at(node).value()->LoadManifest(run).value();
  return DecodeEntry(manifest.share->entry).value().stage == RunStage::kSettled;
}

}  // namespace tine::simulation
