// How long a running list will go on. A figure that may be far out is worse than none. See journal/time-left.md.
#pragma once

#include "tools/report/test_cases.h"

namespace tine {

struct ListPace {
  std::uint64_t busy_slots = 0;  // Tiny tests are lent in batches, so far more than this may be shown as running.
  std::chrono::nanoseconds age{};
};

// Each test is taken to need as long as it did `before`, scaled as those that have ended were; or else the mean of its
// section. That work is divided by the busy slots, and also by the rate at which work has been done so far. Nothing if
// those two differ by more than a factor of two, if some test has no such time, or if one is overdue by more than the
// rest should take.
std::optional<std::chrono::nanoseconds> EstimateTimeLeft(const TestCases& tests, const TestCases& before,
                                                         const ListPace& pace);

}  // namespace tine
