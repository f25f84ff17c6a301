#pragma once

#include "base/mutex.h"
#include "cluster/catalog/transient_messages.h"
#include "cluster/node/config_relay.h"
#include "net/pool.h"
#include "net/transport.h"

namespace tine {

// A transient node is registered for this many leases of the cluster's. It may have to try several standing nodes.
inline constexpr int kLeasesOfTransient = 2;

// Does in etcd for transient nodes what a standing one does for itself, and tells them what it sees. It remembers
// nothing that they need, so each may turn to any node. Thread-safe.
class TransientRegistry {
 public:
  TransientRegistry(etcd::KeyValueStore& store, const ConfigRelay& applied, Transport& transport)
      : store_(store), applied_(applied), transport_(transport) {}

  void SetNeighbourhood(Neighbourhood neighbourhood);
  etcd::Transients transients() const;

  // It blocks, unless the node only listens.
  Result<ReportTransient::Reply> Serve(const User& user, ReportTransient report);

 private:
  // It may end after the registry is gone.
  struct Dial {
    Mutex mutex;
    std::optional<std::string> problem GUARDED_BY(mutex);
  };

  // Begins a dial of that node, or gives the outcome of the last. It never waits for one.
  std::optional<std::string> DialBack(NodeId id) REQUIRES(mutex_);
  Result<> Register(const Pool& pool, ReportTransient& report);
  // False if another node has the id.
  Result<bool> Claim(NodeId id, const etcd::Transient& transient, etcd::LeaseId lease);
  Result<> Deregister(NodeId id, const etcd::Transient& transient);

  etcd::KeyValueStore& store_;
  const ConfigRelay& applied_;
  Transport& transport_;
  mutable Mutex mutex_;
  std::map<NodeId, std::shared_ptr<Dial>> dials_ GUARDED_BY(mutex_);
  Neighbourhood neighbourhood_ GUARDED_BY(mutex_);
  std::optional<Hash> digest_ GUARDED_BY(mutex_);  // Once somebody has asked.
};

}  // namespace tine
