// The answers of the root's children, as they are saved for an abort.
#pragma once

#include "compute/schedule/forks.h"
#include "runs/run/salvage.h"

namespace tine::engine {

// For LedRun::ListQuickAnswers.
std::vector<schedule::Finished> QuickAnswersOf(std::span<const schedule::StartedChild> children,
                                               const schedule::Indexes& joined);

// Of a child that was run a second time, only that answer counts.
void DropFirstTries(std::map<TaskId, schedule::Answer>& answers);

// What LedRun::Gather gives where the root has not begun, but with no engine. `blobs` has all that they name.
Salvage SalvageOfAnswers(std::span<const schedule::Finished> answers, std::unique_ptr<BlobSource> blobs);

}  // namespace tine::engine
