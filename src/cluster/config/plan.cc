#include "cluster/config/plan.h"

#include <algorithm>

#include "cluster/etcd/restart_rule.h"

namespace tine {
namespace {

// Renewing leases is most of what a large idle cluster does.
constexpr std::size_t kLargeCluster = 200;
constexpr std::chrono::seconds kLeaseInLargeCluster{10};
constexpr std::size_t kNodesPerLeaseSecond = 50;  // Beyond that, so that etcd's load stays as it is.
constexpr std::size_t kFewestToAcknowledge = 3;
constexpr std::size_t kUsualSeats = 5;
// Five are left over, to take the seats of members that die.
constexpr std::size_t kFewestToSpareOne = etcd::kSeatsToSpareOne + 5;

std::size_t SeatsFor(const ClusterConfig& cluster) {
  if (cluster.site_etcd) return 0;
  const std::size_t active = cluster.NodesIn(NodeState::kActive).size();
  if (cluster.etcd.size() > kUsualSeats && active >= etcd::kSeatsToSpareOne) return cluster.etcd.size();
  // Not three of four: two old disks would be a majority, and could forget a run whose third copy is on the fourth
  // node.
  return IsSmall(cluster) ? 1 : std::clamp(active, kFewestToAcknowledge, kUsualSeats);
}

Result<HostPort> TakeFreePort(HostPort address, std::set<HostPort>& taken) {
  while (!taken.insert(address).second) {
    if (++address.port == 0) {
      return Fail(ErrorKind::kBadInput, "no port is left for etcd on {}; use lower ones", address.host);
    }
  }
  return address;
}

// After any change, a node may be hung, with a member that still listens on ports which the cluster no longer lists.
// Those are below the ports of some seat on its host, or, if it is draining, perhaps just above them all.
HostPort LowestPortForSeat(const ClusterConfig& cluster, NodeId node) {
  HostPort lowest = cluster.address(node);
  unsigned unseated = 0;
  for (const NodeId other : cluster.Leaving()) {
    unseated += other != node && cluster.address(other).host == lowest.host && !cluster.EtcdPosition(other);
  }
  if (unseated == 0 && cluster.generation == 0) return lowest;
  for (const etcd::MemberAddress& member : cluster.etcd) {
    if (member.peer.host == lowest.host) lowest.port = std::max({lowest.port, member.client.port, member.peer.port});
  }
  lowest.port = static_cast<std::uint16_t>(std::min<unsigned>(lowest.port + 1 + 2 * unseated, UINT16_MAX));
  return lowest;
}

std::size_t SeatsInRackOf(const ClusterConfig& cluster, NodeId node) {
  return std::ranges::count_if(cluster.etcd, [&](const etcd::MemberAddress& member) {
    return !cluster.inactive.contains(member.node) && cluster.ShareRack(member.node, node);
  });
}

// For the first of `candidates` that is active and fit, has no seat, and whose rack, and then host, has the fewest.
Result<etcd::MemberAddress> NewSeat(const ClusterConfig& cluster, std::vector<NodeId> candidates,
                                    const UnfitToSeat& unfit = {}) {
  std::erase_if(candidates, [&](NodeId node) {
    return cluster.inactive.contains(node) || cluster.EtcdPosition(node) || unfit.failed.contains(node);
  });
  if (candidates.empty()) return Fail(ErrorKind::kUnavailable, "no other node is ready to run a member of etcd");
  const NodeId node = std::ranges::min(candidates, {}, [&](NodeId candidate) {
    const auto seats_on_host = std::ranges::count_if(cluster.etcd, [&](const etcd::MemberAddress& member) {
      return !cluster.inactive.contains(member.node) && member.peer.host == cluster.address(candidate).host;
    });
    return std::tuple(unfit.slow.contains(candidate), SeatsInRackOf(cluster, candidate), seats_on_host);
  });
  std::set<HostPort> taken = AddressesOf(cluster);
  const HostPort client = TRY(TakeFreePort(LowestPortForSeat(cluster, node), taken));
  return etcd::MemberAddress{node, client, TRY(TakeFreePort(client, taken))};
}

}  // namespace

bool IsSmall(const ClusterConfig& cluster) { return cluster.nodes.size() < kFewestToAcknowledge; }

bool LacksNodes(const ClusterConfig& cluster) {
  return !IsSmall(cluster) && cluster.NodesIn(NodeState::kActive).size() < kFewestToAcknowledge;
}

bool CanSpareOneHost(const ClusterConfig& cluster) {
  return cluster.level >= kLevelOfCommands && cluster.nodes.size() - cluster.inactive.size() >= kFewestToSpareOne;
}

Result<ClusterConfig> PlanCluster(std::vector<HostPort> nodes, std::optional<etcd::SiteEtcd> site_etcd,
                                  std::span<const std::string> racks) {
  TRY(CheckRacks(racks, nodes.size()));
  std::set<HostPort> taken;
  for (const HostPort& node : nodes) {
    if (taken.insert(node).second) continue;
    return Fail(ErrorKind::kBadInput, "{} is listed twice; give each node of a host a port of its own",
                node.ToString());
  }
  ClusterConfig cluster{.nodes = std::move(nodes), .site_etcd = std::move(site_etcd), .level = OwnLevels().newest};
  for (std::uint32_t id = 0; id < racks.size(); ++id) cluster.racks[NodeId{id}] = racks[id];
  if (cluster.nodes.size() > kLargeCluster) {
    cluster.lease = std::max(kLeaseInLargeCluster, std::chrono::seconds(cluster.nodes.size() / kNodesPerLeaseSecond));
  }
  while (cluster.etcd.size() < SeatsFor(cluster) || WantsAnotherSeat(cluster)) {
    TRY(AddSeat(cluster, cluster.AllNodes(), {}));
  }
  return cluster;
}

std::set<HostPort> AddressesOf(const ClusterConfig& cluster) {
  std::set<HostPort> addresses;
  for (const NodeId node : cluster.AllNodes()) addresses.insert(cluster.address(node));
  for (const etcd::MemberAddress& member : cluster.etcd) addresses.insert({member.client, member.peer});
  return addresses;
}

Result<NodeId> AddNode(ClusterConfig& cluster, const HostPort& address, const std::string& rack) {
  for (const NodeId node : cluster.NodesIn(NodeState::kActive)) {
    if (cluster.address(node) != address) continue;
    if (!rack.empty()) cluster.racks[node] = rack;
    return node;
  }
  if (AddressesOf(cluster).contains(address)) {
    return Fail(ErrorKind::kBadInput, "the cluster already uses {}; give another port", address.ToString());
  }
  if (rack.empty() && !cluster.racks.empty()) {
    return Fail(ErrorKind::kBadInput, "the cluster's nodes are in racks; give each new node's with --racks");
  }
  if (!rack.empty()) cluster.racks[NodeId(cluster.nodes.size())] = rack;
  cluster.nodes.push_back(address);
  return NodeId(cluster.nodes.size() - 1);
}

Result<> DrainNodes(ClusterConfig& cluster, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    TRY(cluster.CheckHas(node));
    cluster.inactive[node] = NodeState::kDraining;
  }
  if (cluster.NodesIn(NodeState::kActive).size() >= kFewestToAcknowledge) return {};
  return Fail(ErrorKind::kBadInput, "fewer than {} nodes would be left to keep runs; use `tine cluster add` first",
              kFewestToAcknowledge);
}

std::optional<ClusterConfig> MergeHistories(const ClusterConfig& own, const ClusterConfig& found) {
  // A file that no command has changed may have been edited.
  if (own.id != found.id || own.generation == 0 || found.generation == 0) return std::nullopt;
  const auto informed_changes = [](const ClusterConfig& one) { return one.generation % ClusterConfig::kForcedStep; };
  const auto rank = [&](const ClusterConfig& one) { return std::pair(informed_changes(one), one.generation); };
  const ClusterConfig& newest = own.generation > found.generation ? own : found;
  const ClusterConfig& other = rank(own) > rank(found) ? found : own;
  ClusterConfig merged = rank(own) > rank(found) ? own : found;
  const bool is_tie = own.generation == found.generation && own.Shared() != found.Shared();
  if (is_tie || other.nodes.size() > merged.nodes.size()) merged.retention = Longer(merged.retention, other.retention);
  for (std::uint32_t id = 0; id < other.nodes.size(); ++id) {
    const NodeState state = other.state(NodeId{id});
    if (id < merged.nodes.size()) {
      if (merged.nodes[id] != other.nodes[id]) return std::nullopt;
      continue;
    }
    if (state != NodeState::kRemoved && AddressesOf(merged).contains(other.nodes[id])) return std::nullopt;
    merged.nodes.push_back(other.nodes[id]);
    if (other.racks.contains(NodeId{id})) merged.racks[NodeId{id}] = other.rack(NodeId{id});
    if (state != NodeState::kActive) merged.inactive[NodeId{id}] = state;
  }
  for (const NodeId node : other.NodesIn(NodeState::kRemoved)) merged.inactive[node] = NodeState::kRemoved;
  merged.level = std::max(merged.level, other.level);
  for (const auto& [user, count] : other.revocations) {
    merged.revocations[user] = std::max(merged.revocations[user], count);
  }
  // etcd's members have followed the newest. A node of the other history may have been given a port of theirs.
  const auto is_in_the_way = [&, taken = AddressesOf(newest)](NodeId node) {
    return std::to_underlying(node) >= newest.nodes.size() && taken.contains(merged.address(node));
  };
  if (std::ranges::none_of(merged.AllNodes(), is_in_the_way)) merged.etcd = newest.etcd;

  const std::uint64_t changes = informed_changes(merged);
  merged.generation = newest.generation;
  if (!merged.Valid() || (!is_tie && merged.Shared() == newest.Shared())) return std::nullopt;
  merged.generation += ClusterConfig::kForcedStep - informed_changes(newest) + changes;
  return merged;
}

ClusterConfig Latest(const ClusterConfig& own, const std::optional<ClusterConfig>& found) {
  if (!found) return own;
  return MergeHistories(own, *found).value_or(own.generation > found->generation ? own : *found);
}

std::vector<NodeId> WitnessesOf(const ClusterConfig& cluster) {
  // While the sixth has no vote, a quorum is smaller than the members reckon.
  if (cluster.etcd.size() == kUsualSeats || cluster.etcd.size() >= etcd::kSeatsToSpareOne) return {};
  std::vector<NodeId> nodes = cluster.AllNodes();
  if (IsSmall(cluster)) std::erase_if(nodes, [&](NodeId node) { return !cluster.EtcdPosition(node); });
  return nodes;
}

bool IsWellSeated(const ClusterConfig& cluster) {
  const auto is_leaving = [&](const etcd::MemberAddress& member) { return cluster.inactive.contains(member.node); };
  return cluster.etcd.size() == SeatsFor(cluster) && std::ranges::none_of(cluster.etcd, is_leaving);
}

bool WantsAnotherSeat(const ClusterConfig& cluster) {
  const std::size_t seats = cluster.etcd.size();
  const bool is_due = seats > kUsualSeats || (seats == kUsualSeats && CanSpareOneHost(cluster));
  return is_due && seats < etcd::kSeatsToSpareOne && IsWellSeated(cluster);
}

Result<> AddSeat(ClusterConfig& cluster, std::vector<NodeId> candidates, const UnfitToSeat& unfit) {
  cluster.etcd.push_back(TRY(NewSeat(cluster, std::move(candidates), unfit)));
  return {};
}

Result<> MoveSeat(ClusterConfig& cluster, std::size_t seat, std::vector<NodeId> candidates, const UnfitToSeat& unfit) {
  ClusterConfig as_if = cluster;
  as_if.inactive[cluster.etcd[seat].node] = NodeState::kDraining;
  ++as_if.generation;
  cluster.etcd[seat] = TRY(NewSeat(as_if, std::move(candidates), unfit));
  return {};
}

Result<> ChangeOneSeat(ClusterConfig& cluster, const std::set<NodeId>& ready, std::size_t vacant,
                       const UnfitToSeat& unfit) {
  std::vector<etcd::MemberAddress>& seats = cluster.etcd;
  const std::size_t voting =
      std::ranges::count_if(seats, [&](const auto& member) { return ready.contains(member.node); });
  // The node of any other vacant seat may be getting its vote back at this moment.
  const auto is_gone = [&](const auto& seat) {
    return cluster.inactive.contains(seat.node) && !ready.contains(seat.node);
  };
  vacant = std::min<std::size_t>(vacant, std::ranges::count_if(seats, is_gone));
  const auto can_spare = [&](NodeId node) { return 2 * (voting - ready.contains(node)) + vacant > seats.size(); };
  // Not moved: etcd restarts as its second member joins, and would then wait for the word of the node that is gone.
  if (seats.size() == 2 && is_gone(seats.back()) && can_spare(seats.back().node)) {
    seats.pop_back();
    return {};
  }
  const Result<etcd::MemberAddress> fresh = NewSeat(cluster, {ready.begin(), ready.end()}, unfit);
  for (etcd::MemberAddress& seat : seats) {
    if (!fresh || !cluster.inactive.contains(seat.node) || !can_spare(seat.node)) continue;
    seat = *fresh;
    return {};
  }
  if (seats.size() > SeatsFor(cluster) && can_spare(seats.back().node)) {
    seats.pop_back();
    return {};
  }
  // Three of four are as much a quorum as two of three, so a dead node need not be removed before its successor is
  // added.
  const bool can_grow = voting == seats.size() || (seats.size() == 3 && voting == 2 && fresh);
  if (seats.size() < SeatsFor(cluster) && can_grow) {
    seats.push_back(TRY(fresh));
    return {};
  }
  // Only the last seat can be dropped, and not while a lost one leaves no vote to spare. So a node that is draining,
  // but ready, takes the lost one for the time being.
  if (const auto lost = std::ranges::find_if(seats, is_gone); lost != seats.end() && !fresh && can_spare(lost->node)) {
    ClusterConfig undrained = cluster;
    std::erase_if(undrained.inactive, [&](const auto& node) { return ready.contains(node.first); });
    if (const Result<etcd::MemberAddress> stand_in = NewSeat(undrained, {ready.begin(), ready.end()}, unfit)) {
      *lost = *stand_in;
      return {};
    }
  }
  if (voting == seats.size()) TRY(fresh);
  return Fail(
      ErrorKind::kUnavailable,
      "only {} of etcd's {} members are ready; start the others, or if they are lost, remove them all in one command",
      voting, seats.size());
}

bool MoveSeatToEmptierRack(ClusterConfig& cluster, const std::set<NodeId>& ready, const UnfitToSeat& unfit) {
  const auto is_ready = [&](const etcd::MemberAddress& seat) { return ready.contains(seat.node); };
  if (cluster.etcd.empty() || !IsWellSeated(cluster) || !std::ranges::all_of(cluster.etcd, is_ready)) return false;
  const Result<etcd::MemberAddress> fresh = NewSeat(cluster, {ready.begin(), ready.end()}, unfit);
  if (!fresh || unfit.slow.contains(fresh->node)) return false;
  const auto crowd = [&](const etcd::MemberAddress& seat) { return SeatsInRackOf(cluster, seat.node); };
  etcd::MemberAddress& most_crowded = *std::ranges::max_element(cluster.etcd.rbegin(), cluster.etcd.rend(), {}, crowd);
  if (crowd(most_crowded) < crowd(*fresh) + 2) return false;
  most_crowded = *fresh;
  return true;
}

}  // namespace tine
