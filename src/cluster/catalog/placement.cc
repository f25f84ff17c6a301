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

bool ClusterView::ShareRack(NodeId a, NodeId b) const {
  const auto [first, second] = std::pair(std::to_underlying(a), std::to_underlying(b));
  return std::max(first, second) < racks.size() && racks[first] == racks[second];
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
  struct Apart {
    bool racks = false;
    bool hosts = false;
  };
  std::vector<Member> chosen;
  for (const bool willing : {true, false}) {
    const auto choose_from = [&](std::span<const NodeId> nodes, Apart apart) {
      for (const NodeId node : nodes) {
        if (chosen.size() == view.copies()) return;
        if (failures.contains(node) || !view.live.contains(node) || view.IsWilling(node) != willing) continue;
        const auto clashes = [&](NodeId other) {
          return other == node || (apart.racks && view.ShareRack(other, node)) ||
                 (apart.hosts && view.ShareHost(other, node));
        };
        if (std::ranges::none_of(chosen, clashes, &Member::node)) chosen.push_back({node, view.live.at(node)});
      }
    };
    choose_from(NodesOf(current), {.racks = true});
    if (chosen.size() == view.copies()) break;
    const std::vector<NodeId> ranked = Rank(PlacementGroupOf(key), view.LiveNodes());
    choose_from(ranked, {.racks = true, .hosts = true});
    choose_from(ranked, {.racks = true});
    choose_from(NodesOf(current), {});
    choose_from(ranked, {.hosts = true});
    choose_from(ranked, {});
  }
  return chosen;
}

bool CouldUseAnotherRack(std::span<const Member> holders, const ClusterView& view) {
  const auto holders_in_rack_of = [&](NodeId node) {
    return std::ranges::count_if(holders, [&](const Member& holder) { return view.ShareRack(holder.node, node); });
  };
  return std::ranges::any_of(holders, [&](const Member& one) { return holders_in_rack_of(one.node) > 1; }) &&
         std::ranges::any_of(view.live, [&](const auto& live) {
           return view.IsWilling(live.first) && holders_in_rack_of(live.first) == 0;
         });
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
