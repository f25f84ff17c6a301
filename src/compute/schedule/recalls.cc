#include "compute/schedule/recalls.h"

namespace tine::schedule {

void Recalls::Begin(const TaskId& task, const std::vector<NodeId>& nodes) {
  if (task.is_root() && !replied_for_root_) replied_for_root_ = {link_.self()};
  for (const NodeId node : nodes) {
    if (node == link_.self() || !link_.ticket()->Admits(node)) continue;
    link_.Tell(node, Recall{task, *link_.ticket()});
    if (link_.peers().IsSuspect(node) || !std::ranges::binary_search(link_.peers().live(), node)) continue;
    recalls_[task].nodes.insert(node);
    recalls_[task].heard = link_.now();
  }
}

void Recalls::OnResult(const TaskId& parent) {
  if (const auto recall = recalls_.find(parent); recall != recalls_.end()) recall->second.heard = link_.now();
}

bool Recalls::OnReplied(const TaskId& task, NodeId node) {
  if (task.is_root() && replied_for_root_) replied_for_root_->insert(node);
  const auto recall = recalls_.find(task);
  if (recall == recalls_.end()) return false;
  recall->second.nodes.erase(node);
  if (!recall->second.nodes.empty()) return false;
  recalls_.erase(recall);
  return true;
}

std::vector<TaskId> Recalls::Tick() {
  std::vector<TaskId> ended;
  for (auto& [task, recall] : recalls_) {
    std::erase_if(recall.nodes, [&](NodeId node) { return link_.peers().IsSuspect(node); });
    if (recall.nodes.empty() || link_.now() - recall.heard > link_.peers().patience()) ended.push_back(task);
  }
  for (const TaskId& task : ended) recalls_.erase(task);
  return ended;
}

void Recalls::AskLatecomers() {
  constexpr Duration kBetweenAsks = std::chrono::seconds(1);
  if (!link_.ticket()->resumed || link_.now() - latecomers_asked_ < kBetweenAsks) return;
  latecomers_asked_ = link_.now();
  for (const NodeId node : link_.peers().live()) {
    if (IsLatecomer(node) && link_.ticket()->Admits(node)) link_.Tell(node, Recall{TaskId::Root(), *link_.ticket()});
  }
}

bool Recalls::IsLatecomer(NodeId node) const {
  return replied_for_root_ && !Waiting(TaskId::Root()) && !replied_for_root_->contains(node);
}

}  // namespace tine::schedule
