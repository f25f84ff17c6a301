#pragma once

#include "cluster/node/testing/simulated_cluster.h"

namespace tine::simulation {

// Goes beyond what is promised: while jobs end and members of etcd are away, any number of disks are emptied, and an
// impatient administrator has etcd start over. Runs may be lost, but it is a breach if one gets a second answer, or if
// one whose results are still on some disk is denied, or is not served again once all the nodes are back.
void RunCatastrophe(SimulatedCluster& cluster);

}  // namespace tine::simulation
