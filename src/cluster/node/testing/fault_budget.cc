#include "cluster/node/testing/fault_budget.h"

namespace tine::simulation {
namespace {

std::set<NodeId> With(std::set<NodeId> nodes, NodeId node) {
  nodes.insert(node);
  return nodes;
}

}  // namespace

bool FaultBudget::Allows(const std::set<NodeId>& struck, const std::set<NodeId>& broken) const {
  const ClusterConfig& config = cluster_.config();
  if (all_taken_ || struck.size() >= kCopies || is_small_) return false;
  if (broken.empty()) return true;
  if (config.nodes.size() < kCopies + broken.size() + leaving_.value_or(0)) return false;
  if (cluster_.has_site_etcd()) return true;
  std::set<NodeId> all = struck;
  all.insert(broken.begin(), broken.end());
  if (leaving_) return all.size() == 1;
  const auto has_seat = [&](NodeId node) { return cluster_.latest_config().EtcdPosition(node).has_value(); };
  return 2 * std::ranges::count_if(all, has_seat) < std::ssize(config.etcd);
}

bool FaultBudget::Damage(NodeId node) {
  if (!Allows(With(struck_, node), broken_)) return false;
  struck_.insert(node);
  damaged_at_[node] = cluster_.now();
  return true;
}

bool FaultBudget::Break(NodeId node, bool still_holds) {
  if (!Allows(With(struck_, node), With(broken_, node))) return false;
  struck_.insert(node);
  broken_.insert(node);
  if (!still_holds) useless_.insert(node);
  return true;
}

bool FaultBudget::TakeAll() {
  if (!struck_.empty() || !broken_.empty() || leaving_) return false;
  return !std::exchange(all_taken_, true);
}

void FaultBudget::OnRepaired() {
  struck_.clear();
  for (const auto& [run, entry] : cluster_.entries()) {
    std::ranges::copy_if(entry.Holders(), std::inserter(struck_, struck_.end()),
                         [&](NodeId node) { return broken_.contains(node); });
  }
}

}  // namespace tine::simulation
