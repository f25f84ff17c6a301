#pragma once

#include "base/mutex.h"
#include "cluster/catalog/transient_messages.h"
#include "cluster/node/config_relay.h"
#include "net/pool.h"

namespace tine {

// A transient node is registered for this many leases of the cluster's. It may have to try several standing nodes.
inline constexpr int kLeasesOfTransient = 2;

// Does in etcd for transient nodes what a standing one does for itself, and tells them what it sees. It remembers
// nothing of them, so each may turn to any node. Thread-safe.
class TransientRegistry {
 public:
  TransientRegistry(etcd::KeyValueStore& store, const ConfigRelay& applied) : store_(store), applied_(applied) {}

  void SetNeighbourhood(Neighbourhood neighbourhood);
  etcd::Transients transients() const;

  // It blocks, unless the node only listens.
  Result<ReportTransient::Reply> Serve(const User& user, ReportTransient report);

 private:
  Result<> Register(const Pool& pool, ReportTransient& report);
  // False if another node has the id.
  Result<bool> Claim(NodeId id, const etcd::Transient& transient, etcd::LeaseId lease);
  Result<> Deregister(NodeId id, const etcd::Transient& transient);

  etcd::KeyValueStore& store_;
  const ConfigRelay& applied_;
  mutable Mutex mutex_;
  Neighbourhood neighbourhood_ GUARDED_BY(mutex_);
  std::optional<Hash> digest_ GUARDED_BY(mutex_);  // Once somebody has asked.
};

}  // namespace tine
