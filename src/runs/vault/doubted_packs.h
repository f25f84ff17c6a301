// A pack that is gone, cut short or wrong may be put right: moved back, or restored from a backup. So before the index
// forgets a chunk, its pack is noted in the vault's folder `doubted`. Such a pack is kept while any run lacks anything,
// and is read again whenever it has changed.
#pragma once

#include <filesystem>
#include <set>

#include "base/error.h"

namespace tine {

struct VaultFiles;

// Synced.
Result<> NoteDoubted(const std::filesystem::path& vault, std::uint64_t pack);
Result<std::set<std::uint64_t>> ListDoubted(const std::filesystem::path& vault);
void EndDoubt(const std::filesystem::path& vault, std::uint64_t pack);

// Enters in the index what those packs have and some file lacks. A pack that cannot be read is left for next time.
Result<> TakeBackChunks(const std::filesystem::path& vault, VaultFiles& files);

}  // namespace tine
