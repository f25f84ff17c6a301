#include "cluster/node/verdict_gate.h"

#include "base/threads.h"
#include "compute/engine/child_states.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr Deadline::duration kBetweenSearches = 5s;
constexpr int kPauseToWork = 100;  // A look at 100,000 children takes a while.

std::vector<std::uint32_t> ListOf(const schedule::Indexes& children) {
  return {boost::icl::elements_begin(children), boost::icl::elements_end(children)};
}

}  // namespace

void VerdictGate::Tick() {
  if (const MutexLock lock(mutex_); !is_closed_ && !saver_.joinable() && Passed(start_ + kBetweenSearches)) {
    saver_ = StartThread(std::bind_front(&VerdictGate::SaveLeftovers, this));
  }
  const std::shared_ptr<const ClusterView> before = std::exchange(last_view_, peers_.view());
  if (before == last_view_) return;
  std::set<NodeId> lost;
  for (const NodeId node : before->ComputingNodes()) {
    if (last_view_->LifeOf(node) != before->LifeOf(node)) lost.insert(node);
  }
  if (lost.empty()) return;
  RemakeLost(FindHeldBack(run_.Observe()), [&](NodeId node) { return lost.contains(node); });
}

void VerdictGate::Close() {
  const MutexLock lock(mutex_);
  is_closed_ = true;
  saver_.request_stop();
}

schedule::Indexes VerdictGate::FindHeldBack(const Activity& activity) const {
  schedule::Indexes ended = engine::IndexesOf(published_.JoinedWithFiles());
  for (const ChildState& child : activity.children) {
    if (child.has_ended) ended.add(child.number);
  }
  return ended - progress_.saved_children();
}

void VerdictGate::HoldBack(Activity& activity) {
  const schedule::Indexes held = FindHeldBack(activity);
  engine::HoldBackUnsaved(activity, published_.JoinedWithFiles(), progress_.saved_children());
  if (!held.empty() && (packs_.lacks_holders() || progress_.lacks_holders())) {
    activity.waiting_for += activity.waiting_for.empty() ? "" : "; and ";
    activity.waiting_for +=
        fmt::format("room on {} nodes for the tasks that have ended, whose verdicts are not shown until then",
                    peers_.view()->copies());
  }
  RemakeLost(held, [view = peers_.view()](NodeId node) { return !view->LifeOf(node); });
}

void VerdictGate::RemakeLost(const schedule::Indexes& unsaved, const std::function<bool(NodeId)>& is_lost) {
  if (unsaved.empty()) return;
  run_.RemakeLost(ListOf(unsaved), [&](NodeId node) { return node != peers_.self() && is_lost(node); });
}

// A node takes on a task's saving before anybody hears of its end. So once the workers have dealt with all that they
// had at some moment, no worker will save a child that had ended by then.
void VerdictGate::SaveLeftovers(const std::stop_token& stop) {
  for (Deadline::duration pause{}; Sleep(pause, stop);) {
    const Deadline start = After(0s);
    const schedule::Indexes held = FindHeldBack(run_.Observe());
    const Deadline seen = After(0s);
    pause = std::clamp<Deadline::duration>((seen - start) * kPauseToWork, kBetweenSearches, 1min);
    if (held.empty()) continue;
    std::vector<NodeId> nodes = run_.Workers();
    nodes.push_back(peers_.self());
    packs_.AwaitWorkers(std::move(nodes), seen, stop);
    for (const std::uint64_t version = packs_.version(); progress_.saved_packs_version() < version;) {
      if (!Sleep(250ms, stop)) return;
    }
    const schedule::Indexes left = held - progress_.saved_children();
    const schedule::Indexes joined = left & engine::IndexesOf(published_.JoinedWithFiles());
    if (!stop.stop_requested()) run_.SaveFromHere(ListOf(left), ListOf(joined), stop);
  }
}

}  // namespace tine
