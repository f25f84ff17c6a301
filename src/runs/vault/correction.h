// Mending an index where it lies, which unlike a salvage takes no room.
#pragma once

#include <filesystem>

#include "base/error.h"

namespace tine {

// Writes back, and syncs, each page and header of the database and its log whose checksum undoes a wrong byte. Returns
// how many. Other damage is left. Nothing else may be writing those files.
Result<std::size_t> CorrectInPlace(const std::filesystem::path& database);

}  // namespace tine
