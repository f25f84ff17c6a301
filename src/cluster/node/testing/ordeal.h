#pragma once

#include "cluster/node/testing/simulated_cluster.h"

namespace tine::simulation {

// Runs random jobs under random clean faults, with the site's etcd. It reports a breach if a client is ever told a
// second answer, or that an acknowledged run does not exist; and unless, once the faults have stopped:
// - each job has finished, and was aborted only if it was cancelled or its input log can have been lost;
// - each answer is what a serial run gives from the saved input log, and is still there;
// - three whole copies of each are on the disks that its entry names, and every node has freed all else.
// FaultBudget keeps the faults inside what is promised.
void RunOrdeal(SimulatedCluster& cluster);

// The same, but mostly with etcd on the nodes, and with a few of the Faults as well. Some of them never end, and all
// the above must hold while they last. Then new jobs must be quick, and two more nodes are lost and repaired around.
void RunUncleanOrdeal(SimulatedCluster& cluster);
// Likewise, with the further kinds of Fault.
void RunFurtherOrdeal(SimulatedCluster& cluster);
// Likewise, with the one kind that neither of those draws.
void RunOldConfigurationOrdeal(SimulatedCluster& cluster);

}  // namespace tine::simulation
