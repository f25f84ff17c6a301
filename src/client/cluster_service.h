#pragma once

#include <filesystem>
#include <memory>

#include "client/run_service.h"

namespace tine {

// The cluster whose configuration and credential are in `cluster_folder`. It connects when it is first used.
Result<std::unique_ptr<RunService>> ConnectToCluster(const std::filesystem::path& cluster_folder);

}  // namespace tine
