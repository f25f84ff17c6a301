#pragma once

#include <filesystem>

namespace tine {

// Reads all of a vault's index, and compares each table with its own indexes. One wrong byte counts, although it could
// be corrected. A node does this before it starts, so a large one is checked by several threads.
bool IsIndexDamaged(const std::filesystem::path& file);

}  // namespace tine
