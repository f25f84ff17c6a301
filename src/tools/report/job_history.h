// How a job's tests have fared from run to run. See journal/job-history.md.
#pragma once

#include <set>

#include "tools/client/run_service.h"
#include "tools/report/test_cases.h"

namespace tine {

// One run, or just those of its tests that were asked for.
struct RunTally {
  // Of one test, or of all the seeds of a section.
  struct Unpassed {
    TestVerdict verdict = TestVerdict::kUnfinished;  // The worst.
    std::string error;
    std::string cause;               // The signature of the finding that `error` shows.
    std::set<std::string> findings;  // Those of all its findings, of any seed.
  };

  RunSummary run;
  std::map<TestVerdict, std::size_t> counts;
  std::map<std::string, Unpassed> unpassed;  // By name, or by a glob such as "random-*".
  // Hashes of the names, as in `unpassed`, of all the tests that it had. In order. Nothing, if they have not been read.
  std::optional<std::vector<std::size_t>> names;
  // These two only if tests were asked for. There is a seed if that was just one.
  std::chrono::nanoseconds cpu_time{};
  std::optional<std::uint32_t> seed;
  std::string why_unread;

  std::size_t count(TestVerdict verdict) const { return counts.contains(verdict) ? counts.at(verdict) : 0; }
  std::size_t test_count() const;
  // Those that have a verdict. A waived test has not passed.
  std::size_t ended_count() const { return test_count() - count(TestVerdict::kUnfinished); }
  // The worst of `unpassed`. Null if all have passed.
  const Unpassed* worst() const;
};

// `test` is a test's name, a section's, or a glob; or empty, for all. Of a run that is going on, it reads nothing.
RunTally ReadRunTally(RunService& service, const RunSummary& run, const std::string& test);

// Reads the `names` of those of a job's runs, oldest first, on which FindStreaks depends.
void ReadWhoPassed(RunService& service, std::span<RunTally> runs);

// A test, or a section with seeds, that failed in the last run which gave it a verdict.
struct Streak {
  std::string test;
  const RunTally::Unpassed* latest = nullptr;
  const RunTally* since = nullptr;
  const RunTally* error_since = nullptr;  // From which on it has had its latest error.
  std::size_t run_count = 0;              // Those since then that lacked it, or left it unfinished, are passed over.
  // It passed there; or, if it has never passed, had yet to be added. Null if no run is known to be such.
  const RunTally* before = nullptr;
};

// `runs` are one job's, oldest first. The newest streaks come first.
std::vector<Streak> FindStreaks(std::span<const RunTally> runs);

// Parts runs of one name by their JobKey, oldest first, with the job that has most runs first. A choice of tests that
// was made only once, as by --failed-in, has no history: it is left out, unless there is nothing else.
std::vector<std::vector<RunSummary>> SplitIntoJobs(std::span<const RunSummary> runs);

}  // namespace tine
