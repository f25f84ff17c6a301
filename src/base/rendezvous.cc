#include "base/rendezvous.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace tine {
namespace {

// The finaliser of SplitMix64.
std::uint64_t Mix(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

}  // namespace

PlacementKey KeyFor(PlacementKey key, NodeId node) {
  return PlacementKey{Mix(Mix(std::to_underlying(key)) + 0x9e3779b97f4a7c15 * std::to_underlying(node))};
}

std::vector<NodeId> Rank(PlacementKey key, std::vector<NodeId> nodes) {
  std::vector<std::pair<PlacementKey, NodeId>> keyed;
  keyed.reserve(nodes.size());
  for (const NodeId node : nodes) keyed.emplace_back(KeyFor(key, node), node);
  std::ranges::sort(keyed);
  std::ranges::transform(keyed, nodes.begin(), [](const auto& one) { return one.second; });
  return nodes;
}

std::optional<NodeId> First(PlacementKey key, std::span<const NodeId> nodes) {
  if (nodes.empty()) return std::nullopt;
  return std::ranges::min(nodes, {}, std::bind_front(KeyFor, key));
}

}  // namespace tine
