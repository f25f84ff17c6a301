#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "node/catalog.h"
#include "node/wakeup.h"
#include "node/worker_pool.h"

namespace tine {

// Looks after the runs in the shards that fall to this node: gives a run whose lead has died another, reminds leads of
// their runs, and repairs copies. Most nodes of a large cluster have no shard, and ask etcd nothing.
class Steward {
 public:
  explicit Steward(const Catalog& catalog);
  ~Steward();

  void OnViewChanged() { wakeup_.Ring(); }

 private:
  void Run(const std::stop_token& stop);
  void TrackAbsences(const ClusterView& view, Deadline now);
  Result<> TendUnsettled(std::span<const unsigned> shards, const ClusterView& view);
  Result<> Reassign(const StoredEntry& stored, const ClusterView& view);
  Result<> TendSettled(std::span<const unsigned> shards, const ClusterView& view);
  // False if it needs none.
  bool StartRepair(const StoredEntry& stored, const ClusterView& view);
  Result<> Repair(const StoredEntry& stored, const std::set<NodeId>& lost);

  const Catalog& catalog_;

  // These belong to `thread_`.
  etcd::LiveNodes last_live_;
  std::map<NodeId, Deadline> absent_since_;
  std::set<NodeId> lost_;
  Deadline vigilant_until_;  // Until then, settled runs are looked at in every round.
  Deadline next_full_round_;

  std::mutex mutex_;
  std::map<RunId, Deadline> repair_not_before_;  // The end of time, while one is under way.

  Wakeup wakeup_;
  std::stop_source stop_repairs_;
  WorkerPool repairs_;
  std::jthread thread_;
};

}  // namespace tine
