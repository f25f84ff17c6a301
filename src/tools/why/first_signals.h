#pragma once

#include "tools/why/trials.h"

namespace tine {

// Replays the two on this host, and sets the diagnosis's time and signals. If it cannot, a note says why, unless the
// program has no signals at all.
void AddFirstSignals(RunService& service, const Trial& good, const Trial& bad, Diagnosis& diagnosis);

}  // namespace tine
