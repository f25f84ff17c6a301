// The system calls that open a file, or read or change its attributes.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/copy_on_write.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/file_ages.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/missed_files.h"
#include "toolchain/guest/linux/name_changes.h"
#include "toolchain/guest/linux/named_pipes.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/terminals.h"
#include "toolchain/guest/linux/user_folder.h"

namespace tine::guest {
namespace {

// The libraries look for the host's files there by themselves, and do without.
constexpr std::string_view kHostsFolders[] = {
    "/etc/", "/proc/", "/sys/", "/usr/lib/", "/usr/share/locale/", "/usr/share/zoneinfo/"};

long OpenNew(File file, int flags, mode_t mode) {
  file.kind = FileKind::kStored;
  ResizeFile(StoredNameOf(file.path), 0);
  DateNow(file.path);
  if ((flags & O_TRUNC) != 0) NoteScratchReplaces(StoredNameOf(file.path));
  SetModeOfNew(file, mode);
  using enum HowWritten;
  TellOfOutput(file, (flags & O_EXCL) != 0 ? kExclusive : (flags & O_TRUNC) != 0 ? kEmptyFirst : kAppend, mode);
  return AddDescriptor({std::move(file), flags});
}

long Create(const File& file, const char* path, int flags, mode_t mode) {
  const long refusal = CheckNameCanChange(file);
  // A relative path would have worked on the host, and a simulator does not look at the error.
  if (refusal == -EROFS && *path != '/') {
    FailTask(PrivateString("cannot make the file ") + path +
             (!IsStartedDirectly() ? ", which is " + file.path + ": write under /out or /tmp"
                                   : ": only the current folder can be written; link that place into it, or "
                                     "build this program with a plain compiler"));
  }
  return refusal != 0 ? refusal : OpenNew(file, flags, mode);
}

long Open(int folder, const char* path, int flags, mode_t mode) {
  if ((flags & O_PATH) != 0) flags &= O_PATH | O_CLOEXEC | O_DIRECTORY | O_NOFOLLOW;
  const bool creating = (flags & O_CREAT) != 0, must_create = creating && (flags & O_EXCL) != 0;
  const bool truncating = (flags & O_TRUNC) != 0, writing = truncating || (flags & O_ACCMODE) != O_RDONLY;
  if (!HasRoomForDescriptor()) return -EMFILE;
  if (creating && path != nullptr && std::string_view(path).ends_with('/')) {
    const File name = FindName(folder, path);
    return name.path.empty() ? -name.error : -EISDIR;
  }
  File file =
      must_create ? FindName(folder, path) : Find(folder, path, (flags & O_NOFOLLOW) != 0 ? AT_SYMLINK_NOFOLLOW : 0);
  if (!file.exists()) return creating ? Create(file, path, flags, mode) : NoteSeenFree(file);
  if (must_create) return -EEXIST;
  if (file.kind != FileKind::kFolder && (flags & O_DIRECTORY) != 0) return -ENOTDIR;
  if ((flags & O_PATH) != 0) return AddDescriptor({std::move(file), flags});
  if ((flags & O_TMPFILE) == O_TMPFILE) return writing ? OpenNew({.path = NewUnlinkedPath()}, flags, mode) : -EINVAL;
  if (file.kind == FileKind::kLink) return -ELOOP;
  if (file.kind == FileKind::kFolder && (writing || creating)) return -EISDIR;
  if (writing && file.is_read_only()) return -EROFS;
  if (!IsPermitted(file.path, (writing ? W_OK : 0) | ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0))) return -EACCES;
  if (file.kind == FileKind::kFolder && file.is_read_only() && IsFolderOnTheWay(file.path)) {
    TellIfOutOfReach(abi::user_folder::kNotFound, file, path);
    return -EACCES;  // Or it would seem to be empty.
  }
  if (IsTerminal(file)) return OpenTerminal(file, flags);
  if (IsNamedPipe(file)) return OpenNamedPipe(file, flags);
  CheckIsOrdinary(file);
  if (writing && !IsCopiedOnWrite(file, flags))
    CopyIfInput(file, truncating ? 0 : UINT64_MAX, /*only_appends=*/(flags & O_APPEND) != 0);
  if (truncating && file.kind == FileKind::kStored) OpenFile(file, O_WRONLY).Resize(0);
  OpenFile open(std::move(file), flags);
  open.NotePlaced();
  return AddDescriptor(std::move(open));
}

// A simulator seldom looks at the error: $readmemh leaves its memory empty.
long OpenAt(int folder, const char* path, int flags, mode_t mode) {
  const long result = Open(folder, path, flags, mode);
  if (result >= 0 || result == -EEXIST || path == nullptr) return result;
  const std::string_view name(path, strnlen(path, PATH_MAX));
  if (std::ranges::none_of(kHostsFolders, [&](std::string_view top) { return name.starts_with(top); })) {
    WarnOfUnopened(name, static_cast<int>(-result));
    const bool is_to_read = (flags & O_CREAT) == 0 && (flags & O_ACCMODE) != O_WRONLY;
    // So does std::filesystem::remove_all open what it is to remove.
    const bool is_to_clear = (flags & O_DIRECTORY) != 0 && (flags & O_NOFOLLOW) != 0;
    if (result == -ENOENT && is_to_read && !is_to_clear) NoteUnread(name);
  }
  return result;
}

long Truncate(const char* path, off_t size_bytes) {
  if (size_bytes < 0) return -EINVAL;
  File file = Find(AT_FDCWD, path);
  if (!file.exists()) return -file.error;
  if (file.kind == FileKind::kFolder) return -EISDIR;
  if (IsNamedPipe(file)) return -EINVAL;
  if (file.is_read_only()) return -EROFS;
  if (!IsPermitted(file.path, W_OK)) return -EACCES;
  CopyIfInput(file, size_bytes);
  return OpenFile(std::move(file), O_WRONLY).Resize(size_bytes);
}

long NoteAbsent(int folder, const char* path, const File& file) {
  if (folder == AT_FDCWD && path != nullptr && file.error == ENOENT) NoteLookedFor(path);
  return NoteSeenFree(file);
}

long StatusAt(int folder, const char* path, struct stat* result, int flags) {
  const File file = Find(folder, path, flags);
  if (!file.exists()) return NoteAbsent(folder, path, file);
  if (path != nullptr && *path != '\0') CheckSizeIsKnown(file);  // For a descriptor, see told_positions.cc.
  return result == nullptr ? -EFAULT : Fill(result, file.Status());
}

long ExtendedStatusAt(int folder, const char* path, int flags, unsigned /*mask*/, struct statx* result) {
  struct stat status = {};
  if (const long error = StatusAt(folder, path, result == nullptr ? nullptr : &status, flags); error != 0) return error;
  const auto time = [](timespec at) { return statx_timestamp{at.tv_sec, static_cast<std::uint32_t>(at.tv_nsec)}; };
  *result = {.stx_mask = STATX_BASIC_STATS, .stx_uid = status.st_uid, .stx_gid = status.st_gid};
  result->stx_blksize = status.st_blksize;
  result->stx_nlink = status.st_nlink;
  result->stx_mode = status.st_mode;
  result->stx_ino = status.st_ino;
  result->stx_size = status.st_size;
  result->stx_blocks = status.st_blocks;
  result->stx_atime = time(status.st_atim);
  result->stx_ctime = time(status.st_ctim);
  result->stx_mtime = time(status.st_mtim);
  result->stx_dev_minor = status.st_dev;
  return 0;
}

// The room that it reports is the most that one file can take, since the nodes' disks must not show.
long FileSystemAt(int folder, const char* path, struct statfs* result, int flags) {
  constexpr long kBlockBytes = 4096, kBlocks = (256L << 30) / kBlockBytes, kFiles = 1 << 18;
  const File file = Find(folder, path, flags);
  if (!file.exists()) return NoteSeenFree(file);
  if (result == nullptr) return -EFAULT;
  *result = {.f_type = TMPFS_MAGIC, .f_bsize = kBlockBytes, .f_namelen = NAME_MAX, .f_frsize = kBlockBytes};
  result->f_blocks = result->f_bfree = result->f_bavail = kBlocks;
  result->f_files = result->f_ffree = kFiles;
  return 0;
}

long AccessAt(int folder, const char* path, int wanted, int flags) {
  if ((wanted & ~(R_OK | W_OK | X_OK)) != 0) return -EINVAL;
  const File file = Find(folder, path, flags);
  if (!file.exists()) return NoteAbsent(folder, path, file);
  if ((wanted & W_OK) != 0 && file.is_read_only()) return -EROFS;
  if (UsersEntryAt(file.path).mode != 0) return IsPermitted(file.path, wanted) ? 0 : -EACCES;
  return (wanted & ~(file.Mode() >> 6)) == 0 ? 0 : -EACCES;
}

long ReadLinkAt(int folder, const char* path, char* result, int room_bytes) {
  if (room_bytes <= 0) return -EINVAL;
  const File file = Find(folder, path, AT_SYMLINK_NOFOLLOW);
  if (file.path.starts_with("/proc/self/fd/")) {  // As ttyname asks.
    const File open = Find(folder, path);
    if (IsTerminal(open)) return static_cast<long>(NameOfTerminal(open).copy(result, room_bytes));
  }
  if (!file.exists()) return -file.error;
  return file.kind == FileKind::kLink ? static_cast<long>(LinkAt(file.path).copy(result, room_bytes)) : -EINVAL;
}

// 0, or why the task may not change its attributes.
long CheckIsOwn(const File& file) {
  if (!file.exists()) return -file.error;
  if (file.is_read_only()) return -EROFS;
  return file.kind > FileKind::kStored && !file.is_pipe() ? -EPERM : 0;
}

long ChangeModeAt(int folder, const char* path, mode_t mode, int flags) {
  const File file = Find(folder, path, flags);
  if (const long error = CheckIsOwn(file); error != 0) return error;
  if ((UsersEntryAt(file.path).denied & abi::user_folder::Entry::kChangeMode) != 0) return -EPERM;
  ChangeAttributesAt(file.path).mode = (file.Mode() & S_IFMT) | (mode & ALLPERMS);
  NoteNameChange(file.path, NameChange::kMode);
  TellOfMode(file, mode & ALLPERMS);
  return 0;
}

long ChangeOwnerAt(int folder, const char* path, int user, int group, int flags) {
  if (const long error = CheckIsOwn(Find(folder, path, flags)); error != 0) return error;
  return (user == -1 || user == kUserId) && (group == -1 || group == kUserId) ? 0 : -EPERM;
}

long ChangeTimesAt(int folder, const char* path, const timespec* times, int flags) {
  constexpr timespec kBothNow[] = {{0, UTIME_NOW}, {0, UTIME_NOW}};
  const std::span wanted(times == nullptr ? kBothNow : times, 2);
  for (const timespec& time : wanted) {
    const bool is_valid = time.tv_nsec >= 0 && time.tv_nsec < 1'000'000'000;
    if (!is_valid && time.tv_nsec != UTIME_NOW && time.tv_nsec != UTIME_OMIT) return -EINVAL;
  }
  const File file = Find(folder, path, path == nullptr && folder != AT_FDCWD ? AT_EMPTY_PATH : flags);
  if (const long error = CheckIsOwn(file); error != 0) return error;
  Attributes& attributes = ChangeAttributesAt(file.path);
  const auto set = [](timespec& time, timespec to) {
    if (to.tv_nsec != UTIME_OMIT) time = to.tv_nsec == UTIME_NOW ? TimeNow() : to;
  };
  set(attributes.accessed, wanted[0]);
  set(attributes.modified, wanted[1]);
  attributes.has_times = true;
  if (wanted[1].tv_nsec != UTIME_OMIT) DateAt(file.path, attributes.modified);
  NoteNameChange(file.path, NameChange::kTimes);
  return 0;
}

}  // namespace

Answer AnswerPathCall(const SystemCall& call) {
  const auto [a, b, c, d, e, f] = call.arguments;
  // The older calls are the newer ones from the working folder, or on a descriptor with no path.
  const auto here = [](auto... arguments) { return SystemCall{0, {AT_FDCWD, arguments...}}; };
  const auto itself = [&](auto... arguments) { return SystemCall{0, {a, 0, arguments..., AT_EMPTY_PATH}}; };
  switch (call.number) {
    case SYS_openat:
      return call(OpenAt);
    case SYS_open:
      return here(a, b, c)(OpenAt);
    case SYS_creat:
      return here(a, O_CREAT | O_WRONLY | O_TRUNC, b)(OpenAt);
    case SYS_truncate:
      return call(Truncate);
    case SYS_newfstatat:
      return call(StatusAt);
    case SYS_stat:
      return here(a, b)(StatusAt);
    case SYS_lstat:
      return here(a, b, AT_SYMLINK_NOFOLLOW)(StatusAt);
    case SYS_fstat:
      return itself(b)(StatusAt);
    case SYS_statx:
      return call(ExtendedStatusAt);
    case SYS_statfs:
      return here(a, b)(FileSystemAt);
    case SYS_fstatfs:
      return itself(b)(FileSystemAt);
    case SYS_faccessat2:
      return call(AccessAt);
    case SYS_faccessat:
      return SystemCall{0, {a, b, c}}(AccessAt);
    case SYS_access:
      return here(a, b)(AccessAt);
    case SYS_readlinkat:
      return call(ReadLinkAt);
    case SYS_readlink:
      return here(a, b, c)(ReadLinkAt);
    case SYS_fchmodat:
      return SystemCall{0, {a, b, c}}(ChangeModeAt);
    case SYS_chmod:
      return here(a, b)(ChangeModeAt);
    case SYS_fchmod:
      return itself(b)(ChangeModeAt);
    case SYS_fchownat:
      return call(ChangeOwnerAt);
    case SYS_chown:
      return here(a, b, c)(ChangeOwnerAt);
    case SYS_lchown:
      return here(a, b, c, AT_SYMLINK_NOFOLLOW)(ChangeOwnerAt);
    case SYS_fchown:
      return itself(b, c)(ChangeOwnerAt);
    case SYS_utimensat:  // The C library's utime and utimes come here.
      return call(ChangeTimesAt);
    case SYS_umask:
      return ExchangeUmask(a);
    default:
      return AnswerFolderCall(call);
  }
}

}  // namespace tine::guest
