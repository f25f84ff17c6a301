#pragma once

#include <deque>
#include <map>

#include "compute/schedule/lineage.h"

namespace tine::schedule {

// Workers remember their results for a lead's successor, but those of the children that the lead ran itself would die
// with it. So it sends copies to one other node, its *keeper*; and with them the children's blobs, where copying those
// costs little beside making them. Nothing is acknowledged: a copy that is lost costs a task run again.
class Spares {
 public:
  Spares(Link& link, Lineage& lineage) : link_(link), lineage_(lineage) {}

  // For each task that ends on this node.
  void OnFinished(const Finished& finished, const Cost& cost);
  void OnKeep(NodeId from, const Keep& keep);
  // Sends all that this node has, to a new keeper. For a new lead, and for one whose keeper has gone.
  void StartOver();
  void Tick();

 private:
  void List(const TaskId& task, const MadeBlobs& made);
  void Queue(Finished finished);
  void SendBatchIfDue();

  Link& link_;
  Lineage& lineage_;
  std::map<TaskId, MadeBlobs> worth_copying_;  // On every node, since any may come to lead.
  std::uint64_t listed_bytes_ = 0;
  std::optional<NodeId> keeper_;
  std::deque<Spare> unsent_;
  Time unsent_since_{};
  Duration unsent_time_{};
  std::size_t unsent_bytes_ = 0;
};

}  // namespace tine::schedule
