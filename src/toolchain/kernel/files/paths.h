#pragma once

#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

// What a path leads to.
struct Entry {
  bool is_dots() const { return name == "." || name == ".."; }

  InodePointer folder;
  std::string name;    // The last part. The root's is ".".
  InodePointer inode;  // Null if the folder has no such name.
  bool ends_in_slash = false;
};

// What is done with a symbolic link at the end of a path.
enum class LastLink { kFollowed, kFollowedBeforeSlash, kKept };

// `folder` is a descriptor, or AT_FDCWD.
Result<Entry> Resolve(int folder, const std::string& path, LastLink last_link);
// Whether openat2 may follow that path under its RESOLVE_ flags. What is missing is left for the open to find.
Result<> CheckBounds(int folder, const std::string& path, LastLink last_link, std::uint64_t bounds);
// It must exist. `flags` may have AT_SYMLINK_NOFOLLOW and AT_EMPTY_PATH. What is missing is noted for the warnings.
Result<InodePointer> FindInode(int folder, const std::string& path, int flags);
void NoteLookUp(int folder, const std::string& path, bool was_found);

// Whether an entry may be added to that folder, or removed.
Result<> CheckMayChange(const Inode& folder);
// For a new entry: EEXIST if it is taken.
Result<Entry> ResolveNew(int folder, const std::string& path, bool is_for_folder = false);

// As `mkdir -p`, for the kernel's own use.
Result<InodePointer> MakeFolders(const std::string& path);

}  // namespace tine::kernel
