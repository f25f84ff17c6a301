#pragma once

#include <span>

#include "base/error.h"
#include "toolchain/compiler/toolchain.h"

namespace tine {

// `arguments`, with each @FILE replaced by the arguments in that file, as clang and lld read them.
Result<Arguments> ExpandResponseFiles(std::span<const char* const> arguments);

// The same command, with all its arguments in one response file. That lives in memory, and programs started from now
// on inherit it.
Result<Arguments> WithResponseFile(const Arguments& command);

}  // namespace tine
