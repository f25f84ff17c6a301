// Decides who makes again what a run's trail lacks: this host if that is little, and otherwise the cluster.
#pragma once

#include "tools/cli/console.h"
#include "tools/replay/past_run.h"

namespace tine {

// A task, up to its join of one child, or else to its end.
struct Destination {
  TaskId task;
  std::optional<std::uint32_t> last_child;
};

// Does a command's work, or the part of it that a trail can spare. After an error it may be called again.
using PastWork = std::function<Result<>(PastRun& past)>;

// Returns a PastRun once `work` has succeeded. If `work` would execute more than a few tasks, and `cluster_folder` is
// not empty, the cluster first makes an Excerpt that reaches the destination. Without `work`, it prepares for executing
// the task here and reading any of its memory.
Result<std::unique_ptr<PastRun>> OpenPast(SavedRun& saved, const std::string& cluster_folder,
                                          const Destination& destination, Console& console, PastWork work = {});

}  // namespace tine
