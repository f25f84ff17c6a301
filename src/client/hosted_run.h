#pragma once

#include <optional>

#include "client/home.h"
#include "client/host_file.h"

namespace tine {

// How much of this host a standalone run may use.
struct HostLimits {
  std::optional<unsigned> slots;              // By default, every core in the affinity mask.
  std::optional<std::uint64_t> memory_bytes;  // By default, half the host's memory.
};

// Computes a run with an engine of its own, and saves it in `home`: now and then as far as it has come, and at the end.
// The run is aborted on a request to `stop` or through `host_file`, and when its time is up. An error means that the
// end could not be saved.
Result<> HostRun(Home& home, Manifest manifest, const HostLimits& limits, const HostFile& host_file, World& world,
                 const std::stop_token& stop);

}  // namespace tine
