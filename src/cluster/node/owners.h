// Whose the runs are, and what each owner's take. Every call blocks.
#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// For an import: the entry or tombstone that the run first had here, if that is under another id. It is the export's
// id, or else the next.
Result<std::optional<RunEntry>> FindOriginal(const Catalog& catalog, const SubmitRun& request);

// Of the run that `user` submits. It is theirs, unless the administrator imports it. It then has the owner that the
// `original` knows its copies to have, or else the export's.
Result<Ownership> OwnerOfNewRun(const Catalog& catalog, Level level, const User& user, const SubmitRun& request,
                                const std::optional<RunEntry>& original);

// The `assigned_in` of a run that the administrator has imported. Any `assign` outranks it.
inline constexpr std::uint64_t kAssignedByImport = 1;

Result<AssignRuns::Reply> AssignOwners(const Catalog& catalog, Level level, AssignRuns request);

Result<ShowUsage::Reply> ReportUsage(const Catalog& catalog, const ClusterConfig& cluster, const User& user);
// kAbort if the user's runs take more than their quota.
Result<> CheckQuota(const Catalog& catalog, const ClusterConfig& cluster, const std::string& user);

}  // namespace tine
