// Removed and expired runs wait in the bin, from which they are restored or purged. Purging is the only way in which a
// finished run's last copies are ever let go. journal/bin.md has the reasoning.
#pragma once

#include <span>
#include <stop_token>

#include "base/mutex.h"
#include "cluster/catalog/census.h"
#include "cluster/catalog/run_table.h"
#include "cluster/catalog/settings.h"
#include "cluster/config/config_table.h"
#include "cluster/node/indexer.h"

namespace tine {

// The bin is a mark on a run's entry, so this holds no runs. Thread-safe; calls block.
class Bin {
 public:
  Bin(RunTable& table, Peers& peers, ConfigTable& configs, Settings& settings, const Retention& retention)
      : table_(table), peers_(peers), configs_(configs), settings_(settings), retention_(retention) {}

  void SetRetention(const Retention& retention);
  Retention retention() const;

  // The latest of a few clocks: one that is behind would shorten the wait that follows.
  std::chrono::milliseconds LatestClock();
  // The same, for a retention that starts again and rests on nothing else. kUnavailable if no other node answers.
  Result<std::chrono::milliseconds> ConfirmedClock();
  // For a run that goes in now. If too few clocks can be read, its wait begins at the next Sweep.
  Binning Removal();

  // See SpreadRemoval.
  Result<std::vector<NodeId>> TellHoldersOfRemoval(RunId run);

  // For a run that is in the bin.
  ListBin::Item ItemOf(const RunEntry& entry) const;
  // It succeeds once etcd and three of the run's holders have saved that, or all if it has fewer.
  Result<> Restore(const SeenRun& seen);
  // See PurgeRuns.
  Result<std::vector<RunId>> Purge(std::span<const SeenRun> seen);

  // Bins those of the shards' runs that have expired, and purges those that have waited for long enough. One wrong
  // clock or configuration must not cost a run, so three nodes must each find that its time has come, and
  // so must etcd's configuration, and the retention that was last asked for: any of the former may be of another
  // history.
  Result<> Sweep(std::span<const unsigned> shards, Indexer& indexer, CensusTable& census, const std::stop_token& stop);
  // Of the shards' part of the bin, at the last Sweep.
  BinSize size() const;

 private:
  struct Clocks {
    std::chrono::milliseconds latest;
    std::size_t heard = 0;
    bool has_others = false;
  };

  std::vector<NodeId> Witnesses() const;
  Clocks ReadClocks();
  // An excerpt has its run's program and inputs, and only that run's entry names it.
  Result<> PurgeExcerptsOf(std::span<const StoredEntry> runs);
  // Has three nodes save the tombstone of each of these runs, or as many as can: the given ones, or others in their
  // place.
  Result<> SpreadTombstones(const std::vector<RunId>& runs, std::map<RunId, std::vector<Member>> holders);
  // Each of `runs` is replaced by what `change` makes of it, unless etcd's has changed meanwhile. Returns those that
  // were.
  Result<std::set<RunId>> Rewrite(std::span<const StoredEntry> runs, const std::function<void(RunEntry&)>& change);

  RunTable& table_;
  Peers& peers_;
  ConfigTable& configs_;
  Settings& settings_;

  mutable Mutex mutex_;
  Retention retention_ GUARDED_BY(mutex_);
  BinSize size_ GUARDED_BY(mutex_);
};

}  // namespace tine
