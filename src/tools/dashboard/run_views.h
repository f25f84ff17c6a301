// What the page shows of one run. Each is bounded, since it is made inside a node.
#pragma once

#include "tools/client/run_service.h"
#include "tools/report/json.h"

namespace tine {

// Its result so far, its progress and tests, what it is waiting for, and its timeline.
Result<Json> RunView(RunService& service, RunId run);

// A page of its steps, or of those that failed, after the first `skip`.
Result<Json> StepsView(RunService& service, RunId run, bool only_failed, std::size_t skip);

// The start of what a task and its descendants wrote; or the end of a listed test's text, where its verdict is.
Result<Json> TextView(RunService& service, RunId run, const TaskId& task);

// A test's verdict and error, or any other task's, and the ends of its logs.
Result<Json> TestView(RunService& service, RunId run, const TaskId& task);
// The commands that can look into that task.
Result<Json> VerbsView(RunService& service, RunId run, const TaskId& task);

}  // namespace tine
