// What a person is told about the end of a run.
#pragma once

#include <string>

#include "run/manifest.h"

namespace tine {

// What happened and where; then, on a line of its own, what to do.
std::string DescribeConflict(const Conflict& conflict);

// The conflict, failure or reason, if there is one; then a line with the run's id, status and safety.
std::string DescribeOutcome(const Manifest& manifest);

}  // namespace tine
