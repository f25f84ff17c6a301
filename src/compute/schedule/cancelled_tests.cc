// The parts of Forks and Tasks that put a cancelled test's result in place of its own. Such a test is given one grant,
// which no test can ask for. So it is another try, and all that tells tries apart leaves out the results of the first.

#include "compute/schedule/tasks.h"

namespace tine::schedule {

bool Forks::Cancel(std::uint32_t test) {
  const TaskId task = TaskId::Root().Child(test);
  if (cancelled_.contains(test)) return true;
  Fork* fork = Find(task);
  if (lineage_.FindDone(task)) return false;
  if (fork != nullptr && !boost::icl::contains(fork->unfinished, fork->IndexOf(task))) return false;
  cancelled_.insert(test);
  if (fork != nullptr) GrantToCancelled(*fork);
  return true;
}

void Forks::GrantToCancelled(Fork& fork) {
  if (!fork.family->id.parent.is_root() || fork.family->id.first_child != 0) return;
  for (const std::uint32_t test : cancelled_) {
    if (test < fork.count) fork.grants[test] = {Range()};
  }
}

std::vector<TaskId> Forks::ListCancelledToRun() const {
  std::vector<TaskId> tasks;
  for (const std::uint32_t test : cancelled_) {
    TaskId task = TaskId::Root().Child(test);
    const Fork* fork = Find(task);
    if (fork == nullptr || !boost::icl::contains(fork->unfinished, fork->IndexOf(task)) || IsPausing(task)) continue;
    tasks.push_back(std::move(task));
  }
  return tasks;
}

Forks::Lent Forks::TakeBack(const TaskId& task) {
  if (const auto loan = loans_.extract(task)) NoteEnd(task, loan.mapped(), Span::Kind::kStopped);
  if (!boost::icl::contains(Find(task)->pending, Find(task)->IndexOf(task))) Requeue(task);
  return LendHere(task);
}

// It takes no time, so it waits for no slot. A worker that has the first try is told to stop once it has ended.
void Tasks::StartCancelled() {
  for (const TaskId& task : forks_.ListCancelledToRun()) {
    const Claim* claim = claims_.Find(task);
    if (claim != nullptr && claim->serial != 0 && !claim->assignment.grants.empty()) continue;
    if (claim != nullptr) Stop(task);
    StartLent(forks_.TakeBack(task), Seat::kSlot);
  }
}

}  // namespace tine::schedule
