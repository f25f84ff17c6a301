#pragma once

#include <thread>

#include "base/worker_pool.h"
#include "cluster/etcd/proved_store.h"
#include "cluster/node/catalog.h"
#include "cluster/node/config_relay.h"

namespace tine {

// kUnavailable if etcd has a later configuration.
Result<> CheckIsLatest(etcd::KeyValueStore& bare, const ClusterConfig& cluster);

// Finds the proof that etcd/proved_store.h asks for, and helps other nodes to theirs. Either of these will do:
//
// - Another node has a proof, and no break since. That is so when only this one was away.
// - Every witness has found in etcd every result that it keeps, and no run whose tombstone it keeps. An acknowledged
// run is on three, but two of those disks
//   may be old without knowing it, and the third may know the result only as proposed. Every node is a witness of a
//   site's etcd; for the cluster's own, see WitnessesOf.
//
// A node's word counts only if it uses the same etcd as the one that asks, and has the same configuration.
// A node that misses a run opens a new era, which needs no proof, since the census hears every node.
class Witness {
 public:
  // `store` is a view of `eras`, and that of `bare`.
  Witness(const Catalog& catalog, etcd::KeyValueStore& bare, etcd::EraStore& eras, etcd::ProvedStore& store,
          const ConfigRelay& configs, bool etcd_is_sites);

  void Serve(Vouch request, Respond<Vouch> respond);
  // Goes on without proof, as if etcd had gone back. Does nothing if there is one.
  Result<> Overrule();

 private:
  using Stretch = etcd::ProvedStore::Stretch;

  void Run(const std::stop_token& stop);
  Result<> SeekProof(Stretch stretch, bool is_late, const std::stop_token& stop);
  // Leaves `request_`'s nonce in etcd.
  Result<> Introduce(Stretch stretch);
  // Those of `nodes` who have yet to speak, or nothing if there is a proof.
  std::optional<std::vector<NodeId>> Canvass(Stretch stretch, const ClusterConfig& cluster, std::vector<NodeId> nodes,
                                             bool is_late, const std::stop_token& stop);
  // Gives the first few a moment to take up the proof, before this node uses it. They could not find it again if this
  // node died.
  void PassOn(Stretch stretch, std::vector<NodeId> nodes, const std::stop_token& stop);
  // Whether the first few of them answer.
  bool Reaches(std::span<const NodeId> nodes, const std::stop_token& stop);
  Result<> CompareVaultWithEtcd(const std::stop_token& stop);
  // For a proposal that is about to be written.
  Result<RunEntry> CopyProposal(RunEntry proposed, const std::stop_token& stop);
  // Those that do not answer this node, and for which every node that does is waiting too.
  std::vector<NodeId> AwaitedByAll(const std::stop_token& stop);
  // Reads etcd, so that any break until now is noticed.
  Result<Stretch> Touch();
  Result<Vouch::Reply> Testify(const Vouch& request);

  const Catalog& catalog_;
  etcd::KeyValueStore& bare_;
  etcd::EraStore& eras_;
  etcd::ProvedStore& store_;
  const ConfigRelay& configs_;
  const bool etcd_is_sites_;
  RunTable unproved_table_{eras_};
  Vouch request_;  // These belong to `thread_`.
  std::optional<Stretch> introduced_in_;
  std::optional<Deadline> copies_due_;  // Once too few nodes could take one.

  Mutex mutex_;
  std::optional<Stretch> compared_in_ GUARDED_BY(mutex_);
  std::optional<Stretch> found_in_ GUARDED_BY(mutex_);    // It has heard every witness.
  std::optional<Stretch> refused_in_ GUARDED_BY(mutex_);  // It has asked the others, and got no proof.
  std::vector<NodeId> unheard_ GUARDED_BY(mutex_);

  Wakeup offers_;       // Another node has a proof to pass on.
  WorkerPool answers_;  // Its own, since they wait for etcd.
  std::jthread thread_;
};

}  // namespace tine
