#include "node/config_relay.h"

#include "cluster/config_table.h"

namespace tine {

void ConfigRelay::SetConfig(ClusterConfig config) {
  const MutexLock lock(mutex_);
  config_ = std::move(config);
}

ClusterConfig ConfigRelay::config() const {
  const MutexLock lock(mutex_);
  return config_;
}

std::optional<ClusterConfig> ConfigRelay::LaterThan(std::uint64_t generation) const {
  const MutexLock lock(mutex_);
  return config_.generation > generation ? std::optional(config_) : std::nullopt;
}

void ConfigRelay::CatchUp(const std::stop_token& stop) {
  const ClusterConfig own = config();
  std::vector<NodeId> members;
  for (const etcd::MemberAddress& member : own.etcd) members.push_back(member.node);
  for (const auto& reply : Errand(peers_, stop).AskAll(members, ShowConfig{own.generation})) {
    if (reply && *reply && (*reply)->generation > config().generation)
      membership_.OfferConfig(ConfigTable::ValueOf(**reply));
  }
}

}  // namespace tine
