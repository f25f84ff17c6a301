// Whose the runs are, and what each owner's take. Every call blocks.
#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// Of the run that `user` submits. It is theirs, unless the administrator imports it. It then has the owner that this
// cluster knows it to have, under any id, or else the export's.
Result<Ownership> OwnerOfNewRun(const Catalog& catalog, Level level, const User& user, const SubmitRun& request);

// Whether `request`, an import, is of a run that this cluster knows to be `user`'s under an earlier id.
Result<bool> IsCopyOfOwnRun(const Catalog& catalog, const User& user, const SubmitRun& request);

// The `assigned_in` of such a copy, and of a run that the administrator has imported. Any `assign` outranks it.
inline constexpr std::uint64_t kAssignedByImport = 1;
// False if it is a user's only because they imported it. Earlier levels left no sign of that.
bool IsOwnerKnown(const RunEntry& entry);

Result<AssignRuns::Reply> AssignOwners(const Catalog& catalog, Level level, AssignRuns request);

Result<ShowUsage::Reply> ReportUsage(const Catalog& catalog, const ClusterConfig& cluster, const User& user);
// kAbort if the user's runs take more than their quota.
Result<> CheckQuota(const Catalog& catalog, const ClusterConfig& cluster, const std::string& user);

}  // namespace tine
