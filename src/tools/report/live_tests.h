// The tests of a run that may still be going.
#pragma once

#include "tools/report/test_groups.h"

namespace tine {

struct LiveRun {
  Manifest manifest;
  Activity activity;        // Empty once it has ended.
  std::string why_unknown;  // If there is one, nobody can say just now how far it has come, or what has failed.

  // Then a test that had ended counts as waiting or running, until the new lead finds it or runs it again.
  bool may_have_gone_back() const { return !IsFinished(manifest.record.status) && manifest.epoch > Epoch{1}; }
};
Result<LiveRun> ReadLiveRun(RunService& service, RunId id);

// With the root's children that have failed but are not joined yet. kUnavailable if that is unknown.
Result<std::uint64_t> CountFailedTasks(RunService& service, const LiveRun& run);

// All of them, as they stand now, and without the root; or likewise kUnavailable. It sets no `novelty` or `time_left`.
Result<RunTests> ReadCurrentTests(RunService& service, const LiveRun& live);

// Sets those two, as far as the job's earlier runs can be read. `run` must have all its tests.
void CompareWithLastRun(RunService& service, const LiveRun& live, RunTests& run);

// The tests of the job's last run, unless they are more than `most`; and the time left by them.
Result<TestCases> ReadLastTests(RunService& service, const RunSummary& run, std::uint64_t most = UINT64_MAX);
void SetTimeLeft(const LiveRun& live, const TestCases& before, RunTests& run);

// Those that have been running for longest, in that order.
std::vector<const TestCase*> LongestRunning(const TestCases& tests, std::size_t most);

}  // namespace tine
