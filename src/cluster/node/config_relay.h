#pragma once

#include <atomic>

#include "base/mutex.h"
#include "cluster/config/config.h"
#include "cluster/etcd/membership.h"
#include "cluster/node/peers.h"

namespace tine {

// Passes the cluster's configuration from node to node while etcd is away. A member of etcd that missed a change of
// seats would otherwise wait for the wrong nodes, and etcd, which would tell it so, for that member. Thread-safe.
class ConfigRelay {
 public:
  ConfigRelay(Peers& peers, etcd::Membership& membership, ClusterConfig config)
      : peers_(peers), membership_(membership), config_(std::move(config)) {}

  // As this node has applied it.
  void SetConfig(ClusterConfig config);
  ClusterConfig config() const;
  Level level() const;
  bool HasRevoked(const User& user) const;
  // See ShowConfig.
  std::optional<ClusterConfig> LaterThan(std::uint64_t generation) const;

  // Asks the nodes that it takes for etcd's members, and a few others, and applies anything later. It blocks.
  void CatchUp(const std::stop_token& stop);
  // For when etcd does not answer. Then every node does this, so in a large cluster one with no seat asks few.
  void AskAround(const std::stop_token& stop);
  // False if the node has started, or lost touch with etcd, and has not caught up since.
  bool is_current() const;
  // etcd or another node has said which configuration it has.
  void NoteHeard() { has_heard_ = true; }
  // It has started, and neither has since. So any user may have been revoked meanwhile.
  bool is_alone() const;

 private:
  void Ask(std::span<const NodeId> nodes, const std::stop_token& stop);
  // In another order at each call.
  std::vector<NodeId> Others(const ClusterConfig& own);

  Peers& peers_;
  etcd::Membership& membership_;
  std::atomic<std::uint64_t> rounds_ = 0;
  std::atomic<bool> has_heard_ = false;
  mutable Mutex mutex_;
  ClusterConfig config_ GUARDED_BY(mutex_);
  std::optional<etcd::Incarnation> caught_up_as_ GUARDED_BY(mutex_);
  Deadline current_until_ GUARDED_BY(mutex_);
};

}  // namespace tine
