#pragma once

#include <string>

#include "tools/client/run_service.h"

namespace tine {

// The lines that follow a failure or a conflict: the backtrace, or both stores, and the command that opens it in gdb.
// It executes tasks again, for a few seconds at most, and says so if that was not enough. `cluster` is the folder
// that the run's commands need, if any.
std::string LocateCause(RunService& service, const Manifest& manifest, const std::string& cluster,
                        std::optional<std::uint64_t> memory_bytes);

}  // namespace tine
