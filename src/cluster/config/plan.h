// Which nodes a cluster has, and which of them run etcd. There is no I/O here.
#pragma once

#include <set>
#include <span>

#include "cluster/config/config.h"

namespace tine {

// Whether it has fewer than three nodes, and so acknowledges nothing. It never gets more: an old image of its first
// host could not be told from the present, and would deny the runs of the larger cluster.
bool IsSmall(const ClusterConfig& cluster);
// Whether nodes that were removed by force have left it too few to take a job.
bool LacksNodes(const ClusterConfig& cluster);

// Whether it has nodes enough to spend some on going on without one host after a power cut: etcd then has seven
// members, and an input log four copies. See journal/one-absent-host.md.
bool CanSpareOneHost(const ClusterConfig& cluster);

// etcd has a member on each active node, up to five or those seven; but only one in a small cluster. They go in
// different racks and on different hosts where there are enough, at the first ports above their nodes' that the cluster
// leaves free. With a `site_etcd` it has none.
Result<ClusterConfig> PlanCluster(std::vector<HostPort> nodes, std::optional<etcd::SiteEtcd> site_etcd = {},
                                  std::span<const std::string> racks = {});

// Every port of the cluster's nodes and of its etcd.
std::set<HostPort> AddressesOf(const ClusterConfig& cluster);

// Returns its id. If an active node already has that address, that is the one, and it moves to any `rack` that is
// given.
Result<NodeId> AddNode(ClusterConfig& cluster, const HostPort& address, const std::string& rack = "");
// kBadInput if fewer than three active nodes would be left.
Result<> DrainNodes(ClusterConfig& cluster, std::span<const NodeId> nodes);

// After etcd has gone back, the cluster is changed only once every node has put its configuration back, so there is one
// history. But to get there, nodes that are lost may be removed by force and their seats moved, in ignorance of what
// the others know. This gives the configuration that has had the most informed changes, with the removals of both and
// the newest seats, in a generation that outranks both. Nothing if that is just the newer of the two.
//
// If every disk with some change was lost, and a copy turns up later, it also has the nodes of both and the longer
// retention; or is nothing, if they have given one id to two hosts, or one address to two uses.
std::optional<ClusterConfig> MergeHistories(const ClusterConfig& own, const ClusterConfig& found);
// That, or else the newer.
ClusterConfig Latest(const ClusterConfig& own, const std::optional<ClusterConfig>& found);

// Whether etcd has as many members as it must, all on active nodes. From five on, the nodes see to any more.
bool IsWellSeated(const ClusterConfig& cluster);
// The nodes that must find their runs in the cluster's own etcd, once its members have lost their quorum by restarting.
// With five or seven seats none need: two old disks are too few to mislead the members (etcd/restart_rule.h). Where no
// run can be acknowledged, only the member's node is asked, in case it knows that the cluster has grown.
std::vector<NodeId> WitnessesOf(const ClusterConfig& cluster);
// Nodes that may be ready, but would make poor members.
struct UnfitToSeat {
  std::set<NodeId> slow;    // Seated only for want of others.
  std::set<NodeId> failed;  // Never seated.
};
// A node with less free on its disk is one of those.
inline constexpr std::uint64_t kSeatBytes = 192 << 20;
// Gives that seat to the best of `candidates`, as ChangeOneSeat would if its node were leaving. That one stays active.
Result<> MoveSeat(ClusterConfig& cluster, std::size_t seat, std::vector<NodeId> candidates, const UnfitToSeat& unfit);
// Whether it is well seated, and would be better with one more seat; and that step.
bool WantsAnotherSeat(const ClusterConfig& cluster);
Result<> AddSeat(ClusterConfig& cluster, std::vector<NodeId> candidates, const UnfitToSeat& unfit);
// One step towards IsWellSeated: a seat is moved, or the last is added or dropped. Most members are always among the
// `ready` nodes and untouched, so that etcd keeps its quorum. kUnavailable if there is no such step. etcd does not
// count the `vacant` seats: see Member::vacant_seats.
Result<> ChangeOneSeat(ClusterConfig& cluster, const std::set<NodeId>& ready, std::size_t vacant = 0,
                       const UnfitToSeat& unfit = {});
// For a cluster that is well seated: moves one seat to a `ready` node whose rack has at least two fewer. False if there
// is none, or if some member is not ready.
bool MoveSeatToEmptierRack(ClusterConfig& cluster, const std::set<NodeId>& ready, const UnfitToSeat& unfit = {});

}  // namespace tine
