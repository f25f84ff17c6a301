#include "compute/schedule/peers.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastPatience = 1s;
constexpr Duration kMostPatience = 8s;
constexpr int kPatienceDecay = 10;  // It falls by a second in this many.
constexpr Duration kShortSilence = 3s;
constexpr Duration kProbePeriod = 500ms;
constexpr std::ptrdiff_t kMostProbesInPeriod = 8;  // On average. Each may cost a handshake.
constexpr Duration kAcquaintance = 30s;            // Its connection is open for longer.
constexpr Duration kRumourLife = 3s;
constexpr Duration kReordering = 500ms;  // Blobs that are asked for within this time may come in any order.

}  // namespace

void Peers::SetLive(std::vector<NodeId> live, std::set<NodeId> failed) {
  failed_ = std::move(failed);
  failed_.erase(self_);
  std::erase(live, self_);
  std::ranges::sort(live);
  for (const NodeId node : live_) {
    // One that is still talking to this node has only lost touch with etcd.
    if (!std::ranges::binary_search(live, node) && !HeardSince(node, now_ - Scaled(kLeastPatience))) Suspect(node);
  }
  std::erase_if(suspects_, [&](const auto& entry) {
    return !IsLive(entry.first) && std::ranges::binary_search(live, entry.first);
  });
  live_ = std::move(live);
}

void Peers::OnHeard(NodeId node) {
  peers_[node].heard = now_;
  avoided_until_.erase(node);
  const auto suspicion = suspects_.extract(node);
  if (!suspicion || now_ >= suspicion.mapped().premature_until) return;
  raised_patience_ = std::min(patience() * 5 / 4, kMostPatience);
  raised_at_ = now_;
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
  if (node != self_) suspects_.try_emplace(node);
}

bool Peers::IsSuspect(NodeId node) const {
  const auto avoided = avoided_until_.find(node);
  return suspects_.contains(node) || failed_.contains(node) ||
         (avoided != avoided_until_.end() && now_ < avoided->second);
}

std::vector<NodeId> Peers::Suspects() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, suspicion] : suspects_) {
    if (IsLive(node)) nodes.push_back(node);
  }
  return nodes;
}

void Peers::OnRumour(NodeId node) {
  if (node == self_ || HeardSince(node, now_ - Scaled(kLeastPatience))) return;
  if (HeardSince(node, now_ - kAcquaintance)) return Suspect(node);
  avoided_until_[node] = now_ + kRumourLife;
}

void Peers::OnVouchedFor(NodeId node) {
  if (const auto suspect = suspects_.find(node); suspect != suspects_.end()) suspect->second.vouched_for = true;
}

std::vector<NodeId> Peers::TakeDueProbes() {
  const Duration period = std::max(kProbePeriod, kProbePeriod * std::ssize(Suspects()) / kMostProbesInPeriod);
  std::vector<NodeId> due;
  for (auto& [node, suspicion] : suspects_) {
    if (now_ < suspicion.next_probe || !(IsLive(node) || suspicion.vouched_for)) continue;
    suspicion.vouched_for = false;
    suspicion.next_probe = now_ + Scaled(period);
    due.push_back(node);
  }
  return due;
}

bool Peers::HeardSince(NodeId node, Time time) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.heard >= time;
}

Duration Peers::patience() const {
  return std::max(Scaled(kLeastPatience), raised_patience_ - (now_ - raised_at_) / kPatienceDecay);
}

void Peers::SuspectIfSilent(NodeId node) {
  if (node == self_ || HeardSince(node, now_ - patience())) return;
  suspects_.try_emplace(node, Suspicion{.premature_until = now_ + kShortSilence});
}

std::vector<NodeId> Peers::Trusted() const {
  std::vector<NodeId> nodes = live_;
  std::erase_if(nodes, [&](NodeId node) { return IsSuspect(node); });
  return nodes;
}

}  // namespace tine::schedule
