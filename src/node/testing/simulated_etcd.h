#pragma once

#include "etcd/memory_store.h"
#include "simulation/threads.h"

namespace tine::simulation {

// etcd as one host that never loses anything, across the World's network. While that host is paused there is no quorum,
// and what was asked meanwhile takes effect late.
class SimulatedEtcd {
 public:
  // Sees each key that is written, in order.
  using Observer = std::function<void(NodeId writer, const etcd::Put& put)>;

  SimulatedEtcd(Threads& threads, NodeId host, Observer observer)
      : threads_(threads), world_(threads.world()), host_(host), observer_(std::move(observer)) {}

  // For the threads of one life of `node`.
  std::unique_ptr<etcd::KeyValueStore> Connect(NodeId node);

 private:
  class Connection;

  Result<etcd::Outcome> Commit(NodeId writer, const etcd::Transaction& transaction);
  Result<etcd::LeaseId> Grant(NodeId node, Duration time_to_live);
  Result<> Renew(etcd::LeaseId id);
  void ExpireWhenDue(etcd::LeaseId id);
  void OnChanged(const std::string& key);

  struct Lease {
    NodeId node;
    Duration time_to_live;
    Time until;
  };

  Threads& threads_;
  World& world_;
  const NodeId host_;
  const Observer observer_;
  etcd::MemoryStore store_;
  std::map<etcd::LeaseId, Lease> leases_;
  std::map<std::string, std::uint64_t> changes_;  // How many there have been, under each prefix that is watched.
};

}  // namespace tine::simulation
