// Which nodes keep a copy of something, or lead it. Nodes that see the same cluster choose the same, without asking
// anyone, and a node that comes or goes changes only the choices that it is part of.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/rendezvous.h"
#include "cluster/etcd/membership.h"
#include "data/store/file.h"

namespace tine {

inline constexpr std::size_t kCopies = 3;

// One life of a node. What it proved about its disk says nothing about its next life.
struct Member {
  NodeId node{};
  etcd::Incarnation incarnation{};
  TINE_FIELDS(node, incarnation)
  auto operator<=>(const Member&) const = default;
};

// In place of a holder's incarnation, once it has found its copy damaged or etcd has gone back. No node ever has it.
inline constexpr etcd::Incarnation kUnproven{};

std::vector<NodeId> NodesOf(std::span<const Member> members);

// The cluster as one node sees it, which may be out of date.
struct ClusterView {
  std::vector<std::uint32_t> hosts;  // By node id. Nodes with equal numbers fail together.
  std::vector<std::uint32_t> racks;  // Likewise. Empty if the cluster has none.
  etcd::LiveNodes live;              // Without those that are registered but have failed: see health/verdict.h.
  std::set<NodeId> silent;           // To this node. They are chosen only for want of others.
  std::set<NodeId> slow;             // By the cluster's verdict. Likewise.
  std::set<NodeId> inactive;         // Those that are being drained, or have been removed. They are given no copy.
  std::set<NodeId> removed;
  std::set<NodeId> failed;  // Registered, but not live.
  // They only compute, and are in none of the above but `silent`. So no choice here can fall on one.
  etcd::LiveNodes transient;
  bool can_spare_one_host = false;  // See CanSpareOneHost.

  bool operator==(const ClusterView&) const = default;
  std::size_t copies() const { return std::min(kCopies, hosts.size()); }
  bool IsWilling(NodeId node) const {
    return live.contains(node) && !silent.contains(node) && !slow.contains(node) && !inactive.contains(node);
  }
  bool ShareHost(NodeId a, NodeId b) const { return hosts[std::to_underlying(a)] == hosts[std::to_underlying(b)]; }
  bool ShareRack(NodeId a, NodeId b) const;
  bool IsLive(const Member& member) const;
  // Of a node that is live or transient.
  std::optional<etcd::Incarnation> LifeOf(NodeId node) const;
  std::vector<NodeId> LiveNodes() const;
  std::vector<NodeId> ComputingNodes() const;  // The live, and then the transient.
  // The nodes of both lists, once each, in their order but for those that are not willing, which come last.
  std::vector<NodeId> LiveFirst(std::vector<NodeId> nodes, std::span<const NodeId> more = {}) const;
};

// Three failures lose data only if those three nodes hold something together. So there are only this many keys, and
// so as many *copysets*, however much is stored. journal/copysets.md works out the number.
inline constexpr std::uint64_t kPlacementGroups = 16384;
inline PlacementKey PlacementGroupOf(PlacementKey key) {
  return PlacementKey{std::to_underlying(key) % kPlacementGroups};
}

inline PlacementKey KeyOf(RunId run) { return PlacementGroupOf(PlacementKey{std::to_underlying(run)}); }
inline PlacementKey KeyOf(const FileRef& file) { return PlacementGroupOf(PlacementKey{std::hash<Hash>()(file.root)}); }

// The nodes that did not take a copy, and why. kAbort means that the node answered, and its disk refused.
using Failures = std::map<NodeId, Error>;

// Up to copies() live and active nodes that have not failed: those of `current`, and then the best ranked, on different
// hosts where there are enough. They share racks only as far as too few racks are up. A rack whose disks refuse is up
// all the same, so then this gives too few.
std::vector<Member> Place(const ClusterView& view, PlacementKey key, std::span<const Member> current = {},
                          const Failures& failures = {});

// Place, and where the cluster can spare one host, a fourth if there is any: apart from the others, if it can be.
std::vector<Member> PlaceLog(const ClusterView& view, PlacementKey key, const Failures& failures = {});

// For what cannot wait until Place gives enough, and is acknowledged by none of this. Adds to `chosen` any of `current`
// that is live and has not failed, and then active nodes, as long as those do not put all three copies in one rack.
std::vector<Member> TopUp(const ClusterView& view, PlacementKey key, std::vector<Member> chosen,
                          std::span<const Member> current, const Failures& failures);

// Whether Place would give enough if every node were up, and only those that `takes` took a copy.
// It asks that of each active node at most once, and stops as soon as the answer is yes.
bool CouldPlace(const ClusterView& view, const std::function<bool(NodeId)>& takes);

// Whether two of them share a rack, while some willing node is in one that has none.
bool CouldUseAnotherRack(std::span<const Member> holders, const ClusterView& view);
// Likewise a host, in a cluster that has no racks.
bool CouldUseAnotherHost(std::span<const Member> holders, const ClusterView& view);

// The best ranked live node; `except` or an unwilling one only if there is no other.
std::optional<Member> PickOne(const ClusterView& view, PlacementKey key, std::optional<NodeId> except = {});
// Likewise the next after `previous`, round the ranking. So each willing node has a turn before any has two.
std::optional<Member> PickAfter(const ClusterView& view, PlacementKey key, NodeId previous);

// Why Place gave too few: kAbort if so many disks refused that no node's return would help, or else kUnavailable.
Error ExplainShortage(const ClusterView& view, const Failures& failures);

}  // namespace tine
