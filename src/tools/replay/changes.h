// The bytes in which two memories differ: what a join changed, or where two runs part.
#pragma once

#include "tools/replay/past_memory.h"

namespace tine {

// A stretch of memory that starts and ends with a byte that differs, and has no long run of equal ones.
struct Change {
  Address address = 0;
  std::string name;  // Of that address.
  Bytes before;
  Bytes after;
};

struct Changes {
  std::vector<Change> first;
  bool more = false;  // The search stopped here, since each further block may cost running a task.
};

// What the join did to the joining task's memory.
Result<Changes> ChangesOfStep(PastRun& past, StepNumber step, std::size_t most);
// How the joining task's memory after this step differs between two runs, in which it must be the same task. What the
// join itself brought comes first.
Result<Changes> ChangesBetweenRuns(PastRun& first, PastRun& second, StepNumber step, std::size_t most);

// The first step that is not the same in both lists. It may be one that only one of them has.
std::optional<StepNumber> FirstDifference(std::span<const Step> first, std::span<const Step> second);

}  // namespace tine
