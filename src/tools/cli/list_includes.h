// How the top of one file of a list lies over that of another.
#pragma once

#include "tools/cli/list_file.h"

namespace tine {

// What a section that lies over `top` starts as: all of that but the keys that add up.
ListFile::Section DefaultsFrom(const ListFile::Section& top);

// For a top that started so, and has since been given its own keys: adds those of `lower` that add up, and its lines.
void AddLowerTop(const ListFile::Section& lower, ListFile::Section& top);

}  // namespace tine
