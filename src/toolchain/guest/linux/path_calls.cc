// The system calls that name a file. There are no links, owners, permissions or times.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/system_call.h"

namespace tine::guest {
namespace {

// So that the logs and waveforms that a bench names by relative paths are among the outputs.
struct WorkingFolder {
  PrivateString path = "/out";
};
constinit Lazy<WorkingFolder> working_folder;
constinit mode_t creation_mask = S_IWGRP | S_IWOTH;

// Empty, which names nothing, if `path` is empty or `folder` is not an open folder.
PrivateString Resolve(int folder, const char* path) {
  if (path == nullptr || *path == '\0') return {};
  if (folder == AT_FDCWD || *path == '/') return AbsolutePath(working_folder->path, path);
  const OpenFile* open = FileOf(folder);
  return open == nullptr || open->file().kind != FileKind::kFolder ? PrivateString()
                                                                   : AbsolutePath(open->file().path, path);
}

File Find(int folder, const char* path) {
  const PrivateString absolute = Resolve(folder, path);
  return absolute.empty() ? File() : FindFileOrFolder(absolute);
}

long OpenUnlinked(int folder, const char* path, int flags) {
  if (Find(folder, path).kind != FileKind::kFolder) return -ENOENT;
  const File file = {FileKind::kStored, NewUnlinkedPath()};
  ResizeFile(StoredNameOf(file.path), 0);
  return AddDescriptor({file, flags});
}

// /dev/stdout and its like are the descriptor, wherever that now leads.
const OpenFile* StandardFileNamed(const File& file) {
  if (file.kind == FileKind::kStdin) return FileOf(STDIN_FILENO);
  if (file.kind != FileKind::kText) return nullptr;
  return FileOf(file.stream == abi::Stream::kStdout ? STDOUT_FILENO : STDERR_FILENO);
}

// A relative path would have worked on the host, and a simulator does not look at the error.
long RefuseToCreate(const char* path, const PrivateString& absolute) {
  if (*path == '/') return -EROFS;
  FailTask(PrivateString("cannot make the file ") + path + ", which is " + absolute + ": write under /out or /tmp");
}

long OpenAt(int folder, const char* path, int flags) {
  if ((flags & O_TMPFILE) == O_TMPFILE) return OpenUnlinked(folder, path, flags);
  const bool creating = (flags & O_CREAT) != 0;
  const bool writing = (flags & O_ACCMODE) != O_RDONLY;
  File file = creating ? FindFile(Resolve(folder, path)) : Find(folder, path);
  if (const OpenFile* standard = StandardFileNamed(file)) file = standard->file();
  const bool existed = file.kind != FileKind::kMissing;
  if (!existed) {
    if (!creating) return -ENOENT;
    if (file.path.empty()) return -ENOENT;
    if (StoredNameOf(file.path).empty()) return RefuseToCreate(path, file.path);
    file.kind = FileKind::kStored;
  }
  if (existed && creating && (flags & O_EXCL) != 0) return -EEXIST;
  if (file.kind == FileKind::kFolder && writing) return -EISDIR;
  if (file.kind != FileKind::kFolder && (flags & O_DIRECTORY) != 0) return -ENOTDIR;
  if (file.kind == FileKind::kInput && writing) return -EROFS;
  if (file.kind == FileKind::kStored && (!existed || (writing && (flags & O_TRUNC) != 0))) {
    ResizeFile(StoredNameOf(file.path), 0);
  }
  return AddDescriptor({std::move(file), flags});
}

long StatusAt(int folder, const char* path, struct stat* result, int flags) {
  const bool of_descriptor = (flags & AT_EMPTY_PATH) != 0 && (path == nullptr || *path == '\0');
  if (of_descriptor && folder != AT_FDCWD && FileOf(folder) == nullptr) return -EBADF;
  const File file =
      of_descriptor && folder != AT_FDCWD ? FileOf(folder)->file() : Find(folder, of_descriptor ? "." : path);
  return file.kind == FileKind::kMissing ? -ENOENT : Fill(result, file.Status());
}

long AccessAt(int folder, const char* path, int mode) {
  const File file = Find(folder, path);
  if (file.kind == FileKind::kMissing) return -ENOENT;
  return (mode & W_OK) != 0 && (file.path == "/" || file.path.starts_with("/in")) ? -EROFS : 0;
}

long IgnoreChangeAt(int folder, const char* path) { return AccessAt(folder, path, W_OK); }
long ReadLinkAt(int folder, const char* path) {
  return Find(folder, path).kind == FileKind::kMissing ? -ENOENT : -EINVAL;
}

long MakeFolderAt(int folder, const char* path) {
  const File file = Find(folder, path);
  if (file.kind != FileKind::kMissing) return -EEXIST;
  if (StoredNameOf(file.path).empty()) return -EROFS;
  MakeFolder(file.path);
  return 0;
}

// Takes a file's name away, and returns the path under which it lives on, or nothing if that is not allowed.
std::optional<PrivateString> Unlink(const PrivateString& path) {
  const File unlinked = {FileKind::kStored, NewUnlinkedPath()};
  if (!RenameFile(StoredNameOf(path), StoredNameOf(unlinked.path))) return std::nullopt;
  RedirectDescriptors(path, unlinked);
  MoveInode(path, unlinked.path);
  MakeFolder(AbsolutePath(path, ".."));  // Or it would vanish with its last file.
  return unlinked.path;
}

long RemoveAt(int folder, const char* path, int flags) {
  const File file = Find(folder, path);
  if (file.kind == FileKind::kMissing) return -ENOENT;
  if (StoredNameOf(file.path).empty()) return -EROFS;
  if (file.kind == FileKind::kFolder) {
    if ((flags & AT_REMOVEDIR) == 0) return -EISDIR;
    if (!ListFolder(file.path).empty()) return -ENOTEMPTY;
    RemoveFolder(file.path);
    MakeFolder(AbsolutePath(file.path, ".."));
    return 0;
  }
  if ((flags & AT_REMOVEDIR) != 0) return -ENOTDIR;
  const std::optional<PrivateString> unlinked = Unlink(file.path);
  if (unlinked) RemoveUnlessOpen(*unlinked);
  return unlinked ? 0 : -EPERM;
}

long RenameAt(int from_folder, const char* from_path, int to_folder, const char* to_path, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return -EINVAL;
  const File from = Find(from_folder, from_path);
  const File to = Find(to_folder, to_path);
  if (from.kind == FileKind::kMissing) return -ENOENT;
  if (StoredNameOf(from.path).empty() || StoredNameOf(to.path).empty()) return -EROFS;
  if (to.kind != FileKind::kMissing && flags == RENAME_NOREPLACE) return -EEXIST;
  if (from.kind == FileKind::kFolder) return -EXDEV;
  if (to.kind == FileKind::kFolder) return -EISDIR;
  if (from.path == to.path) return 0;
  // The step that can be refused comes first. A target that is another task's is made again, which is a conflict.
  const std::optional<PrivateString> moving = Unlink(from.path);
  if (!moving) return -EPERM;
  if (const std::optional<PrivateString> replaced = Unlink(to.path)) RemoveUnlessOpen(*replaced);
  RenameFile(StoredNameOf(*moving), StoredNameOf(to.path));
  RedirectDescriptors(*moving, {FileKind::kStored, to.path});
  MoveInode(*moving, to.path);
  return 0;
}

long Truncate(const char* path, off_t size_bytes) {
  File file = Find(AT_FDCWD, path);
  return file.kind == FileKind::kMissing ? -ENOENT : OpenFile(std::move(file), O_WRONLY).Resize(size_bytes);
}

long ChangeFolder(const char* path) {
  const File file = Find(AT_FDCWD, path);
  if (file.kind != FileKind::kFolder) return file.kind == FileKind::kMissing ? -ENOENT : -ENOTDIR;
  working_folder->path = file.path;
  return 0;
}

long ChangeToOpenFolder(int descriptor) {
  const OpenFile* open = FileOf(descriptor);
  if (open == nullptr) return -EBADF;
  return open->file().kind == FileKind::kFolder ? ChangeFolder(open->file().path.c_str()) : -ENOTDIR;
}

long GetFolder(char* result, std::size_t room_bytes) {
  const std::size_t size_bytes = working_folder->path.size() + 1;
  if (size_bytes > room_bytes) return -ERANGE;
  std::memcpy(result, working_folder->path.c_str(), size_bytes);
  return static_cast<long>(size_bytes);
}

}  // namespace

Answer AnswerPathCall(const SystemCall& call) {
  const auto [a, b, c, d, e, f] = call.arguments;
  // The older calls are the newer ones from the working folder.
  const auto here = [](auto... arguments) { return SystemCall{0, {AT_FDCWD, arguments...}}; };
  switch (call.number) {
    case SYS_openat:
      return call(OpenAt);
    case SYS_open:
      return here(a, b)(OpenAt);
    case SYS_creat:
      return here(a, O_CREAT | O_WRONLY | O_TRUNC)(OpenAt);
    case SYS_newfstatat:
      return call(StatusAt);
    case SYS_stat:
    case SYS_lstat:
      return here(a, b)(StatusAt);
    case SYS_faccessat:
    case SYS_faccessat2:
      return call(AccessAt);
    case SYS_access:
      return here(a, b)(AccessAt);
    case SYS_fchmodat:
      return call(IgnoreChangeAt);
    case SYS_chmod:
      return here(a)(IgnoreChangeAt);
    case SYS_readlinkat:
      return call(ReadLinkAt);
    case SYS_readlink:
      return here(a)(ReadLinkAt);
    case SYS_mkdirat:
      return call(MakeFolderAt);
    case SYS_mkdir:
      return here(a)(MakeFolderAt);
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
    case SYS_truncate:
      return call(Truncate);
    case SYS_chdir:
      return call(ChangeFolder);
    case SYS_fchdir:
      return call(ChangeToOpenFolder);
    case SYS_getcwd:
      return call(GetFolder);
    case SYS_umask:
      return std::exchange(creation_mask, a & ACCESSPERMS);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
