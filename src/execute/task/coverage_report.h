#pragma once

#include "execute/task/result.h"

namespace tine {

// For a test, or a task that has summed some tests' coverage. If it has passed, its result then tells the root which of
// its files are to be summed.
Result<> TellRootOfCoverage(TaskResult& result, TaskBlobs& blobs);

}  // namespace tine
