#include "tools/replay/task_end.h"

#include "runs/run/cancellations.h"

namespace tine {

Result<bool> HasEndedInRun(const PastRun& past, const TaskId& task) {
  SavedRun& saved = past.saved();
  if (task.depth() > 0 && past.log().chains().contains(CancellationChainOf(task.AncestorAt(1).number()))) return false;
  if (IsAnswer(saved.manifest().record.status) || saved.StepOf(task)) return true;
  if (task.depth() == 0) return false;
  const std::uint32_t child = task.AncestorAt(1).Name().number();
  return std::ranges::any_of(TRY(ReadLeftovers(saved.manifest().record, saved)), [&](const Leftover& each) {
    return child - each.first < each.count && (each.verdict != Leftover::Verdict::kUnfinished || !each.reason.empty());
  });
}

}  // namespace tine
