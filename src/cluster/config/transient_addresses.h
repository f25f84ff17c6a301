#pragma once

#include "cluster/etcd/transient.h"

namespace tine {

// The transient nodes that a node's transport talks to. One whose registration has lapsed stays among them, as a
// standing node would: it may be running tasks still. Only the revocation of its pool shuts it out.
class TransientAddresses {
 public:
  std::map<NodeId, HostPort> Update(const etcd::Transients& registered, const Revocations& revocations) {
    for (const auto& [node, transient] : registered) known_[node] = transient;
    std::erase_if(known_, [&](const auto& one) { return IsRevoked(one.second.pool, revocations); });
    std::map<NodeId, HostPort> addresses;
    for (const auto& [node, transient] : known_) addresses[node] = transient.address;
    return addresses;
  }

 private:
  etcd::Transients known_;  // No more than the pools have ids.
};

}  // namespace tine
