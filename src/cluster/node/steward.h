#pragma once

#include <thread>

#include "base/wakeup.h"
#include "base/worker_pool.h"
#include "cluster/node/catalog.h"
#include "cluster/node/reminders.h"

namespace tine {

// Looks after the runs in the shards that fall to this node: gives a run whose lead has died another, reminds leads of
// their runs, and sweeps the bin. Most nodes of a large cluster have no shard, and ask etcd nothing.
class Steward {
 public:
  explicit Steward(const Catalog& catalog);

  void OnViewChanged() { wakeup_.Ring(); }

 private:
  void Run(const std::stop_token& stop);
  Result<> Tend(std::span<const unsigned> shards, const ClusterView& view);
  Result<> Resolve(const StoredEntry& stored, const Census& census);
  Result<> ForgetProofsOfEarlierEras(std::span<const unsigned> shards);
  // Those that still have these leads.
  Result<> Reassign(std::map<RunId, Member> leads, const ClusterView& view);
  void Announce(const StoredEntry& reassigned, NodeId earlier);
  Result<> SweepIfDue(std::span<const unsigned> shards, const std::stop_token& stop);

  const Catalog& catalog_;
  Reminders reminders_{catalog_};
  Deadline last_sweep_;                       // These four belong to `thread_`.
  std::map<unsigned, etcd::Era> checked_in_;  // By shard.
  std::vector<unsigned> swept_shards_;

  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace tine
