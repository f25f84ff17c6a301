#pragma once

#include "cluster/node/testing/simulated_cluster.h"

namespace tine::simulation {

struct Finding {
  std::optional<std::string> breach;
  std::uint64_t trace = 0;
  TINE_FIELDS(breach, trace)
};

// Makes a cluster in a process of its own, and has `script` drive it. With TINE_TRACE set, the nodes log to stderr.
Finding RunTrial(std::uint64_t seed, std::uint32_t nodes, const std::function<void(SimulatedCluster&)>& script,
                 std::optional<std::uint32_t> slots = {});

}  // namespace tine::simulation
