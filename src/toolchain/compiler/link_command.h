// Turns the arguments that clang gives its linker into those with which lld makes a Tine program.
#pragma once

#include <optional>

#include "toolchain/compiler/toolchain.h"

namespace tine {

struct LinkCommand {
  Arguments arguments;                 // The first is lld itself.
  std::optional<std::string> program;  // The file to stamp afterwards; none for a partial link or a mere question.
};

// `runtime_flags` are those of guest/link_flags.txt.
LinkCommand MakeLinkCommand(const Toolchain& toolchain, const Arguments& runtime_flags, const Arguments& given);

}  // namespace tine
