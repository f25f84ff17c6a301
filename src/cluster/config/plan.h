// Which nodes a cluster has, and which of them run etcd. There is no I/O here.
#pragma once

#include <set>
#include <span>

#include "cluster/config/config.h"

namespace tine {

// etcd has a member on each active node, up to five; but only one if there are fewer than three. They go on different
// hosts where there are enough, at the first ports above their nodes' that the cluster leaves free. With a
// `site_etcd` it has none.
Result<ClusterConfig> PlanCluster(std::vector<HostPort> nodes, std::optional<etcd::SiteEtcd> site_etcd = {});

// Every port of the cluster's nodes and of its etcd.
std::set<HostPort> AddressesOf(const ClusterConfig& cluster);

// Returns its id. If an active node already has that address, that is the one.
Result<NodeId> AddNode(ClusterConfig& cluster, const HostPort& address);
// kBadInput if fewer than three active nodes would be left.
Result<> DrainNodes(ClusterConfig& cluster, std::span<const NodeId> nodes);

// After etcd has gone back, the cluster may have been changed in two histories. That shows if `own` and `found` differ
// in one generation, or if the earlier has nodes that the later lacks. Then this gives a configuration that outranks
// both: the later, or else `found`, with the nodes of both and the longer retention. Nothing if they have given one id
// to two hosts, or one address to two uses.
std::optional<ClusterConfig> MergeHistories(const ClusterConfig& own, const ClusterConfig& found);

// Whether etcd has as many members as it should, all on active nodes.
bool IsWellSeated(const ClusterConfig& cluster);
// The nodes that must find their runs in the cluster's own etcd, once its members have lost their quorum by restarting.
// With five seats none need: two old disks are too few to mislead the members (etcd/restart_rule.h). Where no run can
// be acknowledged, only the member's node is asked, in case it knows that the cluster has grown.
std::vector<NodeId> WitnessesOf(const ClusterConfig& cluster);
// Nodes that may be ready, but would make poor members.
struct UnfitToSeat {
  std::set<NodeId> slow;    // Seated only for want of others.
  std::set<NodeId> failed;  // Never seated.
};
// One step towards that: a seat is moved, or the last is added or dropped. Most members are always among the `ready`
// nodes and untouched, so that etcd keeps its quorum. kUnavailable if there is no such step. etcd does not count
// the `vacant` seats: see Member::vacant_seats.
Result<> ChangeOneSeat(ClusterConfig& cluster, const std::set<NodeId>& ready, std::size_t vacant = 0,
                       const UnfitToSeat& unfit = {});

}  // namespace tine
