#include "schedule/peers.h"

#include <boost/container_hash/hash.hpp>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastPatience = 1s;
constexpr Duration kMostPatience = 8s;
constexpr int kPatienceDecay = 10;  // It falls by a second in this many.
constexpr Duration kSuspicion = 3s;
constexpr Duration kReordering = 500ms;  // Blobs that are asked for within this time may come in any order.

}  // namespace

void Peers::SetLive(std::vector<NodeId> live) {
  std::erase(live, self_);
  std::ranges::sort(live);
  for (const NodeId node : live_) {
    // One that is still talking to this node has only lost touch with etcd.
    if (!std::ranges::binary_search(live, node) && !HeardSince(node, now_ - kLeastPatience)) Suspect(node);
  }
  live_ = std::move(live);
}

void Peers::OnHeard(NodeId node) {
  Peer& peer = peers_[node];
  if (peer.silent && now_ < peer.suspect_until) {
    raised_patience_ = std::min(patience() * 5 / 4, kMostPatience);
    raised_at_ = now_;
  }
  peer = {.heard = now_, .delivered = peer.delivered, .latest_answered = peer.latest_answered};
}

void Peers::OnCargo(NodeId node) {
  OnHeard(node);
  peers_[node].delivered = now_;
}

void Peers::OnAnswered(NodeId node, Time due) {
  peers_[node].latest_answered = std::max(peers_[node].latest_answered, due);
}

bool Peers::MayHaveQueued(NodeId node, Time due) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.delivered >= now_ - patience() &&
         peer->second.latest_answered < due + kReordering;
}

void Peers::Suspect(NodeId node) {
  if (node != self_) peers_[node].suspect_until = now_ + kSuspicion;
}

bool Peers::IsSuspect(NodeId node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && now_ < peer->second.suspect_until;
}

bool Peers::HeardSince(NodeId node, Time time) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.heard >= time;
}

Duration Peers::patience() const {
  return std::max(kLeastPatience, raised_patience_ - (now_ - raised_at_) / kPatienceDecay);
}

void Peers::SuspectIfSilent(NodeId node) {
  if (HeardSince(node, now_ - patience()) || IsSuspect(node)) return;
  Suspect(node);
  peers_[node].silent = true;
}

std::uint64_t Rank(std::uint64_t key, NodeId node) {
  std::size_t rank = 0;
  boost::hash_combine(rank, key);
  boost::hash_combine(rank, std::to_underlying(node));
  return rank;
}

}  // namespace tine::schedule
