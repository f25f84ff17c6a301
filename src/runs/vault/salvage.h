// A damaged vault may hold the last copy of something. Chunks, small blobs and manifests each vouch for themselves, so
// a new index can be made of whatever can still be read. The packs stay where they are.
#pragma once

#include <filesystem>
#include <stop_token>

#include "runs/vault/vault_files.h"

namespace tine {

// Whether a salvage was cut short in its last step, or the index is missing although there are packs. To make an empty
// one then would be to deny every run, and to delete its packs.
Result<bool> LacksItsIndex(const std::filesystem::path& folder);
// That, or the index is damaged, or something that was unread can now be read. Reads all of it.
bool NeedsSalvage(const std::filesystem::path& folder);

// Fails, having changed nothing, unless the disk takes writes and gives them back. Moves the old index to a new folder,
// `FOLDER.damaged-TIME`, unless it is unread: see unread.h. `failed`, if there is one, is still open, and so may know
// what the folder no longer has; it is abandoned. Returns a line about what was saved.
Result<std::string> Salvage(const std::filesystem::path& folder, VaultFiles* failed, const std::stop_token& stop);

// If a crash came in the last step of Salvage, takes that step again.
Result<> FinishSalvage(const std::filesystem::path& folder);

// An old index has the small blobs of runs that may have been removed since. It goes a day after the salvage, or
// `at_once`; but not while a run lacks anything, which somebody might find there by hand.
void RemoveOldIndexes(const std::filesystem::path& folder, VaultIndex& index, bool at_once);

// Blobs that a salvage found no use for are kept while anything is unread, or a run lacks anything; all its blobs, if
// an index was unread. For when nothing is unread, in a transaction.
Result<> StartOrphansTime(Database& database);

}  // namespace tine
