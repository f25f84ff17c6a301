#pragma once

#include <map>
#include <set>

#include "compute/schedule/lineage.h"

namespace tine::schedule {

// In a shuffle every node wants what all the makers made, and its cores idle while that crosses the wire. But a maker
// is a pure function, and is often quicker to run than to fetch. So a node whose slots wait behind a long queue of
// guesses runs makers from the far end of that queue itself. Such an attempt is a *stand-in*: a remake that nobody else
// hears of, and that may be stopped at any time. See journal/shuffles.md.
class StandIns {
 public:
  explicit StandIns(Link& link) : link_(link) {}

  // What a fork's children cost is known from those that have run here, stand-ins too.
  void Observe(const Lineage::Family& family, const Cost& cost, bool is_plain);

  // Null, unless the task had better be run than have so many of its blobs fetched.
  const Lineage::Family* FamilyIfWorthRunning(const TaskId& task, std::size_t blobs) const;
  bool HasRun(const TaskId& task) const;
  bool has_makers() const { return !makers_.empty(); }

  // False if the task has had one here already.
  bool Begin(const TaskId& task);
  // It has ended, or is now wanted for its own sake.
  void Forget(const TaskId& task) { under_way_.erase(task); }
  // It has shown that its siblings are not as cheap as they seemed.
  void GiveUp(const TaskId& task);
  const std::map<TaskId, Time>& under_way() const { return under_way_; }
  bool IsOverdue(const TaskId& task) const;

 private:
  struct Makers {
    const Lineage::Family* family = nullptr;
    std::int64_t count = 0;
    // Sums.
    Duration cpu{};
    std::uint64_t made_bytes = 0;
    std::uint64_t read_bytes = 0;
    bool is_unfit = false;
    Indexes begun;
  };

  const Makers* Find(const TaskId& task) const;

  Link& link_;
  std::map<ForkId, Makers> makers_;
  std::map<TaskId, Time> under_way_;  // Since when.
};

}  // namespace tine::schedule
