#pragma once

#include "compute/schedule/spread.h"
#include "compute/schedule/tasks.h"

namespace tine::schedule {

// Why an attempt starts again if its node no longer has a blob that it has made.
inline Error OwnBlobLost() {
  return {ErrorKind::kUnavailable, "a blob that it had made was damaged on disk, or dropped"};
}

// Answers the question "where is this blob?" for the tasks that this node has run and their children; and when a
// child's blobs turn out to be lost, has the asker make them again. See Fetches for the asker's side.
class Directory {
 public:
  Directory(Link& link, Tasks& tasks, Fetches& fetches) : link_(link), tasks_(tasks), fetches_(fetches) {}

  void OnWant(NodeId from, const Want& want);
  void OnStored(const Hash& hash);
  void OnSavedMissing(const Hash& hash, const Error& error);

  // The task's attempt has missed a blob of its own, and is about to end for that.
  void OnOwnBlobLost(const TaskId& task);

  // Whether the root's attempt may have blobs retired. Not if the run has once had to start again for one of them.
  bool BeginRetiring();
  void EndRetiring() { retiring_ = Retiring::kNeverAgain; }

 private:
  // A task that nobody waits for may ask for a retired blob, but not for long. One that an earlier root forked may
  // ask for long, for a blob that this root has yet to make; if the Want does not show that, this root's forks do.
  bool IsNeeded(NodeId from, const Hash& hash, const Claim& root);
  Hint AnswerForOwn(NodeId from, const Want& want);
  bool Oversees(const Want& want) const;
  std::vector<Location> SiblingsWorthTelling(NodeId to, const TaskId& child);
  // Whether to run the task again, though its holder is only slow.
  bool MayStandIn(const Want& want, const Lineage::Done& done);
  Hint AnswerForChild(NodeId from, const Want& want);

  Link& link_;
  Tasks& tasks_;
  Fetches& fetches_;
  Spread spread_{link_};
  // By blob, the generations of its maker that have denied having it.
  std::map<std::pair<TaskId, Hash>, std::set<std::uint32_t>> denials_;
  std::set<TaskId> remade_elsewhere_;
  std::map<NodeId, Time> relieved_until_;  // Slow holders.
  std::map<TaskId, std::uint32_t> spill_faults_;  // How many there had been when it last started again for one.
  std::map<std::pair<NodeId, TaskId>, std::uint32_t> asked_;  // By the first of a stretch of siblings.
  enum class Retiring : std::uint8_t { kNotYet, kBegun, kNeverAgain };
  Retiring retiring_ = Retiring::kNotYet;
  std::map<std::pair<NodeId, Hash>, int> asks_for_retired_;
  std::uint32_t forked_when_asked_ = 0;
};

}  // namespace tine::schedule
