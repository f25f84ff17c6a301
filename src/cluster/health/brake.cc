#include "cluster/health/brake.h"

#include <algorithm>

namespace tine::health {
namespace {

using namespace std::chrono_literals;

constexpr int kLeasesHeld = 2;
// So many are *many*: more than may be faulty at once, and more than a tenth of the cluster.
constexpr std::size_t kMostFaulty = 2;
constexpr std::size_t kNodesPerFaulty = 10;
constexpr Duration kDialPeriod = 1s;
constexpr std::size_t kDialsPerRefusal = 2;

}  // namespace

etcd::LiveNodes Brake::OnRoster(const etcd::LiveNodes& roster, const Strain& strain, Time now) {
  std::erase_if(held_, [&](const auto& one) { return roster.contains(one.first); });
  etcd::LiveNodes gone = std::exchange(roster_, roster);
  most_nodes_ = std::max(most_nodes_, roster.size());
  std::erase_if(gone, [&](const auto& one) { return roster.contains(one.first) || one.first == self_; });
  for (const auto& [node, incarnation] : gone) lapsed_at_[node] = now;
  if (held_.empty()) last_tick_ = now;
  if (HaveManyLapsed(now) || strain.is_high()) {
    for (const auto& [node, incarnation] : gone) held_[node] = {incarnation, kLeasesHeld * lease_};
  }
  LetWholeRacksGo(strain, now);
  etcd::LiveNodes live = roster;
  for (const auto& [node, held] : held_) live[node] = held.incarnation;
  return live;
}

bool Brake::AreMany(std::size_t lapses) const { return lapses > std::max(kMostFaulty, most_nodes_ / kNodesPerFaulty); }

bool Brake::HasLatelyLapsed(NodeId node, Time now) const {
  return lapsed_at_.at(node) >= now - kLeasesHeld * lease_ || held_.contains(node);
}

bool Brake::HaveManyLapsed(Time now) const {
  return AreMany(std::ranges::count_if(lapsed_at_, [&](const auto& one) { return HasLatelyLapsed(one.first, now); }));
}

bool Brake::LetWholeRacksGo(const Strain& strain, Time now) {
  if (held_.empty() || strain.is_high() || 2 * roster_.size() <= most_nodes_) return false;
  const auto rack_of = [&](NodeId node) {
    return std::to_underlying(node) < racks_.size() ? std::optional(racks_[std::to_underlying(node)]) : std::nullopt;
  };
  std::map<std::optional<std::uint32_t>, std::size_t> gone;  // With how many nodes each had.
  std::size_t elsewhere = 0;
  for (const auto& [node, time] : lapsed_at_) {
    if (HasLatelyLapsed(node, now)) ++gone[rack_of(node)], ++elsewhere;
  }
  gone.erase(std::nullopt);
  for (const auto& [node, incarnation] : roster_) gone.erase(rack_of(node));
  std::erase_if(gone, [](const auto& rack) { return rack.second <= kMostFaulty; });  // So few may be chance.
  for (const auto& [rack, count] : gone) elsewhere -= count;
  if (gone.size() > kMostFaulty || AreMany(elsewhere)) return false;
  return std::erase_if(held_, [&](const auto& one) { return gone.contains(rack_of(one.first)); }) > 0;
}

bool Brake::Tick(const Strain& strain, Time now) {
  const auto passed = std::chrono::floor<Duration>((now - std::exchange(last_tick_, now)) / strain.factor());
  for (auto& [node, held] : held_) held.left -= passed;
  const bool has_run_out = std::erase_if(held_, [](const auto& one) { return one.second.left <= Duration(); }) > 0;
  return LetWholeRacksGo(strain, now) || has_run_out;
}

bool Brake::OnRefused(NodeId node) {
  lapsed_at_.erase(node);
  earned_dials_ += kDialsPerRefusal;
  return held_.erase(node) > 0;
}

std::vector<NodeId> Brake::TakeDueDials(const Strain& strain, Time now) {
  std::vector<NodeId> due;
  const std::size_t most = std::exchange(earned_dials_, 0) + (now >= next_dial_ ? 1 : 0);
  for (auto& [node, held] : held_) {
    if (due.size() < most && !std::exchange(held.was_dialled, true)) due.push_back(node);
  }
  if (!due.empty()) next_dial_ = now + strain(kDialPeriod);
  return due;
}

}  // namespace tine::health
