// What the page shows of tests that have names. Each is bounded, since it is made inside a node.
#pragma once

#include "base/mutex.h"
#include "net/deadline.h"
#include "tools/report/json.h"
#include "tools/report/live_tests.h"

namespace tine {

// Every test of a run, and its failures in groups. Null if they have no names, or are too many.
Result<Json> TestsView(RunService& service, const LiveRun& live);

// Nothing, unless the task is one of those.
Result<std::optional<TestCase>> FindTest(RunService& service, const LiveRun& live, const TaskId& task);

// The groups of failed tests of many runs. A run that has ended is read once. Thread-safe.
class NightOfTests {
 public:
  // An object, by runs' ids. It reads for about a second, and leaves the other runs to later calls. Those that have
  // not been read are null.
  Json View(RunService& service, std::span<const RunSummary> runs);
  // Likewise, how far the runs that are going on have come. Those that were asked longest ago are asked again.
  Json ViewRunning(RunService& service, std::span<const RunSummary> runs);

 private:
  void ReadSome(RunService& service, std::span<const RunSummary> runs) REQUIRES(mutex_);

  Mutex mutex_;
  std::map<RunId, std::string> groups_ GUARDED_BY(mutex_);                 // As JSON.
  std::map<RunId, std::pair<Deadline, Json>> running_ GUARDED_BY(mutex_);  // With when each was asked.
  std::size_t bytes_ GUARDED_BY(mutex_) = 0;
};

// Gives one key to the groups in its two views that have one error, by the evidence of all their runs.
void ShareKeys(Json& ended, Json& running);

}  // namespace tine
