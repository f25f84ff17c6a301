#include "cluster/config/seat_spread.h"

#include <algorithm>

namespace tine {
namespace {

using Crowding = std::pair<std::size_t, std::size_t>;  // Pairs of seats in one rack, and on one host.

Crowding CrowdingOf(const ClusterConfig& cluster) {
  Crowding crowding;
  for (std::size_t seat = 0; seat < cluster.etcd.size(); ++seat) {
    const etcd::MemberAddress& one = cluster.etcd[seat];
    for (const etcd::MemberAddress& other : std::span(cluster.etcd).first(seat)) {
      crowding.first += cluster.ShareRack(one.node, other.node);
      crowding.second += one.peer.host == other.peer.host;
    }
  }
  return crowding;
}

}  // namespace

bool IsBetterSpread(const ClusterConfig& cluster, const ClusterConfig& than) {
  return CrowdingOf(cluster) < CrowdingOf(than);
}

std::optional<NodeId> FindCrowdedSeat(const ClusterConfig& cluster, const std::vector<NodeId>& candidates) {
  Crowding least = CrowdingOf(cluster);
  if (cluster.generation == 0 || least == Crowding() || !IsWellSeated(cluster)) return std::nullopt;
  std::optional<NodeId> crowded;
  for (std::size_t seat = 0; seat < cluster.etcd.size(); ++seat) {
    ClusterConfig trial = cluster;
    if (!MoveSeat(trial, seat, candidates, {}) || CrowdingOf(trial) >= least) continue;
    least = CrowdingOf(trial);
    crowded = cluster.etcd[seat].node;
  }
  return crowded;
}

bool SpreadDelay::Observe(bool is_crowded, std::uint64_t generation, Deadline now) {
  if (std::exchange(generation_, generation) != generation && std::exchange(crowded_since_, std::nullopt)) {
    delay_ = std::min(2 * delay_, kLongest);
  }
  crowded_since_ = is_crowded ? std::optional(crowded_since_.value_or(now)) : std::nullopt;
  return crowded_since_ && now >= *crowded_since_ + delay_;
}

}  // namespace tine
