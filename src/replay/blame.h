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

// In order, the steps inside `task` that brought a write to a byte of `places`. Every child that has joins of its own
// is executed, since its result says nothing of a write that was dropped, undone or freed somewhere below it.
Result<std::vector<Blame>> FindBlame(PastRun& past, const TaskId& task, std::span<const Range> places);

}  // namespace tine
