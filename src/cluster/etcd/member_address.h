#pragma once

#include "base/ids.h"
#include "net/host_port.h"

namespace tine::etcd {

// Where one member of etcd listens, and the node that runs it.
struct MemberAddress {
  NodeId node{};
  HostPort client;
  HostPort peer;
  TINE_FIELDS(node, client, peer)
  bool operator==(const MemberAddress&) const = default;
};

}  // namespace tine::etcd
