// The system calls that make, remove or change the names in a folder, or the working folder.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/linux/working_folder.h"

namespace tine::guest {
namespace {

File FindName(int folder, const char* path) { return Find(folder, path, AT_SYMLINK_NOFOLLOW); }

bool IsWithin(const PrivateString& path, const PrivateString& folder) { return (path + "/").starts_with(folder + "/"); }

long DeclineAnotherTasks(const File& file) {
  return Decline("removing or renaming " + file.path + ", which another task made,", EPERM);
}

long MakeFolderAt(int folder, const char* path, mode_t mode) {
  const File file = FindName(folder, path);
  if (file.exists()) return -EEXIST;
  if (const long error = CheckNameCanChange(file); error != 0) return error;
  MakeFolder(file.path);
  MakeInUsersFolder(file.path);
  SetModeOfNew({FileKind::kFolder, file.path}, mode);
  return 0;
}

void WarnIfAmongOutputs(const PrivateString& link) {
  if (link.starts_with("/out/")) Warn(link + " is a symbolic link, so it is not among the outputs");
}

long MakeLinkAt(const char* target, int folder, const char* path) {
  if (target == nullptr || *target == '\0') return target == nullptr ? -EFAULT : -ENOENT;
  const File file = FindName(folder, path);
  if (file.exists()) return -EEXIST;
  if (const long error = CheckNameCanChange(file); error != 0) return error;
  MakeLink(file.path, target);
  WarnIfAmongOutputs(file.path);
  return 0;
}

// As on a file system that has no hard links.
long MakeHardLinkAt(int from_folder, const char* from_path, int to_folder, const char* to_path, int flags) {
  const File from = Find(from_folder, from_path,
                         (flags & AT_EMPTY_PATH) | ((flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW));
  if (!from.exists()) return -from.error;
  return FindName(to_folder, to_path).exists() ? -EEXIST : Decline("link", EPERM);
}

// Gives a file, a link or just a folder's own name another path. Whatever had it open follows.
void Move(const File& from, const PrivateString& to) {
  if (from.kind == FileKind::kStored) RenameFile(StoredNameOf(from.path), StoredNameOf(to));
  if (from.kind == FileKind::kFolder && !IsUnlinked(to)) {
    MakeFolder(to);
    MakeInUsersFolder(to);
  }
  if (from.kind == FileKind::kLink && !IsUnlinked(to)) {
    MakeLink(to, PrivateString(LinkAt(from.path)));
    WarnIfAmongOutputs(to);
  }
  RemoveName(from.path);
  if (!to.starts_with("/tmp/")) RemoveFromUsersFolder(from.path);  // Nothing of /tmp is delivered.
  MoveAttributes(from.path, to);
  RedirectDescriptors(from.path, {from.kind, to, from.input});
  if (WorkingFolder() == from.path && !IsUnlinked(to)) ChangeWorkingFolder(to);
}

// A file lives on without a name while it is open.
void Remove(const File& file) {
  const PrivateString unlinked = NewUnlinkedPath();
  Move(file, unlinked);
  RemoveUnlessOpen(unlinked);
}

long RemoveAt(int folder, const char* path, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return -EINVAL;
  const File file = FindName(folder, path);
  if (!file.exists()) return -file.error;
  if (const long error = CheckNameCanChange(file); error != 0) return error;
  if ((file.kind == FileKind::kFolder) != (flags != 0)) return flags != 0 ? -ENOTDIR : -EISDIR;
  if (flags != 0 && (PrivateString("/") + path).ends_with("/.")) return -EINVAL;
  if (flags != 0 && !ListFolder(file.path).empty()) return -ENOTEMPTY;
  if (IsAnotherTasks(file)) return DeclineAnotherTasks(file);
  Remove(file);
  return 0;
}

// The file, and if it is a folder, all that is in it. A folder comes after what it holds.
void ListTree(const File& top, PrivateVector<File>& files) {
  if (top.kind == FileKind::kFolder) {
    for (const auto& [name, kind] : ListFolder(top.path)) ListTree(FindFile(top.path + "/" + name), files);
  }
  files.push_back(top);
}

long RenameAt(int from_folder, const char* from_path, int to_folder, const char* to_path, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return Decline("renameat2 with a flag other than RENAME_NOREPLACE", EINVAL);
  const File from = FindName(from_folder, from_path), to = FindName(to_folder, to_path);
  if (!from.exists()) return -from.error;
  for (const File* file : {&from, &to}) {
    if (const long error = CheckNameCanChange(*file); error != 0) return error;
  }
  if (to.exists() && flags == RENAME_NOREPLACE) return -EEXIST;
  if (from.path == to.path) return 0;
  if (IsWithin(to.path, from.path)) return -EINVAL;
  if (to.exists() && (from.kind == FileKind::kFolder) != (to.kind == FileKind::kFolder)) {
    return from.kind == FileKind::kFolder ? -ENOTDIR : -EISDIR;
  }
  if (to.kind == FileKind::kFolder && !ListFolder(to.path).empty()) return -ENOTEMPTY;
  PrivateVector<File> moving;
  ListTree(from, moving);
  const auto refused = std::ranges::find_if(moving, IsAnotherTasks);
  if (refused != moving.end()) return DeclineAnotherTasks(*refused);
  // A target that is another task's is made again, which is a conflict.
  if (to.exists() && !IsAnotherTasks(to)) Remove(to);
  for (File& file : moving) {
    CopyIfInput(file);
    Move(file, to.path + file.path.substr(from.path.size()));
  }
  return 0;
}

long ChangeFolderAt(int folder, const char* path, int flags) {
  const File file = Find(folder, path, flags);
  if (file.kind != FileKind::kFolder) return file.exists() ? -ENOTDIR : -file.error;
  if (IsUnlinked(file.path)) return -ENOENT;
  if (!IsPermitted(file.path, X_OK)) return -EACCES;
  ChangeWorkingFolder(file.path);
  return 0;
}

long GetFolder(char* result, std::size_t room_bytes) {
  const std::size_t size_bytes = WorkingFolder().size() + 1;
  if (size_bytes > room_bytes) return -ERANGE;
  std::memcpy(result, WorkingFolder().c_str(), size_bytes);
  return static_cast<long>(size_bytes);
}

}  // namespace

Answer AnswerFolderCall(const SystemCall& call) {
  const auto [a, b, c, d, e, f] = call.arguments;
  const auto here = [](auto... arguments) { return SystemCall{0, {AT_FDCWD, arguments...}}; };
  switch (call.number) {
    case SYS_mkdirat:
      return call(MakeFolderAt);
    case SYS_mkdir:
      return here(a, b)(MakeFolderAt);
    case SYS_symlinkat:
      return call(MakeLinkAt);
    case SYS_symlink:
      return SystemCall{0, {a, AT_FDCWD, b}}(MakeLinkAt);
    case SYS_linkat:
      return call(MakeHardLinkAt);
    case SYS_link:
      return here(a, AT_FDCWD, b)(MakeHardLinkAt);
    case SYS_unlinkat:
      return call(RemoveAt);
    case SYS_unlink:
      return here(a)(RemoveAt);
    case SYS_rmdir:
      return here(a, AT_REMOVEDIR)(RemoveAt);
    case SYS_renameat2:
      return call(RenameAt);
    case SYS_renameat:
      return SystemCall{0, {a, b, c, d}}(RenameAt);
    case SYS_rename:
      return here(a, AT_FDCWD, b)(RenameAt);
    case SYS_chdir:
      return here(a)(ChangeFolderAt);
    case SYS_fchdir:
      return SystemCall{0, {a, 0, AT_EMPTY_PATH}}(ChangeFolderAt);
    case SYS_getcwd:
      return call(GetFolder);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
