// What a salvage could not read may be sound all the same. It is noted in the vault's folder `unread`, is never
// deleted, and calls for another salvage as soon as it can be read.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/error.h"
#include "runs/run/run_id.h"

namespace tine {

struct Unread {
  std::set<std::uint64_t> packs;
  std::vector<std::filesystem::path> old_indexes;  // Folders, the latest first.

  bool empty() const { return packs.empty() && old_indexes.empty(); }
};

// The names in a folder of notes that are 16 hexadecimal digits. It need not be there.
Result<std::set<std::uint64_t>> ListNumbers(const std::filesystem::path& folder);

std::filesystem::path UnreadFolder(const std::filesystem::path& vault);
Result<Unread> ListUnread(const std::filesystem::path& vault);
// The first is synced.
Result<> NoteUnread(const std::filesystem::path& vault, const std::set<std::uint64_t>& packs);
void NoteRead(const std::filesystem::path& vault, std::uint64_t pack);

// So that the run does not come back from an old index, until it is saved again. Synced.
Result<> NoteRemoved(const std::filesystem::path& vault, RunId run);
Result<std::set<RunId>> ListRemoved(const std::filesystem::path& vault);
Result<> ForgetRemoved(const std::filesystem::path& vault, RunId run);

// Whether the disk now gives the whole of any of those packs or indexes.
bool CanReadMore(const std::filesystem::path& vault);

}  // namespace tine
