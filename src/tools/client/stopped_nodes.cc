#include "tools/client/stopped_nodes.h"

#include "cluster/catalog/upkeep.h"
#include "cluster/config/cluster_folder.h"
#include "cluster/config/data_folder.h"
#include "cluster/config/local_cluster.h"
#include "cluster/node/log_folder.h"

namespace tine {
namespace {

Result<bool> IsThere(const std::filesystem::path& path) {
  std::error_code error;
  const bool is_there = std::filesystem::exists(path, error);
  if (error) return Fail(ErrorKind::kUnavailable, "cannot look at {}: {}", path.native(), error.message());
  return is_there;
}

}  // namespace

Result<StoppedNodes> StoppedNodes::Open(const std::filesystem::path& cluster_folder) {
  StoppedNodes nodes;
  const ClusterFolder folder(cluster_folder);
  for (std::uint32_t id = 0;; ++id) {
    const std::filesystem::path node_folder = folder.node_folder(NodeId{id});
    if (!TRY(IsThere(node_folder))) break;
    nodes.data_folders_.push_back(node_folder / "data");
  }
  if (!nodes.data_folders_.empty()) TRY(StopLocalCluster(cluster_folder));
  return nodes;
}

Result<std::optional<RunEntry>> StoppedNodes::FindEntry(RunId run) {
  std::optional<RunEntry> best;
  for (const std::filesystem::path& folder : data_folders_) {
    std::unique_ptr<Vault> vault = TRY(Vault::Open(folder / kVaultFolder));
    const Result<Manifest> manifest = vault->LoadManifest(run);
    if (!manifest && manifest.error().kind == ErrorKind::kUnavailable) return std::unexpected(manifest.error());
    if (!manifest || !manifest->share) continue;
    RunEntry held = TRY(DecodeEntry(manifest->share->entry));
    holders_.push_back(std::move(vault));
    if (!best) best = held;
    if (Supersedes(held, *best)) std::swap(held, *best);
    best->LearnOfProgress(held);
  }
  return best;
}

Result<Blob> StoppedNodes::Get(const Ref& ref) {
  Error error{ErrorKind::kNotFound, "none of the run's nodes has it"};
  for (std::unique_ptr<Vault>& holder : holders_) {
    Result<Blob> blob = holder->Get(ref);
    if (blob) {
      std::swap(holder, holders_.front());
      return blob;
    }
    if (blob.error().kind != ErrorKind::kNotFound) error = blob.error();
  }
  return std::unexpected(error);
}

Result<FileRef> StoppedNodes::SaveLog(RunId run, BlobSink& sink) const {
  std::vector<LogAppend> longest;
  for (const std::filesystem::path& folder : data_folders_) {
    LogFolder logs(folder / kLogFolder);
    for (const LogName& name : logs.List()) {
      if (name.run != run) continue;
      const SealedCopy copy{TRY(logs.Read(name, 0, SIZE_MAX))};
      Result<std::vector<LogAppend>> appends = AdoptLog(name, /*replica_count=*/1, {&copy, 1}, /*waited=*/{});
      if (appends && appends->size() > longest.size()) longest = *std::move(appends);
    }
  }
  InputLog log;
  for (const LogAppend& append : longest) {
    if (!log.Append(append.task, append.head, append.entries)) break;
  }
  return log.Save(sink);
}

}  // namespace tine
