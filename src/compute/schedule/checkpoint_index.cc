#include "compute/schedule/checkpoint_index.h"

#include "base/error_code.h"
#include "base/rendezvous.h"
#include "compute/schedule/checkpoint_copies.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSweepPeriod = 100ms;
// For some seconds after a task has ended, its result and its files are only on its node.
constexpr Duration kKeptAfterEnd = 30s;
constexpr int kMostFailures = 7;  // It leaves the task a few attempts.
constexpr std::size_t kMostPlacesTried = 3;
constexpr Duration kWorthAskingSuspect = 30s;  // Of work. It may take seconds to learn that it is gone.
constexpr Duration kBetweenCopies = 2s;

}  // namespace

void CheckpointIndex::Note(const Checkpointed& place, bool is_running_there) {
  Known& known = known_[place.task];
  known.needed = link_.now();
  known.places[place.node] = place.work;
  if (is_running_there) known.attempts[place.node] = place.work;
  if (place.work > known.most_work) {
    known.most_work = place.work;
    known.failures = 0;
    forks_.ForgetFailures(place.task);
  }
  const auto is_same = [&](const auto& other) { return other.second == place.work; };
  if (std::ranges::count_if(known.places, is_same) < 2) return;
  std::erase_if(known.places, [&](const auto& other) {
    const bool is_superseded = other.second < place.work && !link_.peers().IsSuspect(other.first);
    if (is_superseded) link_.Tell(other.first, DropCheckpoint{place.task, other.second});
    return is_superseded;
  });
}

void CheckpointIndex::OnFailure(const TaskId& task, const Error& error) {
  if (error.code == ErrorCode::kGaveWay || error.code == ErrorCode::kLeadOutOfReach) return;
  const auto known = known_.find(task);
  if (known == known_.end() || ++known->second.failures != kMostFailures) return;
  for (const auto& [node, work] : std::exchange(known->second.places, {})) link_.Tell(node, DropCheckpoint{task, work});
}

std::vector<NodeId> CheckpointIndex::Locate(const TaskId& task, NodeId borrower) const {
  const auto known = known_.find(task);
  if (known == known_.end()) return {};
  const WorkByNode& places = known->second.places;
  std::vector<NodeId> nodes;
  for (const auto& [node, work] : places) {
    if (!link_.peers().IsSuspect(node) || work >= kWorthAskingSuspect) nodes.push_back(node);
  }
  std::ranges::sort(nodes, std::greater(), [&](NodeId node) {
    return std::tuple(!link_.peers().IsSuspect(node), places.at(node), node == borrower, node);
  });
  nodes.resize(std::min(nodes.size(), kMostPlacesTried));
  return nodes;
}

Duration CheckpointIndex::MostWorkOf(const TaskId& task) const {
  const auto known = known_.find(task);
  return known == known_.end() ? Duration() : known->second.most_work;
}

std::optional<TaskId> CheckpointIndex::NextLost(NodeId borrower) const {
  std::optional<TaskId> first;
  for (const TaskId& task : lost_) {
    const bool is_there = known_.at(task).places.contains(borrower);
    if ((first && !is_there) || !forks_.IsPending(task)) continue;
    if (is_there) return task;
    first = task;
  }
  return first;
}

bool CheckpointIndex::IsBehind(const TaskId& task, NodeId node, NodeId other) const {
  const auto known = known_.find(task);
  if (known == known_.end()) return false;
  const WorkByNode& attempts = known->second.attempts;
  return attempts.contains(node) && attempts.contains(other) && attempts.at(node) < attempts.at(other);
}

// No attempt looks after it, and it may wait for hours. So this node takes a copy, or hands its own on.
void CheckpointIndex::CopyIfOnOneNode(const TaskId& task, Known& known) {
  known.copy_due = link_.now() + kBetweenCopies;
  std::vector<NodeId> nodes = Locate(task, link_.self());
  std::erase_if(nodes, [&](NodeId node) {
    const bool is_well = std::ranges::binary_search(link_.peers().live(), node) && !link_.peers().IsSuspect(node);
    return node != link_.self() && !is_well;
  });
  if (nodes.empty()) return;
  const Duration work = known.places.at(nodes.front());
  if (work < CheckpointCopies::kLeastWorkInsured) return;
  if (nodes.size() > 1 && known.places.at(nodes[1]) == work) return;
  if (nodes.front() != link_.self()) return link_.Emit(CopyCheckpoint{link_.run(), task, nodes.front(), work});
  // Another each minute, since one may refuse.
  const PlacementKey key{std::to_underlying(link_.run()) + static_cast<std::uint64_t>(link_.now() / 1min)};
  if (const auto holder = First(key, link_.Keepers())) link_.Tell(*holder, KeepCheckpoint{*link_.ticket(), task, work});
}

void CheckpointIndex::Tick(const std::function<bool(const TaskId&)>& is_expected) {
  if (link_.now() < next_sweep_) return;
  next_sweep_ = link_.now() + kSweepPeriod;
  lost_.clear();
  for (auto it = known_.begin(); it != known_.end();) {
    auto& [task, known] = *it;
    const bool is_pending = forks_.IsPending(task);
    if (is_pending && !task.is_root()) lost_.push_back(task);
    if (!is_pending || task.is_root()) known.copy_due = link_.now() + kBetweenCopies;
    if (link_.now() >= known.copy_due) CopyIfOnOneNode(task, known);
    if (is_pending || task.is_root() || forks_.FindLoan(task) != nullptr || is_expected(task))
      known.needed = link_.now();
    if (link_.now() - known.needed < kKeptAfterEnd) {
      ++it;
      continue;
    }
    for (const auto& [node, work] : known.places) link_.Tell(node, DropCheckpoint{task, known.most_work});
    it = known_.erase(it);
  }
}

}  // namespace tine::schedule
