#pragma once

#include <map>
#include <set>

#include "cluster/catalog/run_entry.h"

namespace tine {

// How the latest runs of one shard are listed, so that listing a night reads none of their entries. It leaves out those
// that need a closer look: recorded or removed runs, and excerpts. No I/O. Not thread-safe.
class RecentRuns {
 public:
  struct Run {
    etcd::Revision revision = 0;
    etcd::Era era{};
    Epoch epoch{};
    bool is_settled = false;
    std::chrono::milliseconds submit_time{};
    Bytes summary;                // A RunSummary.
    std::vector<NodeId> sources;  // Its lead; or, once it is settled, the holders of its results.
  };

  // Beyond `most_bytes`, it forgets the runs that were submitted first, the settled before the others.
  explicit RecentRuns(std::uint64_t most_bytes) : most_bytes_(most_bytes) {}

  void Set(const StoredEntry& stored);
  void Erase(RunId run);
  void Clear() { *this = RecentRuns(most_bytes_); }
  const Run* Find(RunId run) const;

 private:
  using Age = std::tuple<bool, std::chrono::milliseconds, RunId>;
  static Age AgeOf(RunId id, const Run& run) { return {!run.is_settled, run.submit_time, id}; }

  std::uint64_t most_bytes_;
  std::uint64_t bytes_ = 0;
  std::map<RunId, Run> runs_;
  std::set<Age> by_age_;
};

}  // namespace tine
