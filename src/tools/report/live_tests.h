// The tests of a run that may still be going.
#pragma once

#include "tools/report/test_groups.h"

namespace tine {

// All of them, as they stand now, and without the root. It sets no `novelty` and no `time_left`.
Result<RunTests> ReadCurrentTests(RunService& service, const Manifest& manifest);

// Sets those two, as far as the job's earlier runs can be read. `run` must have all its tests.
void CompareWithLastRun(RunService& service, RunTests& run);

// Each test is taken to need as long as it did `before`, or else as the mean of all that are known; and as many to run
// at once as do now. Nothing if no time is known, or if all that are left have outlasted theirs.
std::optional<std::chrono::nanoseconds> EstimateTimeLeft(const TestCases& tests, const TestCases& before);

// Those that have been running for longest, in that order.
std::vector<const TestCase*> LongestRunning(const TestCases& tests, std::size_t most);

}  // namespace tine
