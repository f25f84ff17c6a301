// What a transient node asks of a standing one, as a client with its pool's credential.
#pragma once

#include <optional>
#include <vector>

#include "base/hash.h"
#include "cluster/config/config.h"
#include "cluster/etcd/membership.h"

namespace tine {

// The other nodes, as a standing one sees them.
struct Neighbourhood {
  etcd::LiveNodes live;
  std::vector<NodeId> slow;
  std::vector<NodeId> distrusted;  // See Engine::SetPeers.
  etcd::Transients transients;
  TINE_FIELDS(live, slow, distrusted, transients)
  TINE_ADDED_FIELDS()
};

// Made about once a second, to any standing node.
struct ReportTransient {
  enum class Purpose : std::uint8_t {
    kRegister,  // Or to stay so. kAbort if the registration has lapsed, and another node has taken the id.
    kListen,    // It costs etcd nothing.
    kLeave,
    kLast = kLeave,
  };
  struct Reply {
    NodeId id{};
    etcd::LeaseId lease{};
    std::optional<ClusterConfig> config;  // If it is later.
    Hash digest;
    std::optional<Neighbourhood> neighbourhood;  // If its digest is another.
    std::optional<std::string> dial_problem;     // Once a dial that it wanted has ended. Empty if that succeeded.
    TINE_FIELDS(id, lease, config, digest, neighbourhood)
    TINE_ADDED_FIELDS(dial_problem)
  };
  Purpose purpose{};
  etcd::Transient self;
  std::optional<NodeId> id;  // These four are as the last reply left them.
  etcd::LeaseId lease{};
  std::uint64_t generation = 0;
  Hash digest;
  bool wants_dial = false;  // To learn whether others can reach its port.
  TINE_FIELDS(purpose, self, id, lease, generation, digest)
  TINE_ADDED_FIELDS(wants_dial)
};

// Which nodes etcd now names as the run's holders.
struct FindHolders {
  using Reply = std::vector<NodeId>;
  RunId run{};
  TINE_FIELDS(run)
};

// For any user.
struct ListTransients {
  using Reply = etcd::Transients;
  TINE_FIELDS()
};

}  // namespace tine
