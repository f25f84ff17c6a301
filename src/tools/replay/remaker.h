#pragma once

#include "tools/client/run_service.h"

namespace tine {

// See OpenRemaker. It executes tasks on this host's cores, and reads the run through `service`, which nothing else
// uses.
Result<std::shared_ptr<BlobSource>> OpenRemakerOnThisHost(std::unique_ptr<RunService> service, RunId run);

}  // namespace tine
