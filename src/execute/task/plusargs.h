// Putting a test's arguments together, so that the right one of two values for a plusarg wins.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace tine {

// All three, in this order. A test's own plusarg wins over the command line's, and that over the top's. But one bench
// takes the first match, another the last, and a third all. So none is dropped: the winner is repeated before or after
// the others, wherever it would not be the first match or the last.
std::vector<std::string> JoinArguments(std::span<const std::string> of_command_line,
                                       std::span<const std::string> of_top, std::span<const std::string> own);

}  // namespace tine
