#pragma once

#include <string>
#include <vector>
#include "toolchain/kernel/core/result.h"

namespace tine::kernel {

// Makes the running process run that file, or the interpreter that it names, from its next turn on.
Result<> Exec(int folder, const std::string& path, int flags, std::vector<std::string> arguments,
              std::vector<std::string> environment);

}  // namespace tine::kernel
