// There is no shell. But popen and system may name a tool in a command that asks next to nothing of one.
#pragma once

#include <optional>
#include <string_view>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

struct SimpleCommand {
  struct Redirection {
    int descriptor;
    int flags;  // As for open(2); or -1 if `target` is the number of another descriptor.
    PrivateString target;
  };
  PrivateVector<PrivateString> words;  // At least one.
  PrivateVector<Redirection> redirections;
};

// Words, quotes, and the redirections <, >, >>, 2>, 2>> and 2>&1. Nothing, if a shell would do any more with it.
std::optional<SimpleCommand> ParseSimpleCommand(std::string_view text);

}  // namespace tine::guest
