#include "cluster/catalog/placement.h"

namespace tine {
namespace {

bool HasRefused(NodeId node, const Failures& failures) {
  const auto found = failures.find(node);
  return found != failures.end() && found->second.kind == ErrorKind::kAbort;
}

// How many racks have an active node that `counts`, up to copies(). A node without a rack is one by itself.
std::size_t CountRacks(const ClusterView& view, const auto& counts) {
  std::vector<NodeId> firsts;
  for (std::uint32_t id = 0; id < view.hosts.size() && firsts.size() < view.copies(); ++id) {
    const NodeId node{id};
    const bool is_new = std::ranges::none_of(firsts, [&](NodeId other) { return view.ShareRack(other, node); });
    if (is_new && !view.inactive.contains(node) && counts(node)) firsts.push_back(node);
  }
  return firsts.size();
}

bool CouldBeFurtherApart(std::span<const Member> holders, const ClusterView& view,
                         bool (ClusterView::*are_together)(NodeId, NodeId) const) {
  const auto holders_with = [&](NodeId node) {
    return std::ranges::count_if(holders, [&](const Member& one) { return (view.*are_together)(one.node, node); });
  };
  const auto is_apart = [&](const auto& live) { return holders_with(live.first) == 0 && view.IsWilling(live.first); };
  return std::ranges::any_of(holders, [&](const Member& one) { return holders_with(one.node) > 1; }) &&
         std::ranges::any_of(view.live, is_apart);
}

// A set of holders as it grows.
class Choice {
 public:
  struct Rule {
    bool willing = true;
    std::size_t most_sharing = 0;  // How many of the set may be in the rack of an earlier one.
    bool hosts_apart = false;
  };

  Choice(const ClusterView& view, const Failures& failures, std::vector<Member> chosen = {})
      : view_(view), failures_(failures), chosen_(std::move(chosen)) {}

  bool is_complete() const { return chosen_.size() >= view_.copies(); }
  std::vector<Member> Take() && { return std::move(chosen_); }

  // What `most_sharing` must be, for want of racks that are up.
  std::size_t CountMissingRacks() const {
    const auto is_up = [&](NodeId node) {
      return view_.live.contains(node) &&
             (HasRefused(node, failures_) || (!failures_.contains(node) && !view_.silent.contains(node)));
    };
    return view_.copies() - CountRacks(view_, is_up);
  }

  void AddIfUsable(NodeId node) {
    if (is_complete() || failures_.contains(node) || !view_.live.contains(node)) return;
    if (std::ranges::count(chosen_, node, &Member::node) == 0) chosen_.push_back({node, view_.live.at(node)});
  }

  void AddFrom(std::span<const NodeId> nodes, Rule rule) {
    for (const NodeId node : nodes) {
      if (is_complete()) return;
      if (view_.inactive.contains(node) || view_.IsWilling(node) != rule.willing) continue;
      if (SharesRack(node, chosen_) && CountSharing() >= rule.most_sharing) continue;
      const auto shares_host = [&](const Member& other) { return view_.ShareHost(other.node, node); };
      if (!rule.hosts_apart || std::ranges::none_of(chosen_, shares_host)) AddIfUsable(node);
    }
  }

 private:
  bool SharesRack(NodeId node, std::span<const Member> others) const {
    return std::ranges::any_of(others, [&](const Member& other) { return view_.ShareRack(other.node, node); });
  }

  std::size_t CountSharing() const {
    std::size_t count = 0;
    for (std::size_t i = 1; i < chosen_.size(); ++i) count += SharesRack(chosen_[i].node, std::span(chosen_).first(i));
    return count;
  }

  const ClusterView& view_;
  const Failures& failures_;
  std::vector<Member> chosen_;
};

}  // namespace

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

std::vector<NodeId> ClusterView::ComputingNodes() const {
  std::vector<NodeId> nodes = LiveNodes();
  for (const auto& [node, life] : transient) nodes.push_back(node);
  return nodes;
}

std::optional<etcd::Incarnation> ClusterView::LifeOf(NodeId node) const {
  const etcd::LiveNodes& nodes = IsTransient(node) ? transient : live;
  const auto found = nodes.find(node);
  return found == nodes.end() ? std::nullopt : std::optional(found->second);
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
  Choice choice(view, failures);
  if (CouldUseAnotherHost(current, view)) {
    choice.AddFrom(NodesOf(current), {.hosts_apart = true});
    choice.AddFrom(Rank(PlacementGroupOf(key), view.LiveNodes()), {.hosts_apart = true});
  }
  for (const bool willing : {true, false}) {
    choice.AddFrom(NodesOf(current), {willing});
    if (choice.is_complete()) break;
    const std::vector<NodeId> ranked = Rank(PlacementGroupOf(key), view.LiveNodes());
    for (const std::size_t most_sharing : {std::size_t{0}, choice.CountMissingRacks()}) {
      choice.AddFrom(NodesOf(current), {willing, most_sharing});
      choice.AddFrom(ranked, {willing, most_sharing, /*hosts_apart=*/true});
      choice.AddFrom(ranked, {willing, most_sharing});
    }
  }
  return std::move(choice).Take();
}

std::vector<Member> PlaceLog(const ClusterView& view, PlacementKey key, const Failures& failures) {
  std::vector<Member> replicas = Place(view, key, {}, failures);
  if (!view.can_spare_one_host || replicas.size() < kCopies) return replicas;
  std::vector<NodeId> others = Rank(PlacementGroupOf(key), view.LiveNodes());
  std::erase_if(others, [&](NodeId node) {
    return !view.IsWilling(node) || failures.contains(node) || std::ranges::count(replicas, node, &Member::node) > 0;
  });
  if (others.empty()) return replicas;
  const NodeId fourth = std::ranges::min(others, {}, [&](NodeId node) {
    return std::pair(std::ranges::any_of(replicas, [&](const Member& one) { return view.ShareRack(one.node, node); }),
                     std::ranges::any_of(replicas, [&](const Member& one) { return view.ShareHost(one.node, node); }));
  });
  replicas.push_back({fourth, view.live.at(fourth)});
  return replicas;
}

std::vector<Member> TopUp(const ClusterView& view, PlacementKey key, std::vector<Member> chosen,
                          std::span<const Member> current, const Failures& failures) {
  Choice choice(view, failures, std::move(chosen));
  for (const Member& holder : current) choice.AddIfUsable(holder.node);
  if (choice.is_complete()) return std::move(choice).Take();
  const std::vector<NodeId> ranked = Rank(PlacementGroupOf(key), view.LiveNodes());
  const std::size_t most_sharing = std::max<std::size_t>(choice.CountMissingRacks(), 1);
  for (const bool willing : {true, false}) {
    for (const bool hosts_apart : {true, false}) choice.AddFrom(ranked, {willing, most_sharing, hosts_apart});
  }
  return std::move(choice).Take();
}

bool CouldPlace(const ClusterView& view, const std::function<bool(NodeId)>& takes) {
  const std::size_t racks = CountRacks(view, [](NodeId /*node*/) { return true; });
  std::set<NodeId> takers;
  const auto is_taker = [&](NodeId node) { return takers.contains(node); };
  for (std::uint32_t id = 0; id < view.hosts.size(); ++id) {
    if (view.inactive.contains(NodeId{id}) || !takes(NodeId{id})) continue;
    takers.insert(NodeId{id});
    if (takers.size() >= view.copies() && CountRacks(view, is_taker) >= racks) return true;
  }
  return false;
}

bool CouldUseAnotherRack(std::span<const Member> holders, const ClusterView& view) {
  return CouldBeFurtherApart(holders, view, &ClusterView::ShareRack);
}

bool CouldUseAnotherHost(std::span<const Member> holders, const ClusterView& view) {
  const auto is_known = [&](const Member& one) { return std::to_underlying(one.node) < view.hosts.size(); };
  return view.racks.empty() && std::ranges::all_of(holders, is_known) &&
         CouldBeFurtherApart(holders, view, &ClusterView::ShareHost);
}

std::optional<Member> PickOne(const ClusterView& view, PlacementKey key, std::optional<NodeId> except) {
  const std::vector<NodeId> ranked = view.LiveFirst(Rank(key, view.LiveNodes()));
  if (ranked.empty()) return std::nullopt;
  const NodeId node = ranked[0] == except && ranked.size() > 1 ? ranked[1] : ranked[0];
  return Member{node, view.live.at(node)};
}

std::optional<Member> PickAfter(const ClusterView& view, PlacementKey key, NodeId previous) {
  std::vector<NodeId> ring = Rank(key, view.LiveNodes());
  std::ranges::rotate(ring, std::ranges::find(ring, previous));
  if (ring.size() > 1) std::erase(ring, previous);
  if (ring.empty()) return std::nullopt;
  const NodeId node = view.LiveFirst(std::move(ring)).front();
  return Member{node, view.live.at(node)};
}

Error ExplainShortage(const ClusterView& view, const Failures& failures) {
  std::size_t usable = view.hosts.size() - view.inactive.size();
  for (const auto& [node, error] : failures) {
    if (error.kind == ErrorKind::kAbort && --usable < view.copies()) return error;
  }
  const auto may_have_room = [&](NodeId node) { return !HasRefused(node, failures); };
  if (CountRacks(view, may_have_room) < CountRacks(view, [](NodeId /*node*/) { return true; })) {
    Error refusal = std::ranges::find_if_not(failures, may_have_room, &Failures::value_type::first)->second;
    refusal.message.insert(0, "too few racks have room for a copy: ");
    return refusal;
  }
  const std::string cause = failures.empty() ? "" : ": " + failures.begin()->second.message;
  return {ErrorKind::kUnavailable, fmt::format("fewer than {} nodes can take a copy{}", view.copies(), cause)};
}

}  // namespace tine
