#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <set>
#include <span>

#include "catalog/upkeep.h"

namespace tine {

// Which of a steward's runs to repair next: those with the fewest copies first, many small ones together, and one whose
// repair failed again and again, less and less often. It holds at most one place for each run. Not thread-safe.
class RepairQueue {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr std::size_t kBatchRuns = 128;

  // Replaces all that is waiting with those of `runs` that need repair, and returns how many do. That includes those
  // that are being repaired, or put off.
  std::size_t Plan(std::span<const StoredEntry> runs, const ClusterView& view, const std::set<NodeId>& lost, Time now);
  // Empty if nothing is waiting. Each of its runs is to end with OnDone.
  std::vector<RunId> TakeBatch();
  void OnDone(RunId run, bool repaired, Time now);
  // A node has come or gone, so what failed may now succeed.
  void ForgetFailures() { failed_.clear(); }

 private:
  // The lesser goes first. A program that a thousand runs share is saved by repairing any one of them, so it must not
  // make them all look as urgent as a run whose own results are down to one copy.
  struct Urgency {
    Copies own{kCopies, kCopies};  // The fewest of any part for which no other waiting run stands.
    Copies any{kCopies, kCopies};
    auto operator<=>(const Urgency&) const = default;
  };
  struct Waiting {
    RunId run;
    Urgency urgency;
    std::size_t entry_bytes;
    std::map<Hash, std::uint64_t> bytes;  // Of the parts that may have to be read or copied, by their files' roots.
  };
  struct Failed {
    Time not_before;
    Time::duration pause{};
  };

  std::deque<Waiting> waiting_;
  std::set<RunId> taken_;
  std::map<RunId, Failed> failed_;
};

}  // namespace tine
