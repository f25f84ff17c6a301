#pragma once

#include "cluster/node/testing/fault_injector.h"
#include "cluster/node/testing/model_administrator.h"

namespace tine::simulation {

// What the administrator does during an ordeal.
class Administration {
 public:
  Administration(SimulatedCluster& cluster, FaultBudget& budget, FaultInjector& injector)
      : cluster_(cluster), dice_(cluster.dice()), budget_(budget), injector_(injector) {}

  // From now on, has etcd start over where it can never have a proof, and then removes the nodes that are lost. Any
  // other wait that lasts is still a breach. A hasty administrator does not wait for members that will return.
  void StandBy(bool is_hasty);
  // Adds the spares, and drains `leaving` nodes. Up to `interruptions` commands are killed, and given again. For a
  // thread of the client host.
  void ChangeTheCluster(std::size_t leaving, std::size_t interruptions);
  // Before that: see Fault::kOldConfiguration. Its commands are all killed. Not from a thread.
  void GrowBehindANodesBack();

  bool is_changing() const { return is_changing_; }
  const std::string& obstacle() const { return administrator_.obstacle(); }
  // By `recover`; from a backup; or by itself, which it may only do after `recover` or while two members are leaving.
  bool has_started_over() const {
    return has_recovered_ || injector_.has_restored_etcd() || cluster_.was_restored_while_two_were_leaving();
  }
  // After they were drained.
  const std::set<NodeId>& stopped() const { return stopped_; }
  bool IsLost(NodeId node) const { return budget_.broken().contains(node) || stopped_.contains(node); }

 private:
  void RecoverWhenStuck(bool is_hasty);
  void OverruleWhenStuck();
  void RemoveTheLost();
  void Give(const std::function<void()>& command);
  void WatchGrowth();
  void Drain(std::size_t count);

  SimulatedCluster& cluster_;
  Dice& dice_;
  FaultBudget& budget_;
  FaultInjector& injector_;
  ModelAdministrator administrator_{cluster_, budget_.broken()};
  const std::size_t first_spare_ = cluster_.config().nodes.size();
  std::set<NodeId> stopped_;
  std::size_t interruptions_ = 0;
  bool is_changing_ = false;
  bool has_recovered_ = false;
};

}  // namespace tine::simulation
