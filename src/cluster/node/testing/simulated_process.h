#pragma once

#include "base/worker_pool.h"
#include "cluster/etcd/member.h"
#include "cluster/etcd/sealed_store.h"
#include "cluster/node/roles.h"
#include "cluster/node/testing/etcd_connection.h"
#include "cluster/node/testing/model_engine.h"
#include "cluster/node/testing/wire.h"

namespace tine::simulation {

// One life of a node: the shipped Roles, Membership and Member, wired as Node and NodeNetwork wire them. It is never
// destroyed.
class SimulatedProcess {
 public:
  // With `site_etcd`, that host runs etcd. The seats in the configuration then mean nothing.
  SimulatedProcess(SimulatedEtcd& etcd, NodeConfig config, std::optional<NodeId> site_etcd, Wire::Directory directory);

  // On a thread of the node. Between these two, it must be entered in the directory.
  Result<> Open(schedule::testing::SimulatedNode& scheduler);
  void Start();

  Wire& wire() { return wire_; }
  Roles& roles() { return *roles_; }
  ModelEngine& engine() { return *engine_; }
  const ClusterConfig& cluster() const { return config_.cluster; }
  // As `cluster status` means it.
  bool ready() const;
  bool votes_if_seated() const { return !member_ || member_->voting(); }
  bool votes() const { return member_ && member_->voting(); }
  bool needs_recover() const { return member_ && member_->wait().needs_recover; }
  std::size_t vacant_seats() const { return member_ ? member_->vacant_seats() : 0; }

 private:
  void OnConfig(std::string_view value);
  void Adopt(const ClusterConfig& next);
  bool PublishesRoster(ClusterConfig cluster) const;
  void HandOverWhileUnfit();
  void Connect(const ClusterConfig& cluster);
  Result<> TakeSeat(const ClusterConfig& cluster);

  SimulatedEtcd& etcd_;
  NodeConfig config_;
  ClusterConfig heard_ = config_.cluster;
  WorkerPool adopter_{1};
  const std::optional<NodeId> site_etcd_;
  Wire wire_;
  EtcdConnection connection_;
  etcd::SealedStore store_{connection_};
  etcd::Membership membership_;
  std::shared_ptr<etcd::Member> member_;
  etcd::Unfit unfit_;
  ModelEngine* engine_ = nullptr;
  std::unique_ptr<Roles> roles_;
};

}  // namespace tine::simulation
