#pragma once

#include "compute/schedule/directory.h"

namespace tine::schedule {

// All that a node's scheduler has for one run: it wires the parts together, and keeps track of who leads.
class Run {
 public:
  // How often a run needs a tick when it is not awake.
  static constexpr Duration kDozingTick = std::chrono::milliseconds(100);

  Run(Node& node, RunTicket ticket) : link_(node, std::move(ticket)) {}

  const RunTicket& ticket() const { return *link_.ticket(); }
  // Moves to the ticket's epoch if that is later, which fences this node if it was leading.
  void Adopt(const RunTicket& ticket);

  // So that it is told when the run ends.
  void Enlist() { crew_.Enlist(); }
  void Lead();
  void Resign(Error reason);
  bool leading() const { return leading_; }
  // Stops every attempt. A lead also tells the crew to.
  void End();

  void OnMessage(NodeId from, const Message& message);
  void Tick();
  void OnCrawling(const TaskId& task);
  void OnCheckpointTaken(const AttemptId& id, Duration work);
  void MoveRootIfCheap();
  // It has work in hand, and so needs frequent ticks.
  bool busy() const { return tasks_.working() || tasks_.invited() || !fetches_.empty(); }
  // There is no reason left to keep it.
  bool expired() const;

  // On the lead.
  Activity Observe();

  Link& link() { return link_; }
  const Crew& crew() const { return crew_; }
  Crew& crew() { return crew_; }
  Fetches& fetches() { return fetches_; }
  Tasks& tasks() { return tasks_; }
  const Tasks& tasks() const { return tasks_; }
  Directory& directory() { return directory_; }

 private:
  std::string DescribeWait() const;
  void TellReplacedLeads();
  // The last guard against a wait that has no end. A run that stands still for long is started again, on every node,
  // from what they remember; and if that keeps happening it is aborted.
  void WatchForStall();
  void StartAgain();
  bool IsRootWorthMoving() const;
  bool IsLeadTooSlow() const;
  // The lead will hand the run over.
  void GiveUpRoot(std::string why, ErrorCode code);

  void On(NodeId from, const Report& report);
  void On(NodeId from, const Pulse& pulse);
  void On(NodeId, const Roster& roster);
  void On(NodeId, const RollCall&) { crew_.SendPulse(); }
  void On(NodeId from, const Want& want) { directory_.OnWant(from, want); }
  void On(NodeId, const Hint& hint) { fetches_.OnHint(hint); }

  Link link_;
  Crew crew_{link_};
  Fetches fetches_{link_};
  Tasks tasks_{link_, crew_, fetches_};
  Directory directory_{link_, tasks_, fetches_};
  bool leading_ = false;
  Time leading_since_{};
  Time root_saved_{};        // When it began, or took its last checkpoint.
  Duration root_crawled_{};  // In this epoch, not counting the time that it took to notice.
  Time root_seen_crawling_{};
  std::map<NodeId, std::uint64_t> replaced_leads_;  // With the serial of the first attempt that knew better.
  Time replaced_leads_told_{};
  Time looked_for_stall_{};
};

}  // namespace tine::schedule
