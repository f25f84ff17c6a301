#pragma once

#include <string_view>

namespace tine {

// The part of a line that reports a failure of cocotb's, Icarus's or GHDL's. Empty if it has none. Only a command's
// text is searched for these, since no bench runs those.
std::string_view OtherSimulatorsErrorIn(std::string_view line);

}  // namespace tine
