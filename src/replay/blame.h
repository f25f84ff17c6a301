#pragma once

#include "replay/past_run.h"

namespace tine {

// A step whose child wrote a place, itself or by merging from its own children.
struct Blame {
  enum class Effect : std::uint8_t { kMerged, kReduced, kConflicted };
  StepNumber step = 0;
  TaskId task;
  Effect effect = Effect::kMerged;
};

std::string_view ToString(Blame::Effect effect);

// In order, the steps inside `task` that brought a write to a byte of `place`. A child that has joins of its own is
// looked into, which costs executing it, unless its result shows that it left the place alone. So what a child's
// children wrote to memory that it then freed is found only by naming that child.
Result<std::vector<Blame>> FindBlame(PastRun& past, const TaskId& task, Range place);

}  // namespace tine
