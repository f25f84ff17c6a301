#pragma once

#include "cluster/node/testing/fault_budget.h"
#include "cluster/node/testing/fault_mix.h"

namespace tine::simulation {

// Does faults to a cluster, by its dice. One that the budget does not allow is done in a milder form, or not at all.
class FaultInjector {
 public:
  // `start_job` has a client submit a new one.
  FaultInjector(SimulatedCluster& cluster, FaultBudget& budget, std::function<RunId()> start_job)
      : cluster_(cluster), dice_(cluster.dice()), budget_(budget), start_job_(std::move(start_job)) {}

  void InjectClean();
  // Not from a thread, since it may let time pass.
  void Inject(Fault fault);
  // Leaves one copy of a part, and of that only what was synced.
  void StrikeAtAcknowledgement(const RunEntry& entry);
  // Empties the disk of a holder, or destroys it.
  void LoseAHolder();
  void RestartALead();
  // For a change of the cluster that is about to be interrupted: one node misses it, and another may forget it.
  void KeepANodeFromAChange();
  // The second of two nodes is down while the cluster grows and a job ends. Then only it and old disks are up. `grow`
  // returns whether the others have all taken up the change, which it has 20 s for. Not from a thread.
  void ReturnOldToOneThatMissedGrowth(const std::function<bool()>& grow);

  // When all that is not for good will have ended.
  Time calm_at() const { return calm_at_; }
  bool has_restored_etcd() const { return has_restored_etcd_; }
  bool has_cut() const { return has_cut_; }
  // Unlike one whose disk is only slow, it may never answer a lead again.
  bool MayStaySilent(NodeId node) const { return budget_.broken().contains(node) && !slow_for_good_.contains(node); }
  // Whether a run can have lost its input log: to damage, or to a node that stayed away while others restarted.
  bool may_abort() const { return budget_.has_damaged() || (has_kept_away_ && has_crashed_); }

 private:
  NodeId AnyVictim();
  NodeId AnyHolder();
  // For good if the dice and the budget say so.
  Duration LongTime(NodeId node, bool still_holds);
  Duration Until(Duration time);

  void Crash(NodeId node, Duration time);
  void CutPower(NodeId node, Duration time);
  void LoseDisk(NodeId node, Duration time, void (Disk::*lose)());
  void SplitBriefly(Duration time);

  void Rot(NodeId node, std::size_t bytes);
  void Vanish(NodeId node);
  void FlipInEtcd();
  void ReturnOldToMinority();
  void FailASync();
  void LeaveOnlyANodeThatSlept();
  void RestoreSiteEtcd(bool keeps_id);
  void Afflict(NodeId node, Fault fault);
  void CutPartly(NodeId node);
  void SplitForGood();
  void Destroy(NodeId node);

  SimulatedCluster& cluster_;
  Dice& dice_;
  FaultBudget& budget_;
  const std::function<RunId()> start_job_;
  Time calm_at_{};
  bool has_restored_etcd_ = false;
  std::set<NodeId> slow_for_good_;
  bool has_cut_ = false;
  bool has_crashed_ = false;
  bool has_kept_away_ = false;
  bool has_flipped_in_etcd_ = false;
};

}  // namespace tine::simulation
