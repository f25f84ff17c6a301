#pragma once

#include <thread>

#include "base/wakeup.h"
#include "cluster/catalog/census.h"
#include "cluster/catalog/run_table.h"
#include "cluster/node/peers.h"

namespace tine {

// Has three nodes save the tombstone, or as many as can: `holders`, or others in their place. Those that do not are
// added to `failures`, and are not asked again. Returns how many have it.
std::size_t SendTombstone(Peers& peers, const RunEntry& tombstone, std::span<const Member> holders, Failures& failures,
                          const std::stop_token& stop = {});

// No entry says who has a tombstone, so repair cannot follow it. Instead, whenever the cluster's nodes change or one
// has an empty disk, each steward sends all of its shards' tombstones to the nodes that should have them now. It then
// notes in etcd for which nodes it has done so.
class TombstoneMover {
 public:
  // `store` is the table's.
  TombstoneMover(RunTable& table, etcd::KeyValueStore& store, CensusTable& census, Peers& peers);

  void OnViewChanged() { wakeup_.Ring(); }
  // How many shards may have tombstones that are only on nodes which are leaving. It blocks.
  Result<std::size_t> CountUnmovedShards();

 private:
  void Run(const std::stop_token& stop);
  Result<> AskForAllAgain();
  Result<> MoveIfDue(unsigned shard, const std::stop_token& stop);

  RunTable& table_;
  etcd::KeyValueStore& store_;
  CensusTable& census_;
  Peers& peers_;
  bool has_lost_own_ = census_.era() == etcd::Era::kUnknown;  // Its disk is blank. This belongs to `thread_`.
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace tine
