// A cluster of real Schedulers, with a stand-in for the catalog that replaces leads and whose clock stands still. A
// node that is down or paused for two seconds loses its membership and its leads.
#pragma once

#include "compute/schedule/testing/compute_world.h"

namespace tine::schedule::testing {

class Simulation : public ComputeWorld {
 public:
  Simulation(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots);

  const Job& Submit(ModelProgram program, NodeId lead, std::string user = "ann");
  const Job& SubmitWithCheckpoints(ModelProgram program, NodeId lead) {
    return Submit(std::move(program), {.lead = lead, .level = kLevelOfLists});
  }
  // All but the ticket's run and epoch are up to the caller.
  const Job& Submit(ModelProgram program, RunTicket ticket, Forecast forecast = {});
  bool AllEnded() const;
  // From now on a new lead gets the results of the root's finished children, as a real one does from their packs.
  // That takes a maker that lives to pack them, and then a lead that lives to save its progress.
  void SaveResults() { saves_results_ = true; }
  void Pause(NodeId node, Duration time) override;
  // In place of the verdict on a node that half works. It keeps running, but is no longer a member.
  void JudgeFailed(NodeId node);

 private:
  void OnCrash(NodeId node) override;
  void OnRestart(NodeId node) override;
  void OnRootEnded(NodeId lead, const RootEnded& ended) override;
  void OnTaskEnded(NodeId node, RunId run, const Finished& finished) override;
  void Load(NodeId node, const LoadSaved& load, std::function<void(Result<Bytes>)> then) override;
  void ReadClock(NodeId node, const RunTicket& ticket, const ClockReading& reading,
                 std::function<void(Result<Duration>)> then) override;

  void ReadOutputs(SimulatedNode& lead, const RootEnded& ended, std::vector<Ref> unread);
  void Lead(const Job& job);
  void HandOver(Job& job, NodeId next);
  void ReplaceLeads(NodeId lost);
  void PublishMembers();
  std::vector<NodeId> Members();

  std::set<NodeId> failed_;
  bool saves_results_ = false;
  std::map<RunId, std::map<NodeId, std::vector<Finished>>> saved_;
};

}  // namespace tine::schedule::testing
