// Where a task failed: the point at which it wrote its first error. No time that it printed is read.
#pragma once

#include "tools/signals/timeline.h"

namespace tine {

struct FirstError {
  When when;                 // The task's end, unless an evaluation ended with the error written, or after it.
  bool has_gone_on = false;  // Another began.
  bool is_before_evaluations = false;  // Then `when` is after the first.
  std::string doubt;                   // Why the error's point cannot be told, if so.
};

// For a test of a list, that is the earliest line of its text and logs that is a finding, and is not waived unless all
// are. For another task that has failed, it is the first of a simulator's errors in its own text.
Result<FirstError> FindFirstError(SavedRun& saved, const TaskId& task, TaskTimeline& timeline);

}  // namespace tine
