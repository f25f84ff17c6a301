// Opening, closing and controlling descriptors.

#include <linux/close_range.h>
#include <linux/openat2.h>
#include <sys/ioctl.h>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/files/disk_files.h"
#include "toolchain/kernel/files/locks.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/files/pipe.h"
#include "toolchain/kernel/process/calls.h"

namespace tine::kernel {
namespace {

constexpr int kLargeFile = 0100000;  // The C library's O_LARGEFILE is zero.
constexpr int kSettableFlags = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME;
constexpr int kKeptFlags = O_ACCMODE | kSettableFlags | O_SYNC | O_TMPFILE | O_NOFOLLOW | O_PATH;

bool IsRunning(const InodePointer& inode) {
  return std::ranges::any_of(AllProcesses(), [&](const auto& entry) { return entry.second->program == inode; });
}

Result<FilePointer> OpenExisting(const InodePointer& inode, int flags) {
  const int kept = (flags & kKeptFlags) | kLargeFile;
  const bool writes = (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0;
  if (S_ISLNK(inode->mode)) return Error(ELOOP);
  if (inode->is_folder() && (writes || (flags & O_CREAT) != 0)) return Error(EISDIR);
  FailIfWithheld(*inode);
  if (!inode->Allows(((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) | (writes ? W_OK : 0))) return Error(EACCES);
  if (inode->is_folder()) return std::make_shared<FolderFile>(inode, kept);
  if (inode->behaviour && inode->behaviour->open) return inode->behaviour->open(inode, kept | (flags & O_NOCTTY));
  if (inode->behaviour) return RegularFile::WithText(inode, kept, inode->behaviour->text());
  if (S_ISFIFO(inode->mode)) return (flags & O_ACCMODE) == O_ACCMODE ? Error(EINVAL) : OpenPipe(inode, kept);
  if (!S_ISREG(inode->mode)) return Error(ENXIO);
  if (writes && IsRunning(inode)) return Error(ETXTBSY);
  if ((flags & O_TRUNC) != 0) TRY(Truncate(*inode, 0));
  inode->cache_signs.was_read |= !writes;
  TraceOpen(*inode);
  return std::make_shared<RegularFile>(inode, kept);
}

Result<FilePointer> Open(int folder, const std::string& path, int flags, std::uint32_t mode) {
  if (ThisCall().file) return OpenPipe(ThisCall().file->inode(), flags);
  if ((flags & O_PATH) != 0) flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW;
  const bool creates = (flags & O_CREAT) != 0;
  const bool is_nameless = (flags & O_TMPFILE) == O_TMPFILE;
  if ((creates && (flags & O_DIRECTORY) != 0) || (is_nameless && (flags & O_ACCMODE) == O_RDONLY)) return Error(EINVAL);
  const bool must_be_new = creates && (flags & O_EXCL) != 0;
  const LastLink last_link = must_be_new                 ? LastLink::kKept
                             : (flags & O_NOFOLLOW) != 0 ? LastLink::kFollowedBeforeSlash
                                                         : LastLink::kFollowed;
  if (creates && path.ends_with('/') && Resolve(folder, path, LastLink::kKept)) return Error(EISDIR);
  const Entry entry = TRY(Resolve(folder, path, last_link));
  const auto make = [&](const InodePointer& in) -> Result<FilePointer> {
    TRY(CheckMayChange(*in));
    const InodePointer inode = Inode::Make(S_IFREG | (mode & 07777 & ~ThisProcess().umask));
    inode->NoteModified();
    if (is_nameless) {
      inode->parent = in;
      inode->name = "#";
    } else {
      in->Add(entry.name, inode);
    }
    return std::make_shared<RegularFile>(inode, (flags & kKeptFlags) | kLargeFile);
  };
  if (creates && entry.ends_in_slash) return Error(EISDIR);
  if (!entry.inode) return creates ? make(entry.folder) : Error(ENOENT);
  if (must_be_new) return Error(EEXIST);
  if (((flags & O_DIRECTORY) != 0 || entry.ends_in_slash) && !entry.inode->is_folder()) return Error(ENOTDIR);
  if (is_nameless) return make(entry.inode);
  if ((flags & O_PATH) != 0) return std::make_shared<File>(entry.inode, flags);
  return OpenExisting(entry.inode, flags);
}

CallResult Openat(int folder, Address path_at, int flags, std::uint32_t mode) {
  const std::string path = TRY(ReadString(path_at));
  TRY(FreeDescriptor());
  const Result<FilePointer> file = Open(folder, path, flags, mode);
  if (file || file.error() == ENOENT) NoteLookUp(folder, path, file.has_value());
  return Install(TRY(file), flags);
}

CallResult Openat2(int folder, Address path, User<open_how> given, std::uint64_t size) {
  if (size < sizeof(open_how) || size > kPageBytes) return Error(size > kPageBytes ? E2BIG : EINVAL);
  const open_how how = TRY(given.Load());
  const auto flags = static_cast<int>(how.flags);
  const bool creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  if (how.flags > INT32_MAX || how.mode > (creates ? 07777 : 0) || how.resolve >= 2 * RESOLVE_CACHED)
    return Error(EINVAL);
  if ((how.resolve & (RESOLVE_IN_ROOT | RESOLVE_NO_XDEV)) != 0)
    FailAsUnsupported("called openat2 with RESOLVE_IN_ROOT or RESOLVE_NO_XDEV");
  const bool keeps_link = (flags & O_NOFOLLOW) != 0 || (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
  TRY(CheckBounds(folder, TRY(ReadString(path)), keeps_link ? LastLink::kFollowedBeforeSlash : LastLink::kFollowed,
                  how.resolve));
  return Openat(folder, path, flags, how.mode);
}

CallResult Creat(Address path, std::uint32_t mode) {
  return Openat(AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode);
}

CallResult MemfdCreate(Address name, unsigned flags) {
  if ((flags & ~(MFD_CLOEXEC | MFD_ALLOW_SEALING)) != 0) return Error(EINVAL);
  const InodePointer inode = Inode::Make(S_IFREG | 0777);
  inode->name = "/memfd:" + TRY(ReadString(name, 250));
  return Install(std::make_shared<RegularFile>(inode, O_RDWR | kLargeFile), (flags & MFD_CLOEXEC) != 0 ? O_CLOEXEC : 0);
}

CallResult Pipe(Address numbers) { return Pipe2(numbers, 0); }

CallResult Close(int descriptor) {
  TRY(AnyFileOf(descriptor));
  ThisProcess().descriptors.Close(descriptor, ThisProcess().id);
  return 0;
}

CallResult CloseRange(unsigned first, unsigned last, unsigned flags) {
  if (first > last || (flags & ~CLOSE_RANGE_CLOEXEC) != 0) return Error(EINVAL);
  Descriptors& descriptors = ThisProcess().descriptors;
  for (long number = first; number <= last && number < descriptors.end(); ++number) {
    if (flags == 0) descriptors.Close(number, ThisProcess().id);
    if (const auto slot = descriptors.Find(number)) (*slot)->closes_on_exec = true;
  }
  return 0;
}

bool IsPossibleDescriptor(unsigned number) { return number < ThisProcess().limits[RLIMIT_NOFILE].rlim_cur; }

CallResult Dup(int descriptor) { return Install(TRY(AnyFileOf(descriptor)), 0); }

CallResult Dup3(int from, int to, int flags) {
  if ((flags & ~O_CLOEXEC) != 0 || from == to) return Error(EINVAL);
  FilePointer file = TRY(AnyFileOf(from));
  if (!IsPossibleDescriptor(to)) return Error(EBADF);
  ThisProcess().descriptors.Close(to, ThisProcess().id);
  return Install(std::move(file), flags, to);
}

CallResult Dup2(int from, int to) {
  TRY(AnyFileOf(from));
  return from == to ? to : Dup3(from, to, 0);
}

CallResult Fcntl(int descriptor, int request, Address argument) {
  Descriptors::Slot& slot = *TRY(ThisProcess().descriptors.Find(descriptor));
  const int number = static_cast<int>(argument);
  switch (request) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (!IsPossibleDescriptor(number)) return Error(EINVAL);
      return Install(slot.file, request == F_DUPFD ? 0 : O_CLOEXEC, number);
    case F_GETFD:
      return slot.closes_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      slot.closes_on_exec = (number & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return slot.file->flags & ~O_NOCTTY;
    default:
      break;
  }
  File& file = *TRY(FileOf(descriptor));
  switch (request) {
    case F_SETFL:
      if ((number & O_ASYNC) != 0 && file.can_wait()) FailAsUnsupported("asked for SIGIO");
      file.flags = (file.flags & ~kSettableFlags) | (number & kSettableFlags);
      return 0;
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_GETLK:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      return ControlLock(file, request, {argument});
    case F_GETPIPE_SZ:
    case F_SETPIPE_SZ:
      return ControlPipeSize(file, request, static_cast<unsigned>(number));
    case F_GETOWN:
    case F_SETOWN:
      return 0;  // Nothing here sends an owner a signal.
    default:
      return Error(EINVAL);
  }
}

CallResult Ioctl(int descriptor, std::uint32_t request, Address argument) {
  const FilePointer file = TRY(FileOf(descriptor));
  if (request == FIOCLEX || request == FIONCLEX) return Fcntl(descriptor, F_SETFD, request == FIOCLEX ? FD_CLOEXEC : 0);
  if (request != FIONBIO && request != FIOASYNC) return file->Control(request, argument);
  const int flag = request == FIONBIO ? O_NONBLOCK : O_ASYNC;
  return Fcntl(descriptor, F_SETFL, TRY(User<int>{argument}.Load()) != 0 ? file->flags | flag : file->flags & ~flag);
}

}  // namespace

void AddDescriptorCalls(CallTable& table) {
  table.Add<Openat>(SYS_openat);
  table.AddInWorkingFolder<Openat, 3>(SYS_open);
  table.Add<Openat2>(SYS_openat2);
  table.Add<Creat>(SYS_creat);
  table.Add<MemfdCreate>(SYS_memfd_create);
  table.Add<Pipe>(SYS_pipe);
  table.Add<Pipe2>(SYS_pipe2);
  table.Add<Close>(SYS_close);
  table.Add<CloseRange>(SYS_close_range);
  table.Add<Dup>(SYS_dup);
  table.Add<Dup2>(SYS_dup2);
  table.Add<Dup3>(SYS_dup3);
  table.Add<Fcntl>(SYS_fcntl);
  table.Add<Ioctl>(SYS_ioctl);
  table.Add<Flock>(SYS_flock);
}

}  // namespace tine::kernel
