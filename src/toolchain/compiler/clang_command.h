// Turns tine-c++'s arguments into clang++'s.
//
// It never works out whether clang will preprocess, compile or link. It adds the flags for all three, and names tine-ld
// as the linker, which clang then runs if it needs one (see link_command.h).
#pragma once

#include "base/error.h"
#include "toolchain/compiler/toolchain.h"

namespace tine {

// The argument that makes clang++ behave as clang.
inline constexpr std::string_view kAsCCompiler = "--driver-mode=gcc";

struct ClangCommand {
  Arguments arguments;  // The first is clang++ itself.
  std::vector<std::string> warnings;
};

// kBadInput if an argument asks for something that cannot be a Tine program.
Result<ClangCommand> MakeClangCommand(const Toolchain& toolchain, const Arguments& given);

}  // namespace tine
