// What a listing says of one run's tests. A cluster makes these where the runs are, and remembers them, so that a
// client need not visit each run. See journal/listing-a-night.md.
#pragma once

#include <set>

#include "base/mutex.h"
#include "net/deadline.h"
#include "tools/report/test_groups.h"

namespace tine {

struct RunDigest {
  // Each test that has not passed, and the few that have been running for longest. For the rest, one case with a
  // `count` stands for all that have one verdict. No `novelty` is set.
  RunTests tests;
  bool may_have_gone_back = false;  // See LiveRun.
};

// Whether there is more to say of its tests than its summary does.
inline bool NeedsDigest(const RunSummary& run) {
  return run.status == RunStatus::kRunning || MayHaveUnpassedTests(run);
}
// Of those that need one, as far as the service has them. If the nodes of more than a few do not answer, those runs go
// in `out_of_reach`. They must not be visited: that takes seconds each, and hundreds of readers would swamp the
// cluster.
std::map<RunId, RunDigest> FetchDigests(RunService& service, std::span<const RunSummary> runs,
                                        std::set<RunId>* out_of_reach = nullptr);
std::map<RunId, RunDigest> FetchDigests(RunService& service, std::span<const RunId> runs,
                                        std::set<RunId>* out_of_reach = nullptr);
// The same, from the run itself.
Result<RunDigest> ReadDigest(RunService& service, const RunSummary& run);

// For inside a node, so it refuses a run whose tests would take much of --memory. Thread-safe.
class DigestMaker {
 public:
  Result<Bytes> Make(RunService& service, RunId run);

 private:
  std::shared_ptr<const TestCases> LastTestsOf(RunService& service, const RunSummary& run);

  Mutex mutex_;
  // Of the run before each, for its time left. With when they are read again.
  std::map<RunId, std::pair<Deadline, std::shared_ptr<const TestCases>>> last_tests_ GUARDED_BY(mutex_);
};

}  // namespace tine
