// Clang gives a file of assembly to no pass. So to count its ticks, we run clang's steps ourselves, and change the file
// on its way to the assembler.
#pragma once

#include <optional>

#include "base/error.h"
#include "compiler/toolchain.h"

namespace tine {

// The exit code of a command for clang. Nothing, and nothing has been done, if it assembles no file.
Result<std::optional<int>> RunIfItAssembles(const Arguments& command);

}  // namespace tine
