// The rows of the index that say which blobs are wanted: manifests, the files that they pin, and those files' contents.
// Each function that takes a Database is part of a transaction.
#pragma once

#include "runs/run/manifest.h"
#include "runs/vault/database.h"

namespace tine {

// kBadInput unless they are what EnterManifest stored for that run.
Result<Manifest> UnsealManifest(ByteView sealed, RunId run);
Result<RunSummary> UnsealSummary(ByteView sealed, RunId run);

std::unexpected<Error> NotAllHere(const FileRef& file);

struct EnteredFile {
  std::uint64_t id = 0;
  bool whole = false;
};
// Records that the file is wanted, given its blobs; those are not needed if it is already known to be whole. From now
// on its blobs stay for as long as it does.
Result<EnteredFile> EnterFile(Database& database, const FileRef& file, std::span<const Hash> blobs);

// Each with what EnterFile needs to be given.
using ListedFiles = std::vector<std::pair<FileRef, std::vector<Hash>>>;
// Adds or replaces it, and pins its files. Returns those that are not whole.
Result<std::vector<FileRef>> EnterManifest(Database& database, const Manifest& manifest, const ListedFiles& files);

Result<> DeleteManifest(Database& database, RunId run);
// The same in little room. Its pins are left for DropStrayPins.
Result<> DeleteManifestAlone(Database& database, RunId run);

// Whether some file that a run pins is incomplete.
Result<bool> LacksAnything(Database& database);

// Steps for VaultIndex::DeleteInSteps. The second frees the files that no run pins, and that were last used by
// `cutoff_ms`. It advances `first_id`, which starts at 0.
Result<bool> DropStrayPins(Database& database, std::uint64_t most_rows);
Result<bool> DropUnusedFiles(Database& database, std::uint64_t most_rows, std::uint64_t cutoff_ms,
                             std::uint64_t& first_id);

}  // namespace tine
