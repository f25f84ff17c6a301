// The part of Tasks that takes slots from attempts, and gives them back.

#include "compute/schedule/tasks.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kYoungestParked = 500ms;  // A younger task is likely to give up its slot about as soon by itself.
constexpr Duration kLongestParking = 2s;

}  // namespace

Tasks::Parkable Tasks::FindParkable() const {
  Parkable found;
  if (!link_.ticket()->has_preemption() || link_.progress().running == 0) return found;
  for (const auto& [task, claim] : claims_.all()) {
    const Duration age = link_.now() - claim.since;
    if (!claim.is_running() || claim.extra || age < kYoungestParked) continue;
    // One that has outlived its forecast is likely to go on for a while yet.
    const Harm harm{.is_awaited = IsAwaited(task),
                    .is_stuck_here = !CanLeave(task, claim),
                    .left = std::max(claim.expected - age, age / 2)};
    if (found.count++ > 0 && found.harm < harm) continue;
    found.first = task;
    found.harm = harm;
  }
  return found;
}

bool Tasks::CanLeave(const TaskId& task, const Claim& claim) const {
  return CanCheckpoint(claim) && !claim.remake && !task.is_root();
}

void Tasks::ReturnLongParked() {
  for (const auto& [task, since] : std::map(claims_.parked())) {
    if (link_.now() - since < kLongestParking || !CanLeave(task, *FindClaim(task))) continue;
    if (copies_.IsSavedSince(task, since)) Return(task);
  }
}

Effort Tasks::ExpectedOfExtra() const {
  const TaskId task = CriticalUnstarted().value_or(TaskId::Root());
  if (claims_.parked().contains(task)) {
    return {.time = Pace::kLong, .memory_bytes = FindClaim(task)->assignment.memory_bytes};
  }
  Effort effort = forks_.Expected(task);
  const bool has_run = !task.is_root() && !checkpoints_.Locate(task, link_.self()).empty();
  if (has_run && link_.ticket()->has_preemption()) effort.time = std::max(effort.time, Pace::kLong);
  return effort;
}

}  // namespace tine::schedule
