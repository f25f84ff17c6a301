#pragma once

#include <string>
#include <vector>

namespace tine {

// What an answer of `blame`, `diff` or `replay` leaves out. Each entry is a sentence without its full stop, which names
// one gap and says how to close it. The command prints them all, and does not exit with 0 if there is any.
using Omissions = std::vector<std::string>;

}  // namespace tine
