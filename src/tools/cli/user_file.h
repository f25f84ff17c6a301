// Files that the user has named: an export, a run's outputs and its reports.
#pragma once

#include <filesystem>
#include <functional>
#include <ostream>
#include <span>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fd.h"

namespace tine {

using FillFile = std::function<Result<>(std::ostream&)>;

// An ordinary file is replaced in one step, once all of it is on the disk, so a failure leaves the old one as it was.
// What cannot be replaced, such as a pipe, /dev/stdout or a mounted file, is written in place.
Result<> WriteUserFile(const std::filesystem::path& path, const FillFile& fill);

// The same for one of many, which are on the disk only after SyncUserFiles.
Result<> WriteUnsyncedUserFile(const std::filesystem::path& path, const FillFile& fill);
Result<> WriteUnsyncedUserFile(const std::filesystem::path& path, ByteView bytes);
// For a FillFile. Blocks of zeros take no room, where the file allows that. `is_last` if no more will follow.
void AppendWithHoles(std::ostream& file, ByteView bytes, bool is_last);
// As WriteUnsyncedUserFile, for a complete file that has no name. False, and nothing has changed, if it cannot be put
// there.
bool NameUnsyncedUserFile(const std::filesystem::path& path, const Fd& file);
// With the folders that they are in, up to `top`.
Result<> SyncUserFiles(std::span<const std::filesystem::path> paths, const std::filesystem::path& top);

// Whether a file of that name is one that these are writing, or were.
bool IsDraftName(std::string_view name);
// What a killed command left as it wrote those files. No other command may be writing them.
void RemoveDraftsOf(std::span<const std::filesystem::path> paths);

// With its parents. An empty path is the current folder.
Result<> MakeUserFolder(const std::filesystem::path& folder);

// Removes an ordinary file, or empties it if that is all that can be done. Anything else is left alone.
Result<> DiscardUserFile(const std::filesystem::path& path);

// Whether it is an ordinary file that one of `others` also leads to.
bool IsAmong(const std::filesystem::path& path, std::span<const std::filesystem::path> others);

}  // namespace tine
