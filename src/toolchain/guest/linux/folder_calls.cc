// The system calls that make, remove or change the names in a folder, or the working folder.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <ranges>

#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/name_changes.h"
#include "toolchain/guest/linux/named_pipes.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/linux/working_folder.h"

namespace tine::guest {
namespace {

using abi::user_folder::IsWithin;

long DeclineAnotherTasks(const File& file) {
  return Decline("removing or renaming " + file.path + ", which another task made,", EPERM);
}

bool EndsInSlash(std::string_view path) { return path.ends_with('/'); }

long MakeFolderAt(int folder, const char* path, mode_t mode) {
  const File file = FindName(folder, path);
  if (file.exists()) return -EEXIST;
  if (const long error = CheckNameCanChange(file); error != 0) return error;
  MakeFolder(file.path);
  SetModeOfNew({FileKind::kFolder, file.path}, mode);
  TellOfFolder({FileKind::kFolder, file.path}, mode);
  return 0;
}

long MakeLinkAt(const char* target, int folder, const char* path) {
  if (target == nullptr || *target == '\0') return target == nullptr ? -EFAULT : -ENOENT;
  const File file = FindName(folder, path);
  if (file.exists()) return -EEXIST;
  if (EndsInSlash(path)) return -file.error;
  if (const long error = CheckNameCanChange(file); error != 0) return error;
  MakeLink(file.path, target);
  NoteNameChange(file.path, NameChange::kMade);
  TellOfLink(file.path);
  return 0;
}

// As on a file system that has no hard links.
long MakeHardLinkAt(int from_folder, const char* from_path, int to_folder, const char* to_path, int flags) {
  const File from = Find(from_folder, from_path,
                         (flags & AT_EMPTY_PATH) | ((flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW));
  if (!from.exists()) return NoteSeenFree(from);
  return FindName(to_folder, to_path).exists() ? -EEXIST : Decline("link", EPERM);
}

long RemoveAt(int folder, const char* path, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return -EINVAL;
  const File file = FindName(folder, path);
  if (!file.exists()) return NoteMissing(file, path);
  if (file.kind != FileKind::kFolder && EndsInSlash(path)) return -ENOTDIR;
  if (const long error = CheckNameCanChange(file); error != 0) return error;
  if ((file.kind == FileKind::kFolder) != (flags != 0)) return flags != 0 ? -ENOTDIR : -EISDIR;
  if (flags != 0 && (PrivateString("/") + path).ends_with("/.")) return -EINVAL;
  if (flags != 0 && !ListFolder(file.path).empty()) return -ENOTEMPTY;
  if (IsAnotherTasks(file)) return DeclineAnotherTasks(file);
  Unlink(file);
  return 0;
}

// The file, and if it is a folder, all that is in it. A folder comes after what it holds.
void ListTree(const File& top, PrivateVector<File>& files) {
  if (top.kind == FileKind::kFolder && (UsersEntryAt(top.path).denied & X_OK) == 0) {
    for (const auto& [name, kind] : ListFolder(top.path)) ListTree(FindFile(top.path + "/" + name), files);
  }
  if (top.exists()) files.push_back(top);
}

bool AreHardLinks(const File& one, const File& other) {
  const std::uint64_t identity = UsersEntryAt(one.path).identity;
  return identity != 0 && identity == UsersEntryAt(other.path).identity;
}

// That of the nearest of the user's folders above it, or 0.
std::uint64_t DeviceAbove(PrivateString path) {
  do path = AbsolutePath(path, "..");
  while (path != "/" && UsersEntryAt(path).mode == 0);
  return UsersEntryAt(path).device;
}

// Nothing of /tmp is delivered, so the user's own files may not go there.
bool CrossesDevices(const PrivateVector<File>& moving, const PrivateString& to) {
  const std::uint64_t source = DeviceAbove(moving.back().path), target = DeviceAbove(to);
  const auto is_users = [](const File& file) { return UsersEntryAt(file.path).mode != 0; };
  return source != 0 && source != target && (target != 0 || std::ranges::any_of(moving, is_users));
}

// `moving` is from ListTree. What the user's host cannot rename is copied, and told of as new.
void MoveTree(PrivateVector<File>& moving, const PrivateString& to) {
  const PrivateString from = moving.back().path;
  const bool is_copied = !CanHostRename(from, to);
  for (File& file : moving) {
    if (is_copied || !IsUsersFile(file)) CopyIfInput(file);
    PrivateString path = to + file.path.substr(from.size());
    MoveName(file, path);
    file.path = std::move(path);
  }
  TellOfMove(from, to);
  if (!is_copied) return;
  for (const File& file : moving | std::views::reverse) {
    if (file.kind == FileKind::kFolder) TellOfFolder(file);
    if (file.kind == FileKind::kLink) TellOfLink(file.path);
    if (file.kind == FileKind::kStored) TellOfOutput(file, HowWritten::kEmptyFirst);
  }
}

long RenameAt(int from_folder, const char* from_path, int to_folder, const char* to_path, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return Decline("renameat2 with a flag other than RENAME_NOREPLACE", EINVAL);
  const File from = FindName(from_folder, from_path), to = FindName(to_folder, to_path);
  if (!from.path.empty() && to.path.empty()) return -to.error;
  if (!from.exists()) {
    NoteSeenFree(from);
    return NoteMissing(from, from_path);
  }
  if (from.kind != FileKind::kFolder && (EndsInSlash(from_path) || EndsInSlash(to_path))) return -ENOTDIR;
  if ((PrivateString("/") + from_path).ends_with("/.")) return -EBUSY;
  for (const File* file : {&from, &to}) {
    if (const long error = CheckNameCanChange(*file); error != 0) return error;
  }
  if (to.exists() && flags == RENAME_NOREPLACE) return -EEXIST;
  if (from.path == to.path || (to.is_regular() && AreHardLinks(from, to))) return 0;
  if (IsWithin(to.path, from.path)) return -EINVAL;
  if (IsWithin(from.path, to.path)) return -ENOTEMPTY;
  if (to.exists() && (from.kind == FileKind::kFolder) != (to.kind == FileKind::kFolder)) {
    return from.kind == FileKind::kFolder ? -ENOTDIR : -EISDIR;
  }
  if (to.kind == FileKind::kFolder && !ListFolder(to.path).empty()) return -ENOTEMPTY;
  PrivateVector<File> moving;
  ListTree(from, moving);
  const auto refused = std::ranges::find_if(moving, IsAnotherTasks);
  if (refused != moving.end()) return DeclineAnotherTasks(*refused);
  if (CrossesDevices(moving, to.path)) return -EXDEV;
  if (flags == RENAME_NOREPLACE) NoteSeenFree(to);
  // A target that is another task's is made again, which is a conflict. These two are no outputs, so would make none.
  if (IsAnotherTasks(to) && (from.kind == FileKind::kLink || IsUsersFile(from))) return DeclineAnotherTasks(to);
  if (to.exists() && !IsAnotherTasks(to)) {
    Unlink(to, CanHostRename(from.path, to.path) ? std::nullopt : std::optional(ChangeKind::kRemove));
  }
  MoveTree(moving, to.path);
  return 0;
}

long ChangeFolderAt(int folder, const char* path, int flags) {
  const File file = Find(folder, path, flags);
  if (file.kind != FileKind::kFolder) return file.exists() ? -ENOTDIR : NoteSeenFree(file);
  if (IsUnlinked(file.path)) return -ENOENT;
  if (!IsPermitted(file.path, X_OK)) return -EACCES;
  ChangeWorkingFolder(file.path);
  return 0;
}

long GetFolder(char* result, std::size_t room_bytes) {
  // realpath takes the last part off this for each "..", and so needs the host's name for the folder.
  PrivateString path = HostPathOf(WorkingFolder());
  if (path != WorkingFolder() && FindName(AT_FDCWD, path.c_str()).path != WorkingFolder()) path = WorkingFolder();
  const std::size_t size_bytes = path.size() + 1;
  if (size_bytes > room_bytes) return -ERANGE;
  std::memcpy(result, path.c_str(), size_bytes);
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
    case SYS_mknodat:
      return call(MakeNamedPipeAt);
    case SYS_mknod:
      return here(a, b)(MakeNamedPipeAt);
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
