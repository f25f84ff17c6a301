#include "cluster/node/config_relay.h"

#include "cluster/config/config_table.h"

namespace tine {

void ConfigRelay::SetConfig(ClusterConfig config) {
  const MutexLock lock(mutex_);
  config_ = std::move(config);
}

ClusterConfig ConfigRelay::config() const {
  const MutexLock lock(mutex_);
  return config_;
}

Level ConfigRelay::level() const {
  const MutexLock lock(mutex_);
  return config_.level;
}

bool ConfigRelay::HasRevoked(const User& user) const {
  const MutexLock lock(mutex_);
  return IsRevoked(user, config_.revocations);
}

bool ConfigRelay::is_current() const {
  const std::optional<etcd::Registration> own = membership_.is_renewed() ? membership_.registration() : std::nullopt;
  const MutexLock lock(mutex_);
  return (own && caught_up_as_ == own->incarnation) || !Passed(current_until_);
}

bool ConfigRelay::is_alone() const { return !has_heard_ && config().AllNodes().size() > 1; }

std::optional<ClusterConfig> ConfigRelay::LaterThan(std::uint64_t generation) const {
  const MutexLock lock(mutex_);
  // The sum wraps, so the greatest number comes before generation 0. Release 0.6.0 answers that with none.
  return config_.generation >= generation + 1 ? std::optional(config_) : std::nullopt;
}

std::vector<NodeId> ConfigRelay::Others(const ClusterConfig& own) {
  std::vector<NodeId> nodes = Rank(KeyFor(PlacementKey{++rounds_}, peers_.self()), own.AllNodes());
  std::erase(nodes, peers_.self());
  return nodes;
}

void ConfigRelay::Ask(std::span<const NodeId> nodes, const std::stop_token& stop) {
  bool has_heard = false;
  for (const auto& reply : Errand(peers_, stop).AskAll(nodes, ShowConfig{config().generation})) {
    has_heard |= reply.has_value();
    if (reply && *reply && (*reply)->generation > config().generation)
      membership_.OfferConfig(ConfigTable::ValueOf(**reply));
  }
  if (has_heard) NoteHeard();
}

// A handshake from every node is the last thing that the hosts of an overloaded etcd need.
void ConfigRelay::AskAround(const std::stop_token& stop) {
  constexpr std::size_t kLargestSmallCluster = 32;
  const ClusterConfig own = config();
  if (own.nodes.size() <= kLargestSmallCluster || own.EtcdPosition(peers_.self())) return CatchUp(stop);
  if (const std::vector<NodeId> others = Others(own); !others.empty()) Ask({others.data(), 1}, stop);
}

void ConfigRelay::CatchUp(const std::stop_token& stop) {
  const ClusterConfig own = config();
  const std::optional<etcd::Registration> registration = membership_.registration();
  constexpr std::size_t kOthersAsked = 3;
  // The members may all have lost power before they saved it, or be out of reach.
  std::vector<NodeId> nodes = Others(own);
  std::erase_if(nodes, [&](NodeId node) { return own.EtcdPosition(node).has_value(); });
  nodes.resize(std::min(nodes.size(), kOthersAsked));
  for (const etcd::MemberAddress& member : own.etcd) {
    if (member.node != peers_.self()) nodes.push_back(member.node);
  }
  Ask(nodes, stop);
  constexpr std::chrono::seconds kPauseWhileAlone{1};
  const Deadline next = After(is_alone() ? kPauseWhileAlone : own.lease);
  const MutexLock lock(mutex_);
  if (registration) caught_up_as_ = registration->incarnation;
  current_until_ = next;
}

}  // namespace tine
