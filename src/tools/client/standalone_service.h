#pragma once

#include <filesystem>
#include <memory>

#include "cluster/config/config.h"
#include "tools/client/run_service.h"

namespace tine {

// Runs without a cluster, a daemon or etcd, and keeps runs in `home_folder`. It never acknowledges.
//
// An attended run is computed in this process, during its first Wait. For any other, Submit forks a process that
// outlives this one; so the caller must then have one thread, and nothing from OpenBlobs.
Result<std::unique_ptr<RunService>> OpenStandalone(const std::filesystem::path& home_folder,
                                                   const NodeResources& limits);

}  // namespace tine
