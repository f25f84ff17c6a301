// Tests that failed in the same way, and which of them are new.
#pragma once

#include "execute/judge/signature.h"
#include "tools/client/run_service.h"
#include "tools/report/test_cases.h"

namespace tine {

// A run, with some or all of its tests.
struct RunTests {
  RunSummary run;
  TestCases tests;
  std::optional<std::chrono::nanoseconds> time_left;  // An estimate.
};

// Whether it has ended, and has tests with names, of which some may not have passed. A run that is ok can have.
bool MayHaveUnpassedTests(const RunSummary& run);
// Only those, and any that no longer need their waivers.
Result<RunTests> ReadUnpassedTests(RunService& service, const RunSummary& run);

// Some jobs' last finished runs before some times.
class LastRuns {
 public:
  using Time = std::chrono::milliseconds;

  static Result<LastRuns> List(RunService& service, std::vector<std::pair<JobKey, Time>> before);
  // Each listing may read every run that is kept, so a night asks once for all of its own.
  static Result<LastRuns> Before(RunService& service, std::span<const RunSummary> runs);
  // For one of those pairs. Null if there is none.
  const RunSummary* Find(JobKey job, Time before) const;

 private:
  std::map<std::pair<JobKey, Time>, RunSummary, std::greater<>> runs_;
};

// Sets each failure's `novelty`, by its run's baseline, or else by the last earlier run of its job that did not leave
// its section unfinished, or end before forking it, and was no gate's. A test is old only if each of its findings is.
// If there is none, or on an error, it stays unknown.
// `listed` may be LastRuns::Before of these runs, and of any others.
Result<> MarkNewFailures(RunService& service, std::span<RunTests> runs, const LastRuns* listed = nullptr,
                         bool is_for_gate = false);

// After MarkNewFailures: whether --fail-on new lets a list's tests through.
bool HasNothingNew(const TestCases& tests);

struct TestGroup {
  struct Member {
    const RunSummary* run;
    const TestCase* test;
  };

  TestVerdict verdict = TestVerdict::kFailed;
  std::string signature;
  std::vector<Member> members;  // The new ones come first.
  std::size_t new_count = 0;
  bool is_new_error = false;  // The last run of none of its jobs had it.
  bool is_old_error = false;  // One had. It is neither if no member could be compared.
};

// Of the tests that failed or timed out, by their signatures. New errors come first, and then larger groups.
std::vector<TestGroup> GroupFailedTests(std::span<const RunTests> runs);

// Of a test that has a `failure`: its `new_error`, or else the first line of its reason.
std::string FirstErrorOf(const TestCase& test);
void AddFirstErrors(const TestCases& tests, Signatures& signatures);

}  // namespace tine
