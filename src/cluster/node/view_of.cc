#include "cluster/node/view_of.h"

#include "cluster/config/plan.h"

namespace tine {

ClusterView ViewOf(const ClusterConfig& cluster, const etcd::LiveNodes& registered, const health::Verdicts& verdicts,
                   const etcd::Transients& transients) {
  ClusterView view{.live = registered, .can_spare_one_host = CanSpareOneHost(cluster)};
  std::erase_if(view.live, [&](const auto& node) { return !cluster.CheckHas(node.first); });
  std::map<std::string, std::uint32_t> numbers;
  for (const HostPort& node : cluster.nodes)
    view.hosts.push_back(numbers.try_emplace(node.host, numbers.size()).first->second);
  // Those that have no rack each get a number of their own, above all the others.
  std::map<std::string, std::uint32_t> racks;
  for (std::uint32_t id = 0; id < cluster.nodes.size() && !cluster.racks.empty(); ++id) {
    const std::string rack = cluster.rack(NodeId{id});
    view.racks.push_back(rack.empty() ? UINT32_MAX - id : racks.try_emplace(rack, racks.size()).first->second);
  }
  for (const auto& [node, state] : cluster.inactive) view.inactive.insert(node);
  for (const NodeId node : cluster.NodesIn(NodeState::kRemoved)) view.removed.insert(node);
  for (const auto& [node, verdict] : verdicts) {
    if (verdict.standing == health::Standing::kSlow) view.slow.insert(node);
    if (verdict.standing == health::Standing::kFailed && view.live.erase(node) > 0) view.failed.insert(node);
  }
  for (const auto& [node, transient] : transients) view.transient[node] = etcd::Incarnation{transient.nonce};
  return view;
}

}  // namespace tine
