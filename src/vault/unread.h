// What a salvage could not read may be sound all the same. It is noted in the vault's folder `unread`, is never
// deleted, and calls for another salvage as soon as it can be read.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/error.h"

namespace tine {

struct Unread {
  std::set<std::uint64_t> packs;
  std::vector<std::filesystem::path> old_indexes;  // Folders, the latest first.

  bool empty() const { return packs.empty() && old_indexes.empty(); }
};

std::filesystem::path UnreadFolder(const std::filesystem::path& vault);
Result<Unread> ListUnread(const std::filesystem::path& vault);
// The first is synced.
Result<> NoteUnread(const std::filesystem::path& vault, const std::set<std::uint64_t>& packs);
void NoteRead(const std::filesystem::path& vault, std::uint64_t pack);

// Whether the disk now gives the whole of any of those packs or indexes.
bool CanReadMore(const std::filesystem::path& vault);

}  // namespace tine
