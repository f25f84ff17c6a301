// Files that have no name until they are complete, and so vanish with a process that dies.
#pragma once

#include <filesystem>

#include "base/fd.h"

namespace tine {

// Where the file system allows it, writes go past the page cache, and so must be
// aligned.
Result<Fd> CreateUncachedFile(const std::filesystem::path& folder, int mode);
// One that will never be given a name. Any file system will do.
Result<Fd> CreateScratchFile(const std::filesystem::path& folder);
// Whether the file's disk has that much left, and a margin for all else.
bool HasAmpleRoom(const Fd& file, std::uint64_t size_bytes);
// Fails if the name is taken, or is on another file system.
Result<> NameFile(const Fd& file, const std::filesystem::path& path);

}  // namespace tine
