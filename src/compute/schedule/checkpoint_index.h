#pragma once

#include <functional>
#include <map>

#include "compute/schedule/forks.h"

namespace tine::schedule {

// What an owner knows of the checkpoints of the tasks that it lends: where they lie, and how far each attempt has got.
// Workers report them, and after a Recall so does every node that has one.
class CheckpointIndex {
 public:
  CheckpointIndex(Link& link, Forks& forks) : link_(link), forks_(forks) {}

  // `is_running_there`: it is that of the node's own attempt, and not a copy or one that was left behind.
  void Note(const Checkpointed& place, bool is_running_there);
  // If attempts keep failing without getting further, the checkpoint may be why.
  void OnFailure(const TaskId& task, const Error& error);

  // The nodes that `borrower` should try, the best first.
  std::vector<NodeId> Locate(const TaskId& task, NodeId borrower) const;
  // In any checkpoint of the task that has been heard of.
  Duration MostWorkOf(const TaskId& task) const;
  // A pending task that has a checkpoint, on `borrower` if there is such a one.
  std::optional<TaskId> NextLost(NodeId borrower) const;
  // Whether both nodes' attempts have checkpoints, and the first one's is the earlier.
  bool IsBehind(const TaskId& task, NodeId node, NodeId other) const;

  // Keeps those of tasks that wait for a slot on two nodes. Has those of tasks that are over dropped. `is_expected`:
  // the task's fork may yet be opened.
  void Tick(const std::function<bool(const TaskId&)>& is_expected);

 private:
  using WorkByNode = std::map<NodeId, Duration>;
  struct Known {
    WorkByNode places;
    WorkByNode attempts;
    Duration most_work{};
    int failures = 0;
    Time needed{};  // When it last was.
    Time copy_due{};
  };

  void CopyIfOnOneNode(const TaskId& task, Known& known);

  Link& link_;
  Forks& forks_;
  std::map<TaskId, Known> known_;
  std::vector<TaskId> lost_;  // As of the last sweep.
  Time next_sweep_{};
};

}  // namespace tine::schedule
