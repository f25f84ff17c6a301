#pragma once

#include "cluster/catalog/run_entry.h"
#include "runs/run/replay_name.h"

namespace tine {

// It only repeats another run, whose purge it must not outlast. So it is purged as it is removed, and never in the bin.
// A replay with a trail is not one: its user has asked to keep it.
inline bool IsScratchRun(const RunEntry& entry) {
  if (entry.spec.trail_bytes != 0) return entry.spec.excerpt.has_value();
  return entry.spec.excerpt || (entry.level >= kLevelOfEvidence && IsReplay(entry.spec)) ||
         (entry.level >= kLevelOfCommands && IsTrial(entry.spec));
}

// Nobody wants it but the command that submitted it, which removes it unless it is killed.
inline bool IsTransientReplay(const RunEntry& entry) { return IsScratchRun(entry) && !entry.spec.excerpt; }

}  // namespace tine
