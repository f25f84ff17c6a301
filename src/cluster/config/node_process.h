// The process of a local node, as later commands find it: by the file `pid` in the node's folder. That also records the
// boot and the moment at which the process started, so that one which merely has the same id is never taken for it.
#pragma once

#include <sys/types.h>

#include <span>

#include "cluster/config/cluster_folder.h"

namespace tine {

struct NodeProcess {
  enum class State { kEnded, kPaused, kRunning };

  pid_t pid = 0;  // Also that of its process group.
  State state = State::kEnded;
};

// Nothing if the node was never started here, or its id has since gone to another process.
std::optional<NodeProcess> FindNodeProcess(const ClusterFolder& folder, NodeId node);

bool IsThere(const ClusterFolder& folder, NodeId node);  // Running or paused.

Result<> StartNodeProcess(const ClusterFolder& folder, NodeId node, bool die_with_thread);

// Linux may share the processors equally among sessions, of which each node is one. This asks that the node count as
// about thirty. It is ignored unless we have CAP_SYS_NICE.
void FavourNodeProcess(const ClusterFolder& folder, NodeId node);

// Kills the nodes' process groups, and waits until all that was in them has ended.
Result<> KillNodeProcesses(const ClusterFolder& folder, std::span<const NodeId> nodes);

// Why a node has ended: the last line of its log.
std::string LastWords(const ClusterFolder& folder, NodeId node);

}  // namespace tine
