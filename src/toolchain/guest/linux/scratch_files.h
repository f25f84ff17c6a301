// A scratch file is never merged. So after joining a child that kept everything and changed one that it had inherited,
// the parent's copy is stale, and must not be read until it has been emptied. These take the node's names.
#pragma once

#include <string_view>

#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/moment.h"

namespace tine::guest {

// These three do nothing for an output.
void NoteScratchChanged(std::string_view name, bool is_emptied);
void NoteScratchRenamed(std::string_view from, std::string_view to);
void NoteScratchRemoved(std::string_view name);

// A child's change comes as a FileMove, with the moment at which the file was made.
void MakeScratchStale(Moment made);
void CheckIsNotStale(const File& file);

}  // namespace tine::guest
