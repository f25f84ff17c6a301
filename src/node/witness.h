#pragma once

#include <thread>

#include "base/worker_pool.h"
#include "etcd/proved_store.h"
#include "node/catalog.h"
#include "node/config_relay.h"

namespace tine {

// Finds the proof that etcd/proved_store.h asks for, and helps other nodes to theirs. Either of these will do:
//
// - Another node has a proof, and no break since. That is so when only this one was away.
// - Every node has found in etcd every result that it keeps. An acknowledged run is on three, but two of those disks
//   may be old without knowing it, and the third may know the result only as proposed.
//
// A node that misses a run opens a new era, which needs no proof, since the census hears every node.
class Witness {
 public:
  Witness(const Catalog& catalog, etcd::EraStore& eras, etcd::ProvedStore& store, const ConfigRelay& configs);

  void Serve(Respond<Vouch> respond);
  // Goes on without proof, as if etcd had gone back. Does nothing if there is one.
  Result<> Overrule();

 private:
  using Stretch = etcd::ProvedStore::Stretch;

  void Run(const std::stop_token& stop);
  Result<> SeekProof(bool is_late, const std::stop_token& stop);
  // Those who have yet to speak, or nothing if there is a proof.
  std::optional<std::vector<NodeId>> Canvass(bool is_late, const std::stop_token& stop);
  // Whether the first few of them answer.
  bool Reaches(std::span<const NodeId> nodes, const std::stop_token& stop);
  Result<> CompareVaultWithEtcd();
  // Reads etcd, so that any break until now is noticed.
  Result<Stretch> Touch();
  Result<Vouch::Reply> Testify();

  const Catalog& catalog_;
  etcd::EraStore& eras_;
  etcd::ProvedStore& store_;
  const ConfigRelay& configs_;
  RunTable unproved_table_{eras_};

  Mutex mutex_;
  std::optional<Stretch> compared_in_ GUARDED_BY(mutex_);
  std::vector<NodeId> unheard_ GUARDED_BY(mutex_);

  WorkerPool answers_;  // Its own, since they wait for etcd.
  std::jthread thread_;
};

}  // namespace tine
