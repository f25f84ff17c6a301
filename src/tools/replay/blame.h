#pragma once

#include "tools/replay/past_run.h"

namespace tine {

// A step whose child wrote a place, itself or by merging from its own children.
struct Blame {
  enum class Effect : std::uint8_t { kMerged, kReduced, kConflicted };
  StepNumber step = 0;
  TaskId task;
  Effect effect = Effect::kMerged;
};

std::string_view ToString(Blame::Effect effect);

struct BlamedPlace {
  using Reader = std::function<Result<>(Address address, MutableByteView bytes)>;

  std::vector<Range> at_end;  // Its bytes after the last join.
  // Its bytes in any memory, or kBadInput if it has none there. Empty if it is behind no pointer.
  std::function<Result<std::vector<Range>>(const Reader&)> follow;
};

// Each in the order of the steps.
struct Blames {
  std::vector<Blame> of_place;  // Wrote a byte that the place had just before that step, or just after.
  // Wrote only bytes that it had later. Nothing recorded says whether their block was moved there, or freed and reused.
  std::vector<Blame> of_later_bytes;
};

// The steps inside `task` that brought a write to the place. Every child that has joins of its own is executed, since
// its result says nothing of a write that was dropped, undone or freed somewhere below it.
Result<Blames> FindBlame(PastRun& past, const TaskId& task, const BlamedPlace& place);

}  // namespace tine
