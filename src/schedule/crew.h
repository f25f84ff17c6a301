#pragma once

#include <map>

#include "schedule/link.h"

namespace tine::schedule {

// The nodes that have worked on a run. Each sends the lead a pulse, by which the lead learns of it, its progress and
// any reason to abort. From the replies it learns who else is in the crew, and that the run is still going.
class Crew {
 public:
  explicit Crew(Link& link) : link_(link) { OnNewEpoch(); }

  void OnNewEpoch();
  // This node has taken on a task.
  void Enlist();
  bool enlisted() const { return enlisted_; }
  // The lead first. Dead nodes stay listed.
  const std::vector<NodeId>& members() const { return members_; }

  // On the lead.
  void OnPulse(NodeId from, const Pulse& pulse);
  void OnProgress(NodeId from, const Progress& progress);
  Progress Total() const;

  // On the others.
  void OnRoster(const Roster& roster);
  void Tick(bool working);
  // No lead has answered for so long that the run must be over.
  bool Leaderless() const;

 private:
  void SendPulse();

  Link& link_;
  bool enlisted_ = false;
  std::vector<NodeId> members_;
  std::map<NodeId, Progress> progress_;
  Time pulsed_{};
  Time heard_{};
  bool told_abort_ = false;
  bool told_idle_ = false;
};

}  // namespace tine::schedule
