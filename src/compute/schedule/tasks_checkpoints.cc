// The part of Tasks that deals in checkpoints.

#include "compute/schedule/tasks.h"

#include "base/error_code.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
using State = CheckpointCopies::State;

constexpr Duration kYoungestMoved = 1s;  // A younger task is likely to end sooner than it could be moved.
constexpr Duration kPatienceWithWaiting = 1s;
constexpr Duration kBetweenSavesOfStraggler = 6s;
constexpr Duration kPatienceWithBackup = 24s;  // Its task may be one that leaves the processor idle on any node.

}  // namespace

bool Tasks::MayCheckpoint(const AttemptId& id) {
  return claims_.Find(id) != nullptr && copies_.StateOf(id.task) != State::kCopying;
}

void Tasks::OnCheckpointTaken(const AttemptId& id, Duration work) {
  if (claims_.Find(id) == nullptr) {
    if (lineage_.FindDone(id.task)) copies_.OnDrop({id.task, work});
    return;
  }
  Claim& claim = *claims_.Find(id);
  claims_.SetWork(claim, work);
  const bool has_just_resumed = !claim.assignment.checkpoint_on.empty() && copies_.StateOf(id.task) == State::kNotTaken;
  const bool is_for_preemption = (claim.parked || (has_just_resumed && !claim.assignment.again)) && !link_.draining();
  copies_.OnTaken(id.task, work, !is_for_preemption || work >= CheckpointCopies::kLeastWorkInsured);
  TellOwner({id.task, link_.self(), work});
}

void Tasks::On(NodeId from, const KeepCheckpoint& keep) {
  crew_.Enlist();  // To hear when the run ends.
  copies_.OnKeep(from, keep);
}

void Tasks::On(NodeId from, const CheckpointKept& kept) {
  if (const std::optional<Checkpointed> place = copies_.OnKept(from, kept)) return TellOwner(*place);
  if (kept.work && forks_.IsPending(kept.task))
    checkpoints_.Note({kept.task, from, *kept.work}, /*is_running_there=*/false);
}

void Tasks::OnTurns(const TaskId& task, Duration offered, Duration used) {
  Claim& claim = *claims_.Find(task);
  // What it loses to tasks beside the slots does not make its node slow.
  claim.speed.Observe(offered * link_.options().slots / std::max(link_.node().running, link_.options().slots), used);
  claim.cpu_seen += used;
  claim.worked -= offered - used;
  if (!IsStraggling(task, claim)) return;
  const Time since = *(claim.straggling_since = claim.straggling_since.value_or(link_.now()));
  // It may be long before there is a slot for it elsewhere, so it takes more, ever less often.
  if (claim.checkpoint_asked < link_.now() - std::max(kBetweenSavesOfStraggler, (link_.now() - since) / 3)) {
    claim.checkpoint_asked = link_.now();
    link_.Emit(TakeCheckpoint{claim.serial});
  }
  if (copies_.StateOf(task, since) != State::kNotTaken) link_.NoteCrawling();
}

bool Tasks::IsStraggling(const TaskId& task, const Claim& claim) const {
  if (!claim.is_running() || !CanLeave(task, claim) || link_.peers().live().empty()) return false;
  if (claim.assignment.again && claim.speed.seen() < kPatienceWithBackup) return false;
  const Load& cluster = link_.node().cluster;
  const Duration left = LeftOf(claim.assignment.length, claims_.WorkOf(claim).value_or(0s));
  return IsWorthMoving(left, RelativeSpeed(claim.speed.share(), cluster), cluster);
}

void Tasks::TellOwner(const Checkpointed& place) {
  const NodeId owner = claims_.Find(place.task)->owner;
  if (owner != link_.self()) return reports_.Add(owner, place);
  NoteCheckpoint(place, /*is_running_there=*/place.node == link_.self());
}

void Tasks::NoteCheckpoint(const Checkpointed& place, bool is_running_there) {
  checkpoints_.Note(place, is_running_there);
  forks_.OnCheckpoint(place.task, place.work);
  const Claim* own = FindClaim(place.task);
  if (own != nullptr && own->owner == link_.self() && !own->remake && MustYield(place.task, link_.self())) {
    Stop(place.task);
  }
}

void Tasks::RestartIfBehind(const Checkpointed& place) {
  const Forks::Loan* loan = forks_.FindLoan(place.task);
  if (loan == nullptr || loan->remake) return;
  const Duration known = checkpoints_.MostWorkOf(place.task);
  if (place.work <= std::max(known, loan->worked.value_or(known + (link_.now() - loan->lent)))) return;
  if (loan->node != link_.self()) return forks_.Revoke(place.task);
  const Claim* own = FindClaim(place.task);
  if (own == nullptr || !CanCheckpoint(*own)) return;
  FailAttempt(place.task, {ErrorKind::kUnavailable, "a later checkpoint has been found", ErrorCode::kGaveWay});
}

bool Tasks::MustYield(const TaskId& task, NodeId node) {
  const Forks::Loan* loan = forks_.FindLoan(task);
  if (loan == nullptr || loan->node == node || loan->remake) return false;
  if (checkpoints_.IsBehind(task, loan->node, node)) forks_.MoveLoan(task, node);
  return checkpoints_.IsBehind(task, node, loan->node);
}

std::vector<Checkpointed> Tasks::CheckpointsFor(const TaskId& recalled) const {
  std::vector<Checkpointed> places;
  for (const auto& [task, work] : link_.options().checkpoints(link_.run())) {
    if (task.is_root() ? recalled.is_root() : task.Parent() == recalled) places.push_back({task, link_.self(), work});
  }
  return places;
}

Assignment Tasks::WithCheckpoint(const Lineage::Family& family, Assignment child, NodeId borrower) const {
  child.checkpoint_on = checkpoints_.Locate(family.ChildId(child.index), borrower);
  return child;
}

bool Tasks::CanCheckpoint(const Claim& claim) const {
  return link_.ticket()->has_checkpoints() && claim.forked == 0 &&
         (claim.phase == Claim::Phase::kRunning || claim.phase == Claim::Phase::kFetching);
}

void Tasks::MoveTasksAway() {
  std::vector<TaskId> moving;
  for (const auto& [task, claim] : claims_.all()) {
    if (!CanCheckpoint(claim) || link_.now() - claim.since < kYoungestMoved) continue;
    if (claim.checkpoint_asked < link_.node().draining_since) {
      claims_.Find(task)->checkpoint_asked = link_.now();
      link_.Emit(TakeCheckpoint{claim.serial});
    } else if (claim.owner != link_.self() && !claim.remake &&
               copies_.StateOf(task, claim.checkpoint_asked) == State::kCopied) {
      moving.push_back(task);
    }
  }
  for (const TaskId& task : moving) Return(task);
}

bool Tasks::IsSavedSinceDraining(const TaskId& task, const Claim& claim) const {
  return claim.checkpoint_asked >= link_.node().draining_since && copies_.IsSavedSince(task, claim.checkpoint_asked);
}

bool Tasks::IsSaving() const {
  return reports_.OwesCheckpoint() || std::ranges::any_of(claims_.all(), [&](const auto& entry) {
           const auto& [task, claim] = entry;
           // It may be waiting for its stdin.
           if (claim.phase == Claim::Phase::kFetching &&
               link_.now() - link_.node().draining_since > kPatienceWithWaiting &&
               copies_.StateOf(task) != State::kCopying) {
             return false;
           }
           return CanCheckpoint(claim) && link_.node().draining_since - claim.since >= kYoungestMoved &&
                  !IsSavedSinceDraining(task, claim);
         });
}

bool Tasks::IsRootCheapToMove() const {
  const TaskId task = TaskId::Root();
  const Claim* root = FindClaim(task);
  if (root == nullptr || root->remake || !link_.ticket()->has_checkpoints()) return false;
  if (root->forked == 0) return IsSavedSinceDraining(task, *root);
  // What it has done since its first fork would be done again.
  return root->phase == Claim::Phase::kAwaiting && root->join.first_child == 0 &&
         link_.now() - root->since >= kYoungestMoved && copies_.StateOf(task) != State::kCopying;
}

}  // namespace tine::schedule
