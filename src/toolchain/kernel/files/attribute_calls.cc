// Reading and changing what an inode says of itself.

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include "toolchain/kernel/files/disk_files.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/process/calls.h"

namespace tine::kernel {
namespace {

constexpr int kPathFlags = AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH;

Result<InodePointer> InodeAt(int folder, Address path, int flags, int other_flags = 0) {
  if ((flags & ~(kPathFlags | other_flags)) != 0) return Error(EINVAL);
  return FindInode(folder, TRY(ReadString(path)), flags);
}

// Every reader of a file asks by its descriptor. One that keeps what it made of the file asks by its name.
Result<struct stat> StatusAt(int folder, Address path, int flags, int other_flags) {
  const InodePointer inode = TRY(InodeAt(folder, path, flags, other_flags));
  const struct stat status = inode->Status();
  if (S_ISREG(inode->mode) && !TRY(ReadString(path)).empty()) {
    inode->cache_signs.was_asked_its_time = ThisProcess().has_asked_time_of_file = true;
  }
  return status;
}

CallResult Fstatat(int folder, Address path, User<struct stat> to, int flags) {
  return to.Store(TRY(StatusAt(folder, path, flags, AT_NO_AUTOMOUNT)));
}
CallResult Lstat(Address path, User<struct stat> to) { return Fstatat(AT_FDCWD, path, to, AT_SYMLINK_NOFOLLOW); }
CallResult Fstat(int descriptor, User<struct stat> to) {
  return to.Store(TRY(AnyFileOf(descriptor))->inode()->Status());
}

CallResult Statx(int folder, Address path, int flags, unsigned /*wanted*/, User<struct statx> to) {
  const struct stat status = TRY(StatusAt(folder, path, flags, AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE));
  const auto stamp = [](const timespec& time) {
    return statx_timestamp{time.tv_sec, static_cast<std::uint32_t>(time.tv_nsec)};
  };
  struct statx answer{};
  answer.stx_mask = STATX_BASIC_STATS;
  answer.stx_blksize = status.st_blksize;
  answer.stx_nlink = status.st_nlink;
  answer.stx_uid = answer.stx_gid = kUserId;
  answer.stx_mode = status.st_mode;
  answer.stx_ino = status.st_ino;
  answer.stx_size = status.st_size;
  answer.stx_blocks = status.st_blocks;
  answer.stx_atime = stamp(status.st_atim);
  answer.stx_ctime = stamp(status.st_ctim);
  answer.stx_mtime = stamp(status.st_mtim);
  answer.stx_rdev_major = status.st_rdev >> 8;
  answer.stx_rdev_minor = status.st_rdev & 0xff;
  answer.stx_dev_minor = status.st_dev;
  return to.Store(answer);
}

CallResult DescribeFileSystem(const Inode& inode, User<struct statfs> to) {
  constexpr std::uint64_t kBlocks = abi::command::kMostFileBytes / kPageBytes, kInodes = 1 << 24;
  const std::string path = inode.Path() + "/";
  const long type = path.starts_with("/proc/")      ? PROC_SUPER_MAGIC
                    : path.starts_with("/dev/pts/") ? DEVPTS_SUPER_MAGIC
                                                    : TMPFS_MAGIC;
  constexpr long kValidFlags = 0x20, kNoAccessTimes = 0x400;
  return to.Store({.f_type = type,
                   .f_bsize = kPageBytes,
                   .f_blocks = 2 * kBlocks,
                   .f_bfree = kBlocks,
                   .f_bavail = kBlocks,
                   .f_files = kInodes,
                   .f_ffree = kInodes,
                   .f_namelen = 255,
                   .f_frsize = kPageBytes,
                   .f_flags = kValidFlags | kNoAccessTimes});
}
CallResult Statfs(Address path, User<struct statfs> to) {
  return DescribeFileSystem(*TRY(InodeAt(AT_FDCWD, path, 0)), to);
}
CallResult Fstatfs(int descriptor, User<struct statfs> to) {
  return DescribeFileSystem(*TRY(AnyFileOf(descriptor))->inode(), to);
}

CallResult Faccessat2(int folder, Address path, int access, int flags) {
  if ((access & ~(R_OK | W_OK | X_OK)) != 0) return Error(EINVAL);
  const InodePointer inode = TRY(InodeAt(folder, path, flags, AT_EACCESS));
  if (access != F_OK) FailIfWithheld(*inode);
  return inode->Allows(access) ? CallResult(0) : Error(EACCES);
}
CallResult Faccessat(int folder, Address path, int access) { return Faccessat2(folder, path, access, 0); }

CallResult ChangeMode(Inode& inode, std::uint32_t mode) {
  if (inode.behaviour && !S_ISCHR(inode.mode)) return Error(EPERM);
  inode.mode = (inode.mode & S_IFMT) | (mode & 07777);
  inode.changed = Today();
  return 0;
}
CallResult Fchmodat(int folder, Address path, std::uint32_t mode) {
  return ChangeMode(*TRY(InodeAt(folder, path, 0)), mode);
}
CallResult Fchmod(int descriptor, std::uint32_t mode) { return ChangeMode(*TRY(FileOf(descriptor))->inode(), mode); }

CallResult ChangeOwner(Inode& inode, int user, int group) {
  if ((user != -1 && user != kUserId) || (group != -1 && group != kUserId)) return Error(EPERM);
  inode.changed = Today();
  return 0;
}
CallResult Fchownat(int folder, Address path, int user, int group, int flags) {
  return ChangeOwner(*TRY(InodeAt(folder, path, flags)), user, group);
}
CallResult Lchown(Address path, int user, int group) {
  return Fchownat(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
}
CallResult Fchown(int descriptor, int user, int group) {
  return ChangeOwner(*TRY(FileOf(descriptor))->inode(), user, group);
}

using TwoTimes = std::array<timespec, 2>;
constexpr TwoTimes kBothNow = {timespec{0, UTIME_NOW}, timespec{0, UTIME_NOW}};

// A time that the file system cannot hold becomes the nearest that it can, as on Linux.
Result<Nanoseconds> NewTime(timespec wanted, Nanoseconds old) {
  if (wanted.tv_nsec == UTIME_OMIT) return old;
  if (wanted.tv_nsec == UTIME_NOW) return Today();
  wanted.tv_sec = std::max(wanted.tv_sec, 0L);
  return std::min(TRY(ToNanoseconds(wanted)), kNever / 2);
}

CallResult ChangeTimes(int folder, Address path, const TwoTimes& times, int flags) {
  if (times[0].tv_nsec == UTIME_OMIT && times[1].tv_nsec == UTIME_OMIT) return 0;
  const InodePointer inode = path == 0 ? TRY(FileOf(folder))->inode() : TRY(InodeAt(folder, path, flags));
  inode->LookForMappedWrites();
  if (times[1].tv_nsec == UTIME_NOW) DateChangeOf(*inode);
  const Nanoseconds accessed = TRY(NewTime(times[0], inode->accessed));
  inode->modified = TRY(NewTime(times[1], inode->modified));
  inode->accessed = accessed;
  inode->cache_signs.was_given_its_time |= times[1].tv_nsec != UTIME_NOW && times[1].tv_nsec != UTIME_OMIT;
  inode->changed = Today();
  return 0;
}

CallResult Utimensat(int folder, Address path, User<TwoTimes> times, int flags) {
  return ChangeTimes(folder, path, times ? TRY(times.Load()) : kBothNow, flags);
}

CallResult Futimesat(int folder, Address path, User<TwoTimes> in_microseconds) {
  if (!in_microseconds) return ChangeTimes(folder, path, kBothNow, 0);
  TwoTimes times = TRY(in_microseconds.Load());
  for (timespec& time : times) time.tv_nsec = std::clamp(time.tv_nsec, -1L, 1'000'000L) * 1000;
  return ChangeTimes(folder, path, times, 0);
}

CallResult Utime(Address path, User<std::array<long, 2>> seconds) {
  if (!seconds) return ChangeTimes(AT_FDCWD, path, kBothNow, 0);
  const auto [accessed, modified] = TRY(seconds.Load());
  return ChangeTimes(AT_FDCWD, path, {timespec{accessed, 0}, timespec{modified, 0}}, 0);
}

CallResult TruncatePath(Address path, long size) {
  if (size < 0) return Error(EINVAL);
  const InodePointer inode = TRY(InodeAt(AT_FDCWD, path, 0));
  if (!S_ISREG(inode->mode)) return Error(inode->is_folder() ? EISDIR : EINVAL);
  if (!inode->Allows(W_OK)) return Error(EACCES);
  TRY(Truncate(*inode, size));
  return 0;
}

}  // namespace

void AddAttributeCalls(CallTable& table) {
  table.Add<Fstatat>(SYS_newfstatat);
  table.AddInWorkingFolder<Fstatat, 2>(SYS_stat);
  table.Add<Lstat>(SYS_lstat);
  table.Add<Fstat>(SYS_fstat);
  table.Add<Statx>(SYS_statx);
  table.Add<Statfs>(SYS_statfs);
  table.Add<Fstatfs>(SYS_fstatfs);
  table.Add<Faccessat2>(SYS_faccessat2);
  table.Add<Faccessat>(SYS_faccessat);
  table.AddInWorkingFolder<Faccessat, 2>(SYS_access);
  table.Add<Fchmodat>(SYS_fchmodat);
  table.AddInWorkingFolder<Fchmodat, 2>(SYS_chmod);
  table.Add<Fchmod>(SYS_fchmod);
  table.Add<Fchownat>(SYS_fchownat);
  table.AddInWorkingFolder<Fchownat, 3>(SYS_chown);
  table.Add<Lchown>(SYS_lchown);
  table.Add<Fchown>(SYS_fchown);
  table.Add<Utimensat>(SYS_utimensat);
  table.Add<Futimesat>(SYS_futimesat);
  table.AddInWorkingFolder<Futimesat, 2>(SYS_utimes);
  table.Add<Utime>(SYS_utime);
  table.Add<TruncatePath>(SYS_truncate);
  for (int number = SYS_setxattr; number <= SYS_fremovexattr; ++number) table.Add<Refuse<ENOTSUP>>(number);
}

}  // namespace tine::kernel
