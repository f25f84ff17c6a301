#pragma once

#include <map>
#include <set>

#include "compute/schedule/link.h"

namespace tine::schedule {

// The nodes that have worked on a run. Each sends the lead a pulse, by which the lead learns of it, its progress and
// any reason to abort. From the replies it learns who else is in the crew, and that the run is still going.
class Crew {
 public:
  explicit Crew(Link& link);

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
  // With those of nodes that have since been lost, and those that an earlier lead knew of.
  CpuShares cpu_shares() const;
  void AddCpuShares(const CpuShares& shares);
  // Emits RootEnded. If other nodes have owned forks, their last counts and disputes have not come with the results, so
  // it first gives the crew a moment to answer a roll call.
  void OnRootEnded(Ending ending);

  // The crew will hear of it. Returns how many there have been in this epoch.
  std::uint32_t CountStall() { return *(stalls_ = stalls_.value_or(0) + 1); }

  // On the others. Returns whether the lead has counted a stall since the last.
  [[nodiscard]] bool OnRoster(const Roster& roster);
  void SendPulse();
  // No lead has answered for so long that the run must be over.
  bool Leaderless() const;

  void Tick(bool working);

 private:
  struct Closing {
    Ending ending;
    std::set<NodeId> unheard;
    Time deadline{};
  };

  void EndIfAllHeard();
  void DoubtSilentLead();

  Link& link_;
  bool enlisted_ = false;
  std::vector<NodeId> members_;
  std::map<NodeId, Progress> progress_;
  CpuShares cpu_shares_;
  std::optional<Closing> closing_;
  std::optional<std::uint32_t> stalls_;
  Time pulsed_{};
  Time heard_{};
  Time worked_{};
  Time next_doubt_{};
  bool told_abort_ = false;
  bool told_idle_ = false;
};

}  // namespace tine::schedule
