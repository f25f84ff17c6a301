#include "cluster/node/verdict_gate.h"

namespace tine {
namespace {

std::vector<std::uint32_t> ListOf(const schedule::Indexes& children) {
  return {boost::icl::elements_begin(children), boost::icl::elements_end(children)};
}

}  // namespace

void VerdictGate::Tick() {
  const std::shared_ptr<const ClusterView> before = std::exchange(last_view_, peers_.view());
  if (before == last_view_) return;
  std::set<NodeId> lost;
  for (const auto& [node, incarnation] : before->live) {
    if (!last_view_->IsLive({node, incarnation})) lost.insert(node);
  }
  if (lost.empty()) return;
  RemakeLost(FindHeldBack(run_.Observe()), [&](NodeId node) { return lost.contains(node); });
}

schedule::Indexes VerdictGate::FindHeldBack(const Activity& activity) {
  schedule::Indexes ended = JoinedWithFiles();
  for (const ChildState& child : activity.children) {
    if (child.has_ended) ended.add(child.number);
  }
  // Full disks must not hide a night's failures.
  if (const MutexLock lock(mutex_); packs_.lacks_holders()) excused_ += ended;
  return ended - Passed();
}

void VerdictGate::HoldBack(Activity& activity) {
  const schedule::Indexes held = FindHeldBack(activity);
  for (ChildState& child : activity.children) {
    if (boost::icl::contains(held, child.number)) child = {.number = child.number, .time = child.time};
  }
  activity.unsaved = ListOf(held & JoinedWithFiles());
  RemakeLost(held, [view = peers_.view()](NodeId node) { return !view->live.contains(node); });
}

schedule::Indexes VerdictGate::Passed() const {
  const schedule::Indexes saved = progress_.saved_children();
  const MutexLock lock(mutex_);
  return saved + excused_;
}

schedule::Indexes VerdictGate::JoinedWithFiles() const {
  schedule::Indexes children;
  for (const auto [first, end] : published_.JoinedWithFiles()) children.add(schedule::Interval(first, end));
  return children;
}

void VerdictGate::RemakeLost(const schedule::Indexes& unsaved, const std::function<bool(NodeId)>& is_lost) {
  if (unsaved.empty()) return;
  const std::vector<std::uint32_t> impossible =
      run_.RemakeLost(ListOf(unsaved), [&](NodeId node) { return node != peers_.self() && is_lost(node); });
  const MutexLock lock(mutex_);
  for (const std::uint32_t child : impossible) excused_.add(child);
}

}  // namespace tine
