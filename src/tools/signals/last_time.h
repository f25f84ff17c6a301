// Two tests are compared after the last evaluation of each time. But one that ends at a time may not have come so far.
#pragma once

#include "tools/signals/parting.h"

namespace tine {

// For a parting at a time at which a test ends: compares the two again after as many of that time's evaluations as both
// began, and puts that in place of its differences. `signals` are paired.
Result<> CompareLastTime(const std::array<ComparedTest, 2>& tests, const std::array<std::vector<Signal>, 2>& signals,
                         Parting& parting);

}  // namespace tine
