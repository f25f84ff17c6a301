// Whose a data folder is. Each has a *mark*: an empty folder that is named for the cluster and the node. A name needs
// no room on a full disk, and has no contents that could rot.
#pragma once

#include <filesystem>

#include "base/fd.h"
#include "cluster/config/config.h"

namespace tine {

inline constexpr const char* kVaultFolder = "vault";  // These are in a data folder.
inline constexpr const char* kSpillFolder = "spill";
inline constexpr const char* kCheckpointFolder = "checkpoints";

// The name of this node's.
std::string MarkOf(const NodeConfig& config);

// Whether it has a vault, and the mark of any node.
bool HasMarkedVault(const std::filesystem::path& folder);

// Makes a private folder, and keeps other processes out for as long as the result is open.
Result<Fd> LockDataFolder(const std::filesystem::path& folder);

// Makes the data folder and its mark if need be, and keeps other processes out for as long as the result is open.
// kBadInput, with nothing changed, if the folder is another node's, another cluster's, or of an earlier format; or if
// it is empty and the node would then take itself for a new cluster.
Result<Fd> OpenDataFolder(const NodeConfig& config);
// Gives those errors, and changes nothing.
Result<> CheckDataFolder(const NodeConfig& config);

// Whether the node's disk alone would tell it from the first of a new cluster. With three nodes or more it takes more
// lost disks than are allowed for. A small cluster does not grow, but release 0.1.0 let it.
bool NeedsFounding(const ClusterConfig& cluster, NodeId node);

// The administrator's word that the cluster has no more nodes than `config` lists, so that this one may start with an
// empty folder. It holds until the folder is lost.
Result<> FoundDataFolder(const NodeConfig& config);

}  // namespace tine
