#pragma once

#include "cluster/catalog/placement.h"
#include "cluster/config/config.h"
#include "cluster/health/verdict.h"

namespace tine {

// What follows from the configuration, the rosters and the verdicts. Nobody is silent in it.
ClusterView ViewOf(const ClusterConfig& cluster, const etcd::LiveNodes& registered,
                   const health::Verdicts& verdicts = {}, const etcd::Transients& transients = {});

}  // namespace tine
