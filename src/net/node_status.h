#pragma once

#include <cstdint>

#include "base/fields.h"

namespace tine {

// What a node tells any client that probes it.
struct NodeStatus {
  bool ready = false;            // It is registered in etcd, and its own etcd member, if it has one, votes.
  std::uint32_t live_nodes = 0;  // How many it knows of, itself included.
  std::uint64_t bytes_sent = 0;  // On its own port and to other nodes', as encrypted, since its process started.
  std::uint64_t bytes_received = 0;
  TINE_FIELDS(ready, live_nodes, bytes_sent, bytes_received)
};

}  // namespace tine
