#include "cluster/catalog/placement.h"

namespace tine {

std::vector<NodeId> NodesOf(std::span<const Member> members) {
  std::vector<NodeId> nodes;
  for (const Member& member : members) nodes.push_back(member.node);
  return nodes;
}

bool ClusterView::IsLive(const Member& member) const {
  const auto found = live.find(member.node);
  return found != live.end() && found->second == member.incarnation;
}

std::vector<NodeId> ClusterView::LiveNodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, incarnation] : live) nodes.push_back(node);
  return nodes;
}

std::vector<NodeId> ClusterView::LiveFirst(std::vector<NodeId> nodes, std::span<const NodeId> more) const {
  std::ranges::copy_if(more, std::back_inserter(nodes),
                       [&](NodeId node) { return std::ranges::count(nodes, node) == 0; });
  const auto standing = [&](NodeId node) { return IsWilling(node) ? 0 : live.contains(node) ? 1 : 2; };
  std::vector<NodeId> sorted;
  for (const int wanted : {0, 1, 2}) {
    std::ranges::copy_if(nodes, std::back_inserter(sorted), [&](NodeId node) { return standing(node) == wanted; });
  }
  return sorted;
}

std::vector<Member> Place(const ClusterView& view, PlacementKey key, std::span<const Member> current,
                          const Failures& failures) {
  std::vector<Member> chosen;
  const auto consider = [&](NodeId node, bool may_share_host) {
    if (chosen.size() == view.copies() || failures.contains(node) || !view.live.contains(node)) return;
    const bool clashes = std::ranges::any_of(chosen, [&](const Member& other) {
      if (may_share_host) return other.node == node;
      return view.hosts[std::to_underlying(other.node)] == view.hosts[std::to_underlying(node)];
    });
    if (!clashes) chosen.push_back({node, view.live.at(node)});
  };
  for (const bool willing : {true, false}) {
    for (const NodeId node : NodesOf(current)) {
      if (view.IsWilling(node) == willing) consider(node, true);
    }
    if (chosen.size() == view.copies()) break;
    std::vector<NodeId> ranked = Rank(key, view.LiveNodes());
    std::erase_if(ranked, [&](NodeId node) { return view.IsWilling(node) != willing; });
    for (const bool may_share_host : {false, true}) {
      for (const NodeId node : ranked) consider(node, may_share_host);
    }
  }
  return chosen;
}

std::optional<Member> PickOne(const ClusterView& view, PlacementKey key, std::optional<NodeId> except) {
  const std::vector<NodeId> ranked = view.LiveFirst(Rank(key, view.LiveNodes()));
  if (ranked.empty()) return std::nullopt;
  const NodeId node = ranked[0] == except && ranked.size() > 1 ? ranked[1] : ranked[0];
  return Member{node, view.live.at(node)};
}

Error ExplainShortage(const ClusterView& view, const Failures& failures) {
  std::size_t usable = view.hosts.size() - view.inactive.size();
  for (const auto& [node, error] : failures) {
    if (error.kind == ErrorKind::kAbort && --usable < view.copies()) return error;
  }
  const std::string cause = failures.empty() ? "" : ": " + failures.begin()->second.message;
  return {ErrorKind::kUnavailable, fmt::format("fewer than {} nodes can take a copy{}", view.copies(), cause)};
}

}  // namespace tine
