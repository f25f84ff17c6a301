#pragma once

#include "tools/cli/when_flags.h"
#include "tools/debug/command/command_session.h"

namespace tine {

struct CommandFlags {
  std::string process;
  std::string part;
};

// What `tine debug` is to open, if that is a command or a step. Nothing, if it is a program that `tine c++` built.
Result<std::optional<CommandSession>> FindCommandToDebug(PastRun& past, const GdbSession& asked,
                                                         const CommandFlags& flags, const WhenFlags& when);

}  // namespace tine
