#pragma once

#include <set>

#include "data/workspace/history.h"
#include "execute/task/host.h"

namespace tine {

// Finds the conflicts of children's patches during one call that joins, and spares it opening the closed ones if it
// can. What it has had compared, and where, changes no answer.
class PatchChecks {
 public:
  explicit PatchChecks(History& history, BlobSource& blobs) : history_(history), blobs_(blobs) {}

  // Has other nodes compare the closed patches of the children that are next to be joined. Forgets those before.
  void CompareElsewhere(std::span<const std::shared_ptr<const TaskResult>> results, TaskHost& host);

  // Must come before the history checks the child's edits or these reduced places, since it opens what those need.
  Result<std::optional<History::Clash>> Check(const History::ForkPoint& fork, const TaskResult& result,
                                              const RangeSet& reduced);
  // The patches of the last result checked, as the history is to keep them: open, if they had to be opened.
  std::span<const Patch* const> checked() const { return checked_; }

 private:
  History& history_;
  BlobSource& blobs_;
  std::vector<std::shared_ptr<const TaskResult>> compared_;  // So that no other patch gets one of these addresses.
  std::set<const Patch*> apart_;                             // From every other closed patch.
  std::vector<Patch> opened_;
  std::vector<const Patch*> checked_;
};

}  // namespace tine
