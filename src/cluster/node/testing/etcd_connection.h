#pragma once

#include "cluster/node/testing/simulated_etcd.h"
#include "net/timeout_scale.h"

namespace tine::simulation {

// In place of etcd::Client, for the threads of one life of a node. Like that, it stays with one member until that
// fails, beginning with its node's own, and tries the others for a few seconds.
//
// CrossCheck is not run. Instead, half of the answers that a flipped bit has spoilt are noticed, as if a second member
// had contradicted them, and the rest get through, as if none had answered.
class EtcdConnection : public etcd::KeyValueStore {
 public:
  EtcdConnection(SimulatedEtcd& etcd, NodeId node, TimeoutScale timeout_scale,
                 std::function<void(NodeId member)> on_disagreement)
      : etcd_(etcd),
        threads_(etcd.threads()),
        node_(node),
        timeout_scale_(std::move(timeout_scale)),
        on_disagreement_(std::move(on_disagreement)) {}
  void SetMembers(std::vector<NodeId> hosts);

  Result<etcd::Outcome> Commit(const etcd::Transaction& transaction) override;
  Result<etcd::LeaseId> GrantLease(std::chrono::seconds time_to_live) override;
  Result<> RenewLease(etcd::LeaseId lease) override;
  // It reports all that there is each time.
  std::unique_ptr<etcd::Watch> WatchPrefix(std::string prefix,
                                           std::function<void(const etcd::Changes&)> handler) override;

 private:
  template <class T>
  Result<T> Call(const std::function<Result<T>(NodeId host)>& act);

  SimulatedEtcd& etcd_;
  Threads& threads_;
  const NodeId node_;
  const TimeoutScale timeout_scale_;
  const std::function<void(NodeId member)> on_disagreement_;
  std::vector<NodeId> hosts_;  // In the order in which they are tried.
};

}  // namespace tine::simulation
