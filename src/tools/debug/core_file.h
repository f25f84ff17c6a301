#pragma once

#include "tools/debug/debuggee.h"

namespace tine {

// Writes a paused task as Linux would write a process, and beside it the run's program, which a debugger needs as well.
// Returns the path of that.
Result<std::filesystem::path> WriteCoreFile(const Debuggee& debuggee, const std::filesystem::path& path);

}  // namespace tine
