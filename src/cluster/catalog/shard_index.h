#pragma once

#include <deque>

#include "base/mutex.h"
#include "cluster/catalog/change_log.h"
#include "cluster/catalog/recent_runs.h"
#include "cluster/catalog/run_index.h"
#include "cluster/catalog/run_table.h"

namespace tine {

// Keeps a RunIndex of one shard true to etcd. It lists the shard once, and then follows its ChangeLog. It stores
// nothing, so there is nothing to migrate or to mend: after a gap in the log, or in a new era, it lists the shard
// again. Thread-safe; calls block.
class ShardIndex {
 public:
  using Time = std::chrono::steady_clock::time_point;
  // A reader that stays away for longer may have to list the shard again.
  static constexpr std::chrono::seconds kLogKept{60};
  static constexpr std::chrono::seconds kLagOfFollowUp{2};

  ShardIndex(RunTable& table, unsigned shard);

  // Takes in every write that was made before `asked`. Callers that wait share one reading. While it is not complete,
  // it also lists some more.
  Result<> CatchUp(Time asked = std::chrono::steady_clock::now()) EXCLUDES(reading_);
  // Lists a little more of the shard, round and round. That finds entries that have been damaged where they lie.
  Result<> Audit() EXCLUDES(reading_);
  // For the shard's steward, now and then: catches up, and deletes the records that it had read kLogKept ago.
  Result<> TrimLog(Time now) EXCLUDES(reading_);
  // The run's entry is not as this has it, so it is read again.
  void Doubt(RunId run);

  // Whether it had every run at the last CatchUp, but for the unreadable.
  bool is_complete() const;
  // As of a CatchUp that it makes. kUnavailable unless it is then complete; and at once, amid a long listing.
  Result<SearchShard::Reply> Search(const RunQuery& query, const ClusterView& view,
                                    Time asked = std::chrono::steady_clock::now());
  // The same for a request, whose `listing` may ask for summaries.
  Result<SearchShard::Reply> Search(const SearchShard& request, const ClusterView& view, Time asked);
  // Likewise, those of `runs` that are recent.
  Result<std::map<RunId, RecentRuns::Run>> FindRecent(std::span<const RunId> runs, Time asked);
  auto With(const auto& body) {
    const MutexLock lock(mutex_);
    return body(index_);
  }

 private:
  Result<> CatchUpUnlessListing(Time asked);
  Result<ChangeLog::News> Follow(ChangeLog::Purpose purpose = ChangeLog::Purpose::kFollow) REQUIRES(reading_);
  Result<> ListMore(std::size_t count) REQUIRES(reading_);

  RunTable& table_;
  const unsigned shard_;
  ChangeLog log_;

  Mutex reading_;  // Held from reading etcd until that has been taken in. Taken before the other.
  etcd::Revision revision_ GUARDED_BY(reading_) = 0;
  std::string next_page_ GUARDED_BY(reading_);
  std::set<RunId> suspects_ GUARDED_BY(reading_);  // The listing that is under way has left them out.
  std::deque<std::pair<Time, etcd::Revision>> history_ GUARDED_BY(reading_);

  mutable Mutex mutex_;
  RunIndex index_ GUARDED_BY(mutex_);
  RecentRuns recent_ GUARDED_BY(mutex_);
  Time followed_from_ GUARDED_BY(mutex_) = Time::min();  // When the last Follow that succeeded began.
  bool is_complete_ GUARDED_BY(mutex_) = false;
  bool is_long_listing_ GUARDED_BY(mutex_) = false;
  std::set<RunId> doubted_ GUARDED_BY(mutex_);
  // They are not in the index, and are tried again at each CatchUp. Those that are *hidden* have been written, but etcd
  // does not show them; the others may be no more than the wrong key of another run.
  std::set<RunId> unreadable_ GUARDED_BY(mutex_);
  std::set<RunId> hidden_ GUARDED_BY(mutex_);
};

}  // namespace tine
