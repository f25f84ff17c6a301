// How the tests of a run's list have ended. It reads none of their logs.
#pragma once

#include "execute/task/test_list.h"
#include "runs/run/record.h"

namespace tine {

struct TestOutcome {
  // A run that is going on tells only of the tests that its root has joined, which it does in their order. One that was
  // cancelled is kUnfinished, with a reason.
  enum class Verdict : std::uint8_t { kUnfinished, kPassed, kFailed, kTimeout };

  Verdict verdict = Verdict::kUnfinished;
  std::string reason;  // Its first line stands alone, and has the simulator's first error if there was one.
  std::chrono::nanoseconds cpu_time{};
  bool is_repeat = false;  // See TestEnd.
  Findings findings;       // Empty if earlier rules judged it.
};

// One for each of `list.tests`.
Result<std::vector<TestOutcome>> ReadTestOutcomes(const RunRecord& record, const TestList& list, BlobSource& source);

}  // namespace tine
