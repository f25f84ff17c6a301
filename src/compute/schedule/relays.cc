#include "compute/schedule/relays.h"

#include <array>

namespace tine::schedule {
namespace {

// The accountant has this many relays, and on 1,000 nodes each relay has as many others.
constexpr std::uint32_t kGroups = 32;
constexpr Duration kLongestDetour = std::chrono::seconds(60);

}  // namespace

NodeId FindAccountant(const Node& node) {
  const std::span<const NodeId> others = node.peers.standing();
  const NodeId self = node.options.self;
  return others.empty() || (others.back() < self && !IsTransient(self)) ? self : others.back();
}

NodeId FindRelay(const Node& node, NodeId far_end, bool second) {
  const NodeId accountant = FindAccountant(node);
  if (node.peers.live().size() <= kGroups) return accountant;
  std::array<std::optional<NodeId>, kGroups> highest;
  const auto consider = [&](NodeId one) {
    std::optional<NodeId>& of_group = highest[std::to_underlying(one) % kGroups];
    if (one != accountant && !IsTransient(one) && of_group < one) of_group = one;
  };
  std::ranges::for_each(node.peers.standing(), consider);
  consider(node.options.self);

  const std::uint32_t id = std::to_underlying(far_end);
  std::vector<NodeId> relays;
  for (std::uint32_t step = 0; step < kGroups; ++step) {
    if (const std::optional<NodeId>& one = highest[(id + step) % kGroups]) relays.push_back(*one);
  }
  if (relays.empty()) return accountant;
  // The nodes of a group that has no relay, or whose relay is silent, spread over the others.
  std::size_t place = highest[id % kGroups] ? 0 : id / kGroups;
  if (second) place += 1 + (id / kGroups % std::max<std::size_t>(relays.size() - 1, 1));
  const NodeId relay = relays[place % relays.size()];
  return relay == far_end ? accountant : relay;
}

NodeId RelayChoice::Next(const Node& node) {
  // It never tries a third: if it is the accountant that is slow, more connections would only add to the load.
  if (unanswered_since_ && node.now - *unanswered_since_ > node.peers.patience()) {
    uses_second_until_ = node.now < uses_second_until_ ? Time::min() : node.now + kLongestDetour;
    unanswered_since_.reset();
  }
  if (!unanswered_since_) unanswered_since_ = node.now;
  return FindRelay(node, node.options.self, /*second=*/node.now < uses_second_until_);
}

}  // namespace tine::schedule
