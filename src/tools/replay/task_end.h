#pragma once

#include "tools/replay/past_run.h"

namespace tine {

// False if the task is still running, or was stopped by a cancel or an abort. Run again, it may then go on for ever.
Result<bool> HasEndedInRun(const PastRun& past, const TaskId& task);

}  // namespace tine
