#include "compute/schedule/checkpoint_copies.h"

#include "base/rendezvous.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenRequests = 1s;
constexpr Duration kBetweenChecks = 5s;     // The holder may have restarted, with an empty disk.
constexpr Duration kLeastWorkChecked = 1s;  // Less is cheaper to do again, if the copy is lost too.
constexpr Duration kRefusalRemembered = 10s;
constexpr Duration kBetweenChoices = 1s;

}  // namespace

void CheckpointCopies::OnTaken(const TaskId& task, Duration work, bool needs_copy) {
  own_[task] = {.work = work, .taken = link_.now(), .needs_copy = needs_copy};
  if (!holder_) next_choice_ = link_.now();
  Tick();
}

std::optional<Checkpointed> CheckpointCopies::OnKept(NodeId from, const CheckpointKept& kept) {
  const auto own = own_.find(kept.task);
  if (own == own_.end() || from != holder_) return std::nullopt;
  if (!kept.work) {
    refused_until_[from] = link_.now() + kRefusalRemembered;
    ChooseHolder();
  }
  if (kept.work != own->second.work) return std::nullopt;
  own->second.next_request = own->second.work < kLeastWorkChecked ? Time::max() : link_.now() + kBetweenChecks;
  if (std::exchange(own->second.is_copied, true)) return std::nullopt;
  return Checkpointed{kept.task, from, own->second.work};
}

void CheckpointCopies::Tick() {
  if (own_.empty()) return;
  if (link_.now() >= next_choice_ || (holder_ && link_.peers().IsSuspect(*holder_))) ChooseHolder();
  if (!holder_) return;
  const NodeId holder = *holder_;
  for (auto& [task, own] : own_) {
    if (!own.needs_copy || link_.now() < own.next_request) continue;
    own.next_request = link_.now() + kBetweenRequests;
    link_.Tell(holder, KeepCheckpoint{*link_.ticket(), task, own.work});
    if (!unanswered_since_ || link_.peers().HeardSince(holder, *unanswered_since_)) unanswered_since_ = link_.now();
  }
  if (unanswered_since_ && link_.now() - *unanswered_since_ > 2 * link_.peers().patience() &&
      !link_.peers().HeardSince(holder, *unanswered_since_)) {
    link_.peers().SuspectIfSilent(holder);
  }
}

CheckpointCopies::State CheckpointCopies::StateOf(const TaskId& task, Time since) const {
  const auto own = own_.find(task);
  if (own == own_.end() || own->second.taken < since) return State::kNotTaken;
  if (own->second.is_copied) return State::kCopied;
  return holder_ && own->second.needs_copy ? State::kCopying : State::kNoHolder;
}

void CheckpointCopies::OnKeep(NodeId from, const KeepCheckpoint& keep) {
  // A node has one checkpoint of each task, and its own attempt comes first.
  if (link_.draining() || own_.contains(keep.task)) return link_.Tell(from, CheckpointKept{keep.task});
  link_.node().Tell(from, Alive{});  // Copying may take long.
  link_.Emit(CopyCheckpoint{link_.run(), keep.task, from, keep.work});
}

void CheckpointCopies::OnDrop(const DropCheckpoint& drop) {
  if (!own_.contains(drop.task)) link_.Emit(RemoveCheckpoint{link_.run(), drop.task, drop.most_work});
}

// Only what has changed is sent, so a holder is kept unless it is lost, or one in another rack has appeared.
void CheckpointCopies::ChooseHolder() {
  next_choice_ = link_.now() + kBetweenChoices;
  std::erase_if(refused_until_, [&](const auto& entry) { return link_.now() >= entry.second; });
  std::vector<NodeId> nodes = link_.Keepers();
  std::erase_if(nodes, [&](NodeId node) { return refused_until_.contains(node); });
  const auto is_near = [&](NodeId node) { return link_.node().SharesRackWith(node); };
  if (!std::ranges::all_of(nodes, is_near)) std::erase_if(nodes, is_near);
  if (holder_ && std::ranges::count(nodes, *holder_) > 0) return;
  holder_ = First(KeyFor(PlacementKey{~std::to_underlying(link_.run())}, link_.self()), nodes);
  unanswered_since_.reset();
  for (auto& [task, own] : own_) own = {.work = own.work, .taken = own.taken, .needs_copy = own.needs_copy};
}

}  // namespace tine::schedule
