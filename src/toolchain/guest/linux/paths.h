// From the paths that a program gives to the files that they name.
#pragma once

#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/linux/user_folder.h"

namespace tine::guest {

// As the *at calls do: `folder` is a descriptor or AT_FDCWD, and `flags` may have AT_SYMLINK_NOFOLLOW and
// AT_EMPTY_PATH. If there is no such file, the result has the error, and has a path only if one could be made there.
File Find(int folder, const char* path, int flags = 0);
// For a call that makes, removes or changes the name itself. Slashes after that are left to the caller.
File FindName(int folder, const char* path);
// Returns the error. The user is told if a plain build would have found the file. Find does this by itself.
long NoteMissing(const File& file, const char* path);

// Makes the output of that name, or empties it. Returns what the node calls it.
PrivateString BeginOutput(std::string_view name);

// 0, or why no name can be made or removed at that file's path.
long CheckNameCanChange(const File& file);

// Replaces an input that shows under /out with an output that has its first `size_bytes`. Leaves other files alone.
void CopyIfInput(File& file, std::uint64_t size_bytes = UINT64_MAX, bool only_appends = false);

// Gives a file, a link or just a folder's own name another path. Whatever had it open follows.
void MoveName(const File& from, const PrivateString& to);
// A file lives on without a name while it is open. `told_as`: see TellOfMove.
void Unlink(const File& file, std::optional<ChangeKind> told_as = ChangeKind::kRemove);

// Gives a new file or folder `mode`, less the task's umask.
void SetModeOfNew(const File& file, mode_t mode);
mode_t ExchangeUmask(mode_t mask);

void WarnOfUnopened(std::string_view path, int error);

}  // namespace tine::guest
