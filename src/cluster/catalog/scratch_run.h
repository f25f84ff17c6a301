#pragma once

#include "cluster/catalog/run_entry.h"
#include "runs/run/replay_name.h"

namespace tine {

// It only repeats another run, whose purge it must not outlast. So it is purged as it is removed, and never in the bin.
inline bool IsScratchRun(const RunEntry& entry) {
  return entry.spec.excerpt || (entry.level >= kLevelOfEvidence && IsReplay(entry.spec));
}

}  // namespace tine
