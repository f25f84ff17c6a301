#include "toolchain/kernel/files/paths.h"

#include <linux/openat2.h>
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/missing_files.h"
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {
namespace {

constexpr int kMostLinks = 40;
constexpr std::size_t kMostNameBytes = 255;

Result<InodePointer> StartOf(int folder) {
  if (folder == AT_FDCWD) return ThisProcess().folder;
  return TRY(AnyFileOf(folder))->inode();
}

struct Bounds {
  std::uint64_t flags = 0;
  InodePointer top;  // With RESOLVE_BENEATH.
};

Result<Entry> Walk(const InodePointer& start, const std::string& path, LastLink last_link, int& links_left,
                   const Bounds& bounds = {}) {
  if (bounds.top && path.starts_with('/')) return Error(EXDEV);
  Entry entry = {start, ".", path.starts_with('/') ? RootFolder() : start};
  for (std::size_t begin = path.find_first_not_of('/'); begin != path.npos;) {
    if (!entry.inode) return Error(ENOENT);
    if (!entry.inode->is_folder()) return Error(ENOTDIR);
    if (!entry.inode->Allows(X_OK)) return Error(EACCES);
    const std::size_t end = std::min(path.find('/', begin), path.size());
    if (end - begin > kMostNameBytes) return Error(ENAMETOOLONG);
    entry.folder = entry.inode;
    entry.name.assign(path, begin, end - begin);
    if (entry.name == ".." && entry.folder == bounds.top) return Error(EXDEV);
    if (entry.name == ".." && entry.folder->parent) entry.inode = entry.folder->parent;
    if (!entry.is_dots()) entry.inode = entry.folder->Find(entry.name);
    begin = path.find_first_not_of('/', end);
    const bool follows = begin != path.npos || last_link == LastLink::kFollowed ||
                         (last_link == LastLink::kFollowedBeforeSlash && end < path.size());
    if (!entry.inode || !S_ISLNK(entry.inode->mode) || !follows) continue;
    if (--links_left < 0 || (bounds.flags & RESOLVE_NO_SYMLINKS) != 0) return Error(ELOOP);
    if (entry.inode->behaviour && entry.inode->behaviour->destination) {
      if ((bounds.flags & RESOLVE_NO_MAGICLINKS) != 0) return Error(ELOOP);
      if (bounds.top) return Error(EXDEV);
      entry.inode = entry.inode->behaviour->destination();
    } else {
      entry = TRY(Walk(entry.folder, entry.inode->Target(), LastLink::kFollowed, links_left, bounds));
    }
  }
  entry.ends_in_slash |= path.ends_with('/');
  return entry;
}

Result<InodePointer> FindWithoutNote(int folder, const std::string& path, int flags) {
  if (path.empty() && (flags & AT_EMPTY_PATH) != 0) return StartOf(folder);
  const Entry entry = TRY(
      Resolve(folder, path, (flags & AT_SYMLINK_NOFOLLOW) != 0 ? LastLink::kFollowedBeforeSlash : LastLink::kFollowed));
  if (!entry.inode) return Error(ENOENT);
  if (entry.ends_in_slash && !entry.inode->is_folder()) return Error(ENOTDIR);
  return entry.inode;
}

}  // namespace

Result<Entry> Resolve(int folder, const std::string& path, LastLink last_link) {
  if (path.empty()) return Error(ENOENT);
  int links_left = kMostLinks;
  return Walk(path.starts_with('/') ? RootFolder() : TRY(StartOf(folder)), path, last_link, links_left);
}

Result<> CheckBounds(int folder, const std::string& path, LastLink last_link, std::uint64_t bounds) {
  int links_left = kMostLinks;
  const InodePointer start = path.starts_with('/') ? RootFolder() : TRY(StartOf(folder));
  const Result<Entry> entry =
      Walk(start, path, last_link, links_left, {bounds, (bounds & RESOLVE_BENEATH) != 0 ? start : nullptr});
  return entry || (entry.error() != EXDEV && entry.error() != ELOOP) ? Result<>() : Error(entry.error());
}

Result<InodePointer> FindInode(int folder, const std::string& path, int flags) {
  Result<InodePointer> inode = FindWithoutNote(folder, path, flags);
  if (inode || inode.error() == ENOENT) NoteLookUp(folder, path, inode.has_value());
  return inode;
}

void NoteLookUp(int folder, const std::string& path, bool was_found) {
  if (was_found) return NoteFoundFile(path);
  const Result<InodePointer> start = StartOf(folder);
  if (path.starts_with('/')) return NoteMissingFile(path);
  if (start && !path.empty())
    NoteMissingFile(
        Text(*start == RootFolder() ? "" : (*start)->Path(), "/", path.starts_with("./") ? path.substr(2) : path));
}

Result<> CheckMayChange(const Inode& folder) {
  if (folder.links == 0) return Error(ENOENT);
  if (!folder.Allows(W_OK | X_OK) || folder.behaviour) return Error(EACCES);
  return {};
}

Result<Entry> ResolveNew(int folder, const std::string& path, bool is_for_folder) {
  Entry entry = TRY(Resolve(folder, path, LastLink::kKept));
  if (entry.inode) return Error(EEXIST);
  if (entry.ends_in_slash && !is_for_folder) return Error(ENOENT);
  TRY(CheckMayChange(*entry.folder));
  return entry;
}

Result<InodePointer> MakeFolders(const std::string& path) {
  Result<Entry> entry = Resolve(AT_FDCWD, path, LastLink::kFollowed);
  if (!entry && entry.error() == ENOENT) {
    TRY(MakeFolders(path.substr(0, std::max<std::size_t>(path.rfind('/'), 1))));
    entry = Resolve(AT_FDCWD, path, LastLink::kFollowed);
  }
  if (!entry) return Error(entry.error());
  if (!entry->inode) entry->folder->Add(entry->name, entry->inode = Inode::Make(S_IFDIR | 0755));
  if (!entry->inode->is_folder()) return Error(ENOTDIR);
  return entry->inode;
}

}  // namespace tine::kernel
