#pragma once

#include <memory>
#include <string>

#include "cluster/config/config.h"
#include "tools/client/run_service.h"

namespace tine {

// The cluster in `cluster_folder`; or if that is empty, TINE_HOME and this host.
Result<std::unique_ptr<RunService>> OpenService(const std::string& cluster_folder, const NodeResources& limits = {});

// Calls `work` with each index below `count`, on a thread for about each `per_thread`. A service is for one thread, so
// all but the first open their own, like `service`.
void ForEachWithService(RunService& service, const std::string& cluster_folder, std::size_t count,
                        std::size_t per_thread, const std::function<void(RunService&, std::size_t)>& work);

// What a command that we suggest needs at its end to reach the same place: " --cluster DIR", or nothing.
std::string ClusterFlag(const std::string& cluster_folder);
// What it needs at its end, and at its start, in a shell that has another folder and other variables.
std::string ClusterFlagForAnyShell(const std::string& cluster_folder);
Result<std::string> HomeSettingForAnyShell(const std::string& cluster_folder);

// `text` is a run's id, or the start of only one.
Result<RunId> ResolveRun(RunService& service, const std::string& text);

// The runs that were submitted with that --night, oldest first. kNotFound if there are none.
Result<std::vector<RunSummary>> ResolveNight(RunService& service, const std::string& night);

// See KeepFromTools. OpenService does the same for TINE_HOME, and for a client's credentials.
void KeepNodeFromTools(const NodeConfig& node);

}  // namespace tine
