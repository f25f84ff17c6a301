#pragma once

#include <string>

#include "execute/dwarf/place.h"

namespace tine {

// A value as C++ would spell it: `{hits = {0, 3, 7}, name = "adder", state = kIdle}`. It shows the elements of a
// std::vector, std::array or std::string. Without a type it is a hex dump. Whatever is too long ends in "...".
// There is no final newline.
Result<std::string> FormatValue(const Place& place, const ReadMemory& memory);

}  // namespace tine
