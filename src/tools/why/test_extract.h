#pragma once

#include "tools/why/rerun_job.h"

namespace tine {

// Makes a finished run that has only that test, in `home`. It executes the test with the values that were logged, and
// is kAbort unless that gives the verdict and the files of the record.
Result<RunId> MakeRunOfOneTest(RunService& keeper, RunId run, const std::string& test, RunService& home,
                               const std::stop_token& stop);

}  // namespace tine
