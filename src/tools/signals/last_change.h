#pragma once

#include "execute/dwarf/backtrace.h"
#include "tools/signals/sampler.h"
#include "tools/signals/timeline.h"

namespace tine {

// As a waveform would show it: between the values after the last evaluations of two times.
struct LastChange {
  std::uint64_t time = 0;
  std::uint64_t first_evaluation = 0;  // Of that time, which the task may have had more than once.
  std::uint64_t last_evaluation = 0;
  std::optional<Bytes> old_value;  // Nothing, if it has had its value since the first time.
  Bytes new_value;
  std::vector<StackFrame> store;  // That made the change, if one was seen. None is, to what only tracing works out.
  bool is_in_evaluation = true;   // That store.
};

// It searches the stretches up to `when`, the latest first, on all of this host's cores.
Result<LastChange> FindLastChange(TaskTimeline& timeline, const ChosenModel& model, const Signal& signal,
                                  const When& when);

}  // namespace tine
