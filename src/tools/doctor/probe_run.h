// Building and running probe.cc, with the commands that a user would. An error is the command's own complaint.
#pragma once

#include "base/error.h"

namespace tine::doctor {

Result<> CompileProbe();
// The copy that came with Tine.
Result<> RunProbe();
Result<> RunProbeCommand();

}  // namespace tine::doctor
