#pragma once

#include "node/testing/simulated_cluster.h"

namespace tine::simulation {

// Runs random jobs under random faults, and reports a breach unless, once the faults have stopped:
// - each job has finished, and was aborted only if it was cancelled or disks were lost;
// - each answer is what a serial run gives from the saved input log, and is still there;
// - repair has left three copies of each, and every node has freed all else.
// At most two nodes lose their disks, which is all that the promises allow.
void RunOrdeal(SimulatedCluster& cluster);

}  // namespace tine::simulation
