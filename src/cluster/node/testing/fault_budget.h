#pragma once

#include "cluster/node/testing/simulated_cluster.h"

namespace tine::simulation {

// Keeps an ordeal inside what is promised: between two repairs any two nodes are lost or damaged, and those that are
// broken for good leave three nodes and a majority of etcd. It remembers what has been done to whom.
class FaultBudget {
 public:
  // Up to `leaving` nodes may be drained, and then etcd's seats may move anywhere.
  FaultBudget(SimulatedCluster& cluster, std::optional<std::size_t> leaving) : cluster_(cluster), leaving_(leaving) {}

  // Each returns whether that may be done, and if so takes note that it is.
  bool Damage(NodeId node);
  // For good. If it `still_holds`, it is half working, and its copies may go on counting.
  bool Break(NodeId node, bool still_holds);
  // For a fault that lasts and concerns all, and so leaves room for no other.
  bool TakeAll();
  // Every run has been seen to have its copies. What is on a broken node is still at risk.
  void OnRepaired();
  // A cluster that began with fewer than three nodes can lose none until it has grown, and its runs have been copied.
  bool is_small() const { return is_small_; }
  void OnGrown() { is_small_ = false; }

  const std::set<NodeId>& broken() const { return broken_; }
  const std::set<NodeId>& useless() const { return useless_; }  // Those of them whose copies must not count.
  bool has_lasting_fault() const { return !broken_.empty() || all_taken_; }
  bool is_all_taken() const { return all_taken_; }
  bool has_damaged() const { return !damaged_at_.empty(); }
  const std::map<NodeId, Time>& damaged_at() const { return damaged_at_; }  // The last time.

 private:
  bool Allows(const std::set<NodeId>& struck, const std::set<NodeId>& broken) const;

  SimulatedCluster& cluster_;
  const std::optional<std::size_t> leaving_;
  std::set<NodeId> struck_;  // Since the last repair.
  std::set<NodeId> broken_;
  std::set<NodeId> useless_;
  std::map<NodeId, Time> damaged_at_;
  bool all_taken_ = false;
  bool is_small_ = cluster_.is_small();
};

}  // namespace tine::simulation
