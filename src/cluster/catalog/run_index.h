// What upkeep needs to know of each run of one shard, by holders and by time. With it, the runs that need repair, are
// due to expire or are of one night are found without reading the others. It only says which entries to read: every
// decision is made on the entry itself. journal/run-index.md has the reasoning.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/catalog/index_messages.h"
#include "cluster/catalog/ownership.h"
#include "cluster/catalog/upkeep.h"

namespace tine {

// Of one part's copies. The lesser is the nearer to being lost.
struct CopyEstimate {
  std::uint8_t likely = kCopies;    // Those that count, and those whose holders have not been away for long.
  std::uint8_t possible = kCopies;  // All but those that are known to be gone or damaged.
  std::uint8_t counted = kCopies;
  auto operator<=>(const CopyEstimate&) const = default;
};

struct BinSize {
  std::uint64_t runs = 0;
  std::uint64_t bytes = 0;
};

// With the time from which its age is reckoned.
RunSummary ListedSummaryOf(const RunEntry& entry);

// Its copy was proved, but not in the life in which its node now is.
bool HasRestarted(const Member& holder, const ClusterView& view);
ShareDigest ShareDigestOf(const RunEntry& entry);
// Has the copy of that node count in that life, unless it had been disowned.
void Credit(const Member& life, std::vector<Member>& holders);

// A run that needs repair. The lesser goes first.
struct NeedyRun {
  // A program that a thousand runs share is saved by repairing any one of them, so it must not make them all look as
  // urgent as a run whose own results are down to one copy.
  CopyEstimate own;  // The least of any part for which no other waiting run stands.
  CopyEstimate any;
  // Of equals, the one that has waited longest: the others may need repair again before the turn of the last has come.
  etcd::Revision revision = 0;
  RunId run{};
  std::uint32_t entry_bytes = 0;
  auto operator<=>(const NeedyRun&) const = default;
};

// A holder that has restarted is asked whether it still has its copies. Those that it has count again, here alone:
// nothing is written, and only the others need repair. No I/O. Not thread-safe.
class RunIndex {
 public:
  // Adds or replaces the run, unless it is known at that revision. A tombstone erases it.
  void Set(const StoredEntry& stored);
  void Erase(RunId run);
  bool Contains(RunId run) const { return rows_.contains(run); }

  // One for each live node that has yet to answer for some copy in its present life, unless it `is_busy`.
  std::vector<CheckCopies> Questions(const ClusterView& view, const std::function<bool(NodeId)>& is_busy) const;
  void OnAnswer(const CheckCopies& question, const CheckCopies::Reply& lacking);

  struct Backlog {
    std::vector<NeedyRun> runs;  // In order. Those that are put off are left out.
    std::set<RunId> put_off;

    void Merge(Backlog other);
  };
  // By NeedsRepair; but a holder that has restarted and not yet answered is no reason.
  Backlog FindNeedy(const ClusterView& view, const std::set<NodeId>& lost,
                    const std::function<bool(RunId)>& is_put_off) const;
  // By IsShortOfCopies.
  std::uint64_t CountShort(const ClusterView& view) const;

  // Those that have expired, or are in the bin and to be purged or timed. `now` is since 1970.
  std::vector<RunId> FindDue(const Retention& retention, std::chrono::milliseconds now) const;
  BinSize bin_size() const { return bin_size_; }

  SearchShard::Reply Search(const RunQuery& query, const ClusterView& view) const;

 private:
  using Holders = std::vector<Member>;
  using ByHolders = std::map<Holders, std::set<RunId>>;
  struct IndexedPart {
    ByHolders::iterator holders;
    std::uint64_t file;  // Enough of its hash to tell which runs share it.
  };
  struct Row {
    etcd::Revision revision;
    ShareDigest digest;
    std::vector<IndexedPart> parts;  // None, if all have been given up.
    Lifetime lifetime;
    std::chrono::milliseconds submit_time;
    std::chrono::milliseconds end_time;  // As it is listed.
    const Ownership* owner;              // In `owners_`.
    UsageLedger::Charge charge;
    std::uint64_t night;  // A hash of the name.
    std::uint64_t name;   // Likewise.
    JobKey job;
    std::uint64_t bytes;
    std::uint32_t entry_bytes;
    etcd::Era era;

    bool is_listed_as_finished() const { return charge.is_listed && lifetime.stage == RunStage::kSettled; }
  };

  void Link(RunId run, Row& row, std::vector<Holders> holders);
  void Unlink(RunId run, const Row& row);
  static bool IsWanted(const RunQuery& query, RunId run, const Row& row);
  std::vector<RunId> FindLastRuns(const RunQuery::Recent& query) const;
  // In order.
  std::vector<RunId> RunsWith(const std::function<bool(const Holders&)>& is_wanted,
                              std::vector<RunId> others = {}) const;
  bool Lacks(NodeId node, RunId run, const ClusterView& view) const;
  CopyEstimate EstimateOf(RunId run, const Holders& holders, const ClusterView& view,
                          const std::set<NodeId>& lost) const;

  std::map<RunId, Row> rows_;
  ByHolders by_holders_;
  std::map<RunId, std::vector<Member>> lacking_;    // Each said in that life that it does not have its share.
  std::map<RunId, std::vector<Holders>> progress_;  // Of open runs. Their leads repair it, so it is only counted.
  BinSize bin_size_;
  std::set<Ownership> owners_;
  UsageLedger usage_;
};

}  // namespace tine
