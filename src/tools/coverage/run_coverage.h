// Which of a run's files are its coverage, and what that is compared with.
#pragma once

#include "execute/task/coverage_sum.h"
#include "tools/client/run_service.h"
#include "tools/report/test_cases.h"

namespace tine {

// The files that passing tests of a list have left, coverage or not, in the order in which they are quickest to read.
struct TestsFile {
  std::size_t test;  // A place in `tests`.
  FileRef contents;
};
std::vector<TestsFile> FilesOfPassedTests(const RunRecord& record, const TestCases& tests);

// Of some runs that have ended, added up. For a list, that is what its passing tests covered, also if it was aborted.
struct CoverageOfRuns {
  static Result<CoverageOfRuns> Read(RunService& service, std::span<const RunSummary> runs);

  std::vector<RunSummary> runs;  // Those that have any.
  CoverageSum sum;
};

// For each run, the baseline that it was submitted with; or else its job's last run before any of these that has an
// answer. One that has been removed, or that the user may not read, is passed over.
Result<std::vector<RunSummary>> UsualBaselinesOf(RunService& service, std::span<const RunSummary> runs);

}  // namespace tine
