// A program is one static file. These are for builds that expect otherwise.
#pragma once

#include <optional>

#include "base/error.h"
#include "toolchain/compiler/toolchain.h"

namespace tine {

// kBadInput, with what to do, if the linker's arguments name a shared library, or one of which there is no archive.
Result<> CheckNeedsNoSharedLibrary(const Arguments& linker_arguments);

// For --lib-create and --protect-lib, Verilator's makefile builds libNAME.a, and then libNAME.so of the same objects
// whether or not anybody wants it. If these arguments of the compiler's are that step, returns the file that it makes.
std::optional<std::filesystem::path> VerilatorsSharedTwin(const Arguments& given);

}  // namespace tine
