#include "cluster/config/seat_watch.h"

namespace tine {

std::optional<NodeId> SeatWatch::Observe(const etcd::Votes& votes, const std::set<NodeId>& live, Deadline now) {
  if (due_ && !votes.empty() && !votes.contains(*due_)) unseated_.insert(*due_);
  std::erase_if(voteless_since_, [&](const auto& one) {
    return !votes.contains(one.first) || votes.at(one.first) == etcd::Vote::kVoting;
  });
  bool is_any_hopeful = false;
  std::optional<std::pair<Deadline, NodeId>> latest;
  for (const auto& [node, vote] : votes) {
    if (vote == etcd::Vote::kVoting) continue;
    const Deadline since = voteless_since_.try_emplace(node, now).first->second;
    std::chrono::seconds patience = live.contains(node) ? kPatienceWithLive : kPatienceWithLost;
    if (vote == etcd::Vote::kCatchingUp) patience = kPatienceWithLearner;
    is_any_hopeful |= now < since + patience;
    // The latest may be a newcomer that never got its vote, and then to move its seat takes none away.
    latest = std::max(latest, std::optional(std::pair(since, node)));
  }
  if (is_any_hopeful || !latest) return std::nullopt;
  return due_ = latest->second;
}

}  // namespace tine
