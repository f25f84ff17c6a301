#pragma once

#include <map>
#include <set>

#include "compute/schedule/link.h"

namespace tine::schedule {

// A task that is running again asks other nodes for what they did for its earlier attempts. Its children are held back
// until all have replied, or until waiting longer is likely to cost more than redoing them.
class Recalls {
 public:
  explicit Recalls(Link& link) : link_(link) {}

  void Begin(const TaskId& task, const std::vector<NodeId>& nodes);
  bool Waiting(const TaskId& task) const { return recalls_.contains(task); }

  // Part of a reply has come, so the rest is worth waiting for.
  void OnResult(const TaskId& parent);
  // Returns whether that was the last one.
  bool OnReplied(const TaskId& task, NodeId node);
  // Returns the tasks that have stopped waiting.
  std::vector<TaskId> Tick();

  // For a lead, as long as its root runs. Nodes that were away at the root's recall may have checkpoints.
  void AskLatecomers();
  void OnNewEpoch() { replied_for_root_.reset(); }
  // Whether the root's children were let go without that node's reply, which has yet to end.
  bool IsLatecomer(NodeId node) const;

 private:
  struct Pending {
    std::set<NodeId> nodes;
    Time heard{};
  };

  Link& link_;
  std::map<TaskId, Pending> recalls_;
  std::optional<std::set<NodeId>> replied_for_root_;  // None until it is recalled.
  Time latecomers_asked_{};
};

}  // namespace tine::schedule
