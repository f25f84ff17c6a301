#pragma once

#include "tools/replay/saved_run.h"

namespace tine {

// If the two runs gave that task different seeds, and a seed reached it: a sentence that says so, and how to compare
// like with like. With no task, it is about all of theirs.
Result<std::optional<std::string>> DescribeUnlikeSeeds(RunService& service, SavedRun& first, SavedRun& second,
                                                       const std::optional<std::string>& task);

}  // namespace tine
