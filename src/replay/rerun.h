#pragma once

#include "replay/saved_run.h"

namespace tine {

// The first step at which an execution and the record part, and how.
struct Mismatch {
  std::string description;
};

// Has `service` execute the saved run again, from its program, inputs and input log alone, and compares the steps with
// the record: the first `last_step` of them, or else all, and then the outcome. It stops as soon as it sees a mismatch,
// and leaves no run behind. `service` may be the one that keeps the saved run. Only `watcher`'s progress and stop are
// used.
Result<std::optional<Mismatch>> Rerun(SavedRun& saved, RunService& service, std::optional<StepNumber> last_step,
                                      const Watcher& watcher);

}  // namespace tine
