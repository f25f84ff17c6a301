// Reaching one test of a list whose run is going on.
#pragma once

#include "runs/run/text_of_task.h"
#include "tools/cli/console.h"
#include "tools/replay/saved_run.h"

namespace tine {

// What --task means, where it must be a test of the run's list. The error names it.
Result<TestInList> FindListedTest(RunService& service, const Manifest& manifest, const std::string& word);

// As SavedRun::Open; but if `task` is or is within a test of a list, the run need not have ended. It then has only that
// test, as if it had been aborted just now.
Result<std::unique_ptr<SavedRun>> OpenRunOfTask(RunService& service, RunId run, const std::optional<std::string>& task,
                                                const SavedRun* neighbour = nullptr);

// Returns once that is safe, and as a rule once `tine tests` shows it. False if the test had ended.
Result<bool> CancelTest(RunService& service, RunId run, const TestInList& test);

}  // namespace tine
