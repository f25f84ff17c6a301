// What a person is told about the end of a run.
#pragma once

#include <string>

#include "run/manifest.h"

namespace tine {

// What happened and where; then, on a line of its own, what to do.
std::string DescribeConflict(const Conflict& conflict);

// Of a run that failed or had a conflict.
std::string DescribeCause(const RunRecord& record);

// A line with the run's id, status and safety, or the reason why it has no answer.
std::string DescribeOutcome(const Manifest& manifest);

}  // namespace tine
