// Files that are read and written whole, and the folders that hold them.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.h"

namespace tine {

Result<std::string> ReadSmallFile(const std::filesystem::path& path);

// Both make the file's folder if need be, and replace the file in one step. The second also outlasts a power cut.
Result<> WriteSmallFile(const std::filesystem::path& path, std::string_view contents, int mode = 0644);
Result<> WriteSyncedFile(const std::filesystem::path& path, std::string_view contents);

Result<> SyncFolder(const std::filesystem::path& folder);
// With all that is in it, and its own name.
Result<> SyncTree(const std::filesystem::path& folder);
// Makes it and its parents, so that they outlast a power cut.
Result<> MakeSyncedFolder(const std::filesystem::path& folder);
// Likewise, and closes it to other accounts, even if it was there. Its parents are left open.
Result<> MakePrivateFolder(const std::filesystem::path& folder);

}  // namespace tine
