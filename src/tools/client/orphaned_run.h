// Rule 17 for a run in TINE_HOME whose process has died: the next command that wants it ends it from what was saved.
#pragma once

#include "tools/client/home.h"

namespace tine {

// For a run that has no host. Returns its last manifest, which is of a finished run. If that cannot be saved yet, as on
// a full disk, its reason says so, and the next call tries again.
Result<Manifest> EndOrphanedRun(Home& home, RunId run);
// Removes any run that has no host, and lets no such ending bring it back.
Result<> RemoveUnhostedRun(Home& home, RunId run);
// See RunService::Keep. Nor does this bring back a run that is being removed.
Result<> KeepDiagnosis(Home& home, RunId run, const Diagnosis& diagnosis);

}  // namespace tine
