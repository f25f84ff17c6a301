#pragma once

#include "cluster/config/config.h"
#include "tools/client/home.h"
#include "tools/client/host_file.h"

namespace tine {

// Computes a run with an engine of its own, and saves it in `home`: now and then as far as it has come, and at the end.
// The run is aborted on a request to `stop` or through `host_file`, and when its time is up. An error means that the
// end could not be saved.
Result<> HostRun(Home& home, Manifest manifest, const NodeResources& limits, const HostFile& host_file, World& world,
                 const std::stop_token& stop, std::shared_ptr<Mirrors> mirrors);

}  // namespace tine
