#pragma once

#include <filesystem>
#include <memory>

#include "tools/client/expired_files.h"
#include "tools/client/run_service.h"

namespace tine {

// The cluster whose configuration and credential are in `cluster_folder`. It connects when it is first used.
// Without `open_remaker`, a file that has expired cannot be read.
Result<std::unique_ptr<RunService>> ConnectToCluster(const std::filesystem::path& cluster_folder,
                                                     OpenRemaker open_remaker = {});

// The same, for code inside node `self`. `door` is as in ClusterLink.
std::unique_ptr<RunService> ClusterFromInside(NodeId self, std::function<Bytes(ByteView)> door);

}  // namespace tine
