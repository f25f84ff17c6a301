// A past run's memory, as a person reads it.
#pragma once

#include <string>

#include "execute/dwarf/place.h"
#include "tools/replay/changes.h"

namespace tine {

// `memory` must outlive it.
ReadMemory ReaderOf(PastMemory& memory);

// The value of a place, which the user called `text`: by its type if the program says what that is. Whole lines.
Result<std::string> DescribePlace(const Places& places, PastMemory& memory, std::string_view text);

// A line for each change, with the start of its bytes on either side of `between`.
std::string DescribeChanges(const Changes& changes, std::string_view between);

}  // namespace tine
