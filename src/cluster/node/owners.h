// Whose the runs are, and what each owner's take. Every call blocks.
#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// Of the run that `user` submits. It is theirs, unless the administrator imports it.
Result<Ownership> OwnerOfNewRun(const Catalog& catalog, Level level, const User& user, const SubmitRun& request);

Result<AssignRuns::Reply> AssignOwners(const Catalog& catalog, Level level, AssignRuns request);

Result<ShowUsage::Reply> ReportUsage(const Catalog& catalog, const ClusterConfig& cluster, const User& user);
// kAbort if the user's runs take more than their quota.
Result<> CheckQuota(const Catalog& catalog, const ClusterConfig& cluster, const std::string& user);

}  // namespace tine
