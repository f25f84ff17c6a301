// The part of Tasks that starts and stops StandIns.

#include "compute/schedule/tasks.h"

namespace tine::schedule {

void Tasks::StartStandIns() {
  if (!stand_ins_.has_makers() || !claims_.IsAnyFetching() || link_.draining()) return;
  const auto is_queued = [&](const auto& entry) { return FindClaim(entry.first)->phase == Claim::Phase::kQueued; };
  std::uint32_t busy = link_.node().busy_slots + std::ranges::count_if(stand_ins_.under_way(), is_queued);
  const Lineage::Family* family = nullptr;
  const auto is_worth_running = [&](const TaskId& origin, std::size_t blobs) {
    family = stand_ins_.FamilyIfWorthRunning(origin, blobs);
    return family != nullptr;
  };
  while (std::max<std::size_t>(busy, stand_ins_.under_way().size()) < link_.options().slots) {
    const std::optional<TaskId> task = fetches_.WithdrawLastGuesses(is_worth_running);
    if (!task) return;
    if (FindClaim(*task) != nullptr || forks_.FindLoan(*task) != nullptr || !stand_ins_.Begin(*task)) continue;
    const Assignment child{.index = task->number() - family->id.first_child, .again = true};
    Undertake(*family, child, link_.self(), /*remake=*/true);
    link_.Stir();
    ++busy;
  }
}

// Nothing may come to depend on one: it would ask for blobs that have been retired, or fork children of its own.
void Tasks::StopLateStandIns() {
  std::vector<TaskId> late;
  for (const auto& [task, since] : stand_ins_.under_way()) {
    if (stand_ins_.IsOverdue(task) || FindClaim(task)->forked > 0) late.push_back(task);
  }
  for (const TaskId& task : late) {
    stand_ins_.GiveUp(task);
    Stop(task);
  }
}

}  // namespace tine::schedule
