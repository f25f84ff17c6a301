#pragma once

#include "tools/replay/omissions.h"
#include "tools/replay/saved_run.h"

namespace tine {

struct RerunOptions {
  std::optional<StepNumber> last_step;  // By default, every step is compared, and then the outcome.
  std::uint64_t trail_bytes = 0;        // If not 0, a rerun that matches stays, as a run of its own with such a trail.
};

struct RerunOutcome {
  std::optional<std::string> mismatch;  // The first step at which the execution and the record part, and how.
  std::optional<RunId> kept;
  Omissions omissions;
};

// Has `service` execute the saved run again, from its program, inputs and input log alone, and compares the steps with
// the record. It stops as soon as it sees a mismatch. `service` may be the one that keeps the saved run. Of `watcher`,
// only the progress and the stop are used.
Result<RerunOutcome> Rerun(SavedRun& saved, RunService& service, const RerunOptions& options, const Watcher& watcher);

// Has `cluster` execute the saved run as far as `end`, as an Excerpt, and returns the manifest of that. Nothing is left
// of it if this fails or is stopped. Nothing is compared, since a trail is checked when it is read.
Result<Manifest> MakeExcerpt(SavedRun& saved, RunService& cluster, Milestone end, const Watcher& watcher);

}  // namespace tine
