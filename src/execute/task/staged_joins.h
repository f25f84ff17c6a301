#pragma once

#include "data/workspace/history.h"
#include "data/workspace/staged_edits.h"
#include "execute/task/host.h"
#include "execute/task/out_files.h"

namespace tine {

// All that a join adds to its task's digest.
Hash HashOfJoin(const TaskId& child, bool conflicted, const TaskResult& result);

// Consecutive children that have ended while an earlier one has not, checked and merged on the side. It changes nothing
// of their parent's, so it can be dropped at any time, and it lasts no longer than one call that joins.
//
// It never reports a conflict. It stops before any child that might have one, and leaves that to be joined in its turn.
class StagedJoins {
 public:
  struct Parent {
    const ForkSpec& fork;
    const History::ForkPoint& point;
    const History& history;
    Workspace& workspace;
    OutFiles& files;
  };

  StagedJoins(const Parent& parent, std::uint32_t first)
      : parent_(parent), first_(first), edits_(parent.workspace), files_(nullptr, parent.workspace.blobs()) {}

  // For the children from end() on. Being given none closes it. False if it has to be dropped.
  [[nodiscard]] bool Add(std::span<const std::shared_ptr<const TaskResult>> results);
  // Must be asked of each child that is joined before these. If so, it has to be dropped.
  bool MayClashWith(const TaskId& child, const TaskResult& result);

  std::uint32_t first() const { return first_; }
  std::uint32_t end() const { return first_ + results_.size(); }
  bool closed() const { return closed_; }
  std::span<const std::shared_ptr<const TaskResult>> results() const { return results_; }
  std::span<const Hash> hashes() const { return hashes_; }  // The HashOfJoin of each.
  StagedEdits& edits() { return edits_; }

 private:
  bool Admits(const TaskId& child, const TaskResult& result);

  const Parent parent_;
  const std::uint32_t first_;
  bool closed_ = false;
  std::vector<std::shared_ptr<const TaskResult>> results_;
  std::vector<Hash> hashes_;
  StagedEdits edits_;
  OutFiles files_;  // Only those of these children.
};

}  // namespace tine
