// If all of etcd's members are put back from a backup, nothing in etcd shows it. It may then lack a running job's input
// log, or name an earlier copy, and a lead that believed that would log other values than those that were shown. So the
// log's replicas save that etcd has named it, and each lead asks them first. Calls block.
#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// For a submission: the nodes to which the run's log would go, of which one has just answered. A lead waits until it
// has heard from one of them, and the view may still have nodes that are dead.
std::vector<NodeId> ChooseFirstReplicas(const Catalog& catalog, RunId run);

// For an `entry` that etcd has just taken, before any value in its log is used. Returns the replicas that did not
// answer.
Failures TellReplicasOfName(const Catalog& catalog, const RunEntry& entry, const std::stop_token& stop);

// Asks the nodes that `entry` names for its log, and those to which a log would go now. If etcd has forgotten what one
// of them knows, that ends the era, and this fails with kCancelled. If none of the former answers it returns them,
// but for those that are leaving.
Result<std::vector<NodeId>> CheckEtcdKnowsLog(const Catalog& catalog, const RunEntry& entry,
                                              const std::stop_token& stop);

// For a lead that has heard from them that there is no log: names others, if some have gone. Or after a few more losses
// the next lead would have nobody to ask.
Result<> ReplaceFirstReplicas(const Catalog& catalog, const RunEntry& claimed);

}  // namespace tine
