// Where a test failed, if it went on after that, as it does after a UVM_ERROR.
#pragma once

#include "tools/signals/timeline.h"

namespace tine {

// The time that a simulator's error gives for itself, as in "UVM_ERROR a.sv(7) @ 1.5 ns:" or "[1500] %Error", in steps
// of 10^`time_exponent` s. A whole number with no unit is taken for steps, which is what %t prints by default.
std::optional<std::uint64_t> TimeInError(std::string_view line, std::int32_t time_exponent);

// That of a failed task's first error. Nothing if it has none, or if the task ended at that time or before.
Result<std::optional<std::uint64_t>> TimeOfEarlyError(SavedRun& saved, const TaskId& task, TaskTimeline& timeline);

}  // namespace tine
