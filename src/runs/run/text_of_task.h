#pragma once

#include "runs/run/manifest.h"

namespace tine {

// Like ReadText for that task, but also for a run of a list, whose tests' text is among their files. There the root's
// is followed by each test's stdout and then its stderr, and a test's descendants have none apart from the test's.
// The record of a run that is going on has no test's text; see RunService::FetchTestLogs.
Result<> ReadTextOfTask(const Manifest& manifest, BlobSource& source, const TaskId& task, const TextVisitor& visit);

}  // namespace tine
