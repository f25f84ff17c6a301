// The answers of the root's children, as they are saved for an abort.
#pragma once

#include "compute/engine/child_states.h"
#include "compute/schedule/forks.h"
#include "runs/run/salvage.h"

namespace tine::engine {

// Whether all that an abort would keep of it is small, and in the result itself. Any other is saved in a pack.
bool IsQuickAnswer(const TaskResult& result);
// Only what a verdict needs, with the text if it IsQuickAnswer.
TaskResult VerdictOf(const TaskResult& result);

// For LedRun::ListQuickAnswers. `read_large` gives only results of which IsQuickAnswer is true.
std::vector<schedule::Finished> QuickAnswersOf(std::span<const schedule::StartedChild> children,
                                               const schedule::Indexes& joined, const ReadLargeResult& read_large);

// Of a child that was run a second time, only that answer counts.
void DropFirstTries(std::map<TaskId, schedule::Answer>& answers);

// What LedRun::Gather gives where the root has not begun, but with no engine. `blobs` has all that they name.
Salvage SalvageOfAnswers(std::span<const schedule::Finished> answers, std::unique_ptr<BlobSource> blobs);

}  // namespace tine::engine
