#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cluster/config/cluster_folder.h"
#include "net/node_status.h"

namespace tine {

struct NodeReport {
  enum class State {
    kUp,
    kDown,          // Nothing is there.
    kPaused,        // A local node that a signal has stopped.
    kUnresponsive,  // It does not answer: cut off, overloaded, or still starting.
  };

  NodeId id{};
  State state = State::kDown;
  std::optional<pid_t> pid;      // Of a local node; the last that it had, if it is down.
  NodeStatus status;             // If it is up.
  std::optional<Error> problem;  // Why asking it failed.

  bool rejected() const { return problem && problem->kind == ErrorKind::kBadInput; }
};

// Asks the nodes how they are, many at once, and waits a few seconds at most for each.
std::vector<NodeReport> Survey(const ClusterFolder& folder, const ClientConfig& client, std::span<const NodeId> nodes);

}  // namespace tine
