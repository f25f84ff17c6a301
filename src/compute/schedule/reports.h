#pragma once

#include <deque>
#include <map>

#include "compute/schedule/claims.h"

namespace tine::schedule {

// What a worker owes the owners on other nodes: results, in batches and until they are acknowledged, and a heartbeat
// that lists what it is still working on. One batch is in flight to an owner at a time.
class Reports {
 public:
  Reports(Link& link, const Claims& claims) : link_(link), claims_(claims) {}

  // This node has taken on work for `owner`.
  void Serve(NodeId owner);
  // Goes out at the next Flush or Tick.
  void Add(NodeId owner, ReportItem item);
  void Flush(NodeId owner);
  void OnReceipt(NodeId owner, std::uint64_t through);

  // Returns the owners that have been silent for so long that no successor will want their tasks.
  std::vector<NodeId> Tick();

  // Whether an owner that seems well has yet to hear of a checkpoint.
  bool OwesCheckpoint() const;
  bool empty() const { return outboxes_.empty(); }

 private:
  struct Outbox {
    std::deque<ReportItem> items;
    std::deque<Time> added;     // When each was.
    std::size_t in_flight = 0;  // How many of the first items.
    std::uint64_t through = 0;  // Names that batch.
    Time items_sent{};
    Time sent{};
    Time heard{};
  };

  Outbox& OutboxFor(NodeId owner);
  void SendReport(NodeId owner, Outbox& outbox, bool with_items);
  std::vector<TaskId> ClaimsOf(NodeId owner) const;

  Link& link_;
  const Claims& claims_;
  std::map<NodeId, Outbox> outboxes_;
};

}  // namespace tine::schedule
