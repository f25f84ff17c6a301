// A cluster whose nodes are processes on this host, each leading its own process group. All its state is in its folder.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/error.h"
#include "base/ids.h"
#include "cluster/config/config.h"

namespace tine {

inline constexpr unsigned kMaxLocalNodes = 2000;

struct LocalClusterOptions {
  std::optional<unsigned> nodes;  // Needed for a new cluster. An existing one must have this many.
  // For each node that is started. By default the nodes of a new cluster share the host, and others stay as they were.
  NodeResources resources;
  // The nodes are killed when the calling thread ends, however it ends.
  bool die_with_caller = false;
  std::optional<etcd::SiteEtcd> site_etcd;  // For a new cluster. An existing one must have these endpoints.
  std::vector<std::string> racks;           // Likewise. None, or one for each node.
  ListedTools tools;                        // For a new cluster.
};

// Makes the cluster if `folder` has none, starts the nodes that are not running, and returns when all take jobs. If
// that fails, it stops those that it started, unless they need `tine cluster recover`. Nodes are run as `tine node
// --config FILE`, from this executable.
Result<> StartLocalCluster(const std::filesystem::path& folder, const LocalClusterOptions& options);

// Kills the node if it is there, and starts it. Returns true once it takes jobs; or false, if it answers but waits for
// etcd to have a quorum.
Result<bool> RestartLocalNode(const std::filesystem::path& folder, NodeId node);

// For more nodes of a local cluster.
Result<std::vector<HostPort>> FreeLocalAddresses(const ClusterConfig& cluster, unsigned count);

// If jobs are under way, has the nodes save their tasks and stop, and waits some seconds for that.
void SaveLocalTasks(const std::filesystem::path& folder);

// Returns when every process of every node is gone. Keeps the data.
Result<> StopLocalCluster(const std::filesystem::path& folder);

}  // namespace tine
