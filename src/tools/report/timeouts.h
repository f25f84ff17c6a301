// What sets a test that timed out apart from one that failed.
#pragma once

#include "execute/judge/time_of_timeout.h"
#include "tools/report/test_cases.h"

namespace tine {

inline std::optional<std::uint64_t> SimulatedTimeOf(const TestCase& test) {
  return test.timed_out ? TimeOfTimeoutIn(test.reason()) : std::nullopt;
}

// Those of two jobs are never one group: their reasons are alike whatever their causes.
inline JobKey OwnerOfGroup(TestVerdict verdict, const RunSummary& run) {
  return verdict == TestVerdict::kTimeout ? run.job_key() : JobKey{};
}

}  // namespace tine
