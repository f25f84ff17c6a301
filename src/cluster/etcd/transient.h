#pragma once

#include <map>

#include "base/transient.h"
#include "net/host_port.h"
#include "net/user.h"

namespace tine::etcd {

// The registration of a transient node, which a standing node writes for it.
struct Transient {
  HostPort address;
  std::uint32_t slots = 0;
  std::int64_t nonce = 0;  // Tells one life from another that has the same id.
  User pool;               // Without its groups.
  TINE_FIELDS(address, slots, nonce, pool)
  TINE_ADDED_FIELDS()
  bool operator==(const Transient&) const = default;
};
using Transients = std::map<NodeId, Transient>;

}  // namespace tine::etcd
