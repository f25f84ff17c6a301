#pragma once

#include "tools/cli/console.h"
#include "tools/replay/past_run.h"

namespace tine {

// Lets a person go forward and back through a run's steps, from `step`, with commands on stdin. Returns at "quit", or
// at the end of stdin.
void StepThrough(PastRun& past, StepNumber step, Console& console);

}  // namespace tine
