// Making, removing and renaming the entries of folders, and the working folder.

#include <cstdio>
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/process/calls.h"

namespace tine::kernel {
namespace {

CallResult AddNew(int folder, Address path, std::uint32_t mode) {
  const Entry entry = TRY(ResolveNew(folder, TRY(ReadString(path)), S_ISDIR(mode)));
  entry.folder->Add(entry.name, Inode::Make(mode & ~ThisProcess().umask));
  return 0;
}

CallResult Mkdirat(int folder, Address path, std::uint32_t mode) {
  return AddNew(folder, path, S_IFDIR | (mode & 01777));
}

CallResult Mknodat(int folder, Address path, std::uint16_t mode) {
  if ((mode & S_IFMT) == 0) mode |= S_IFREG;
  if (S_ISCHR(mode) || S_ISBLK(mode) || S_ISDIR(mode)) return Error(EPERM);
  return S_ISREG(mode) || S_ISFIFO(mode) || S_ISSOCK(mode) ? AddNew(folder, path, mode) : Error(EINVAL);
}

CallResult Symlinkat(Address target, int folder, Address path) {
  const InodePointer link = Inode::Make(S_IFLNK | 0777);
  link->target = TRY(ReadString(target));
  if (link->target.empty()) return Error(ENOENT);
  const Entry entry = TRY(ResolveNew(folder, TRY(ReadString(path))));
  entry.folder->Add(entry.name, link);
  return 0;
}

CallResult Linkat(int old_folder, Address old_path, int folder, Address path, int flags) {
  if ((flags & ~(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) != 0) return Error(EINVAL);
  const int how = (flags & AT_EMPTY_PATH) | ((flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW);
  const InodePointer inode = TRY(FindInode(old_folder, TRY(ReadString(old_path)), how));
  const Entry entry = TRY(ResolveNew(folder, TRY(ReadString(path))));
  if (inode->is_folder()) return Error(EPERM);
  if (inode->behaviour || !inode->parent) return Error(EXDEV);
  entry.folder->Add(entry.name, inode);
  return 0;
}

CallResult Unlinkat(int folder, Address path, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return Error(EINVAL);
  const bool wants_folder = flags != 0;
  const Entry entry = TRY(Resolve(folder, TRY(ReadString(path)), LastLink::kKept));
  if (entry.is_dots()) return Error(!wants_folder ? EISDIR : entry.name == "." ? EINVAL : ENOTEMPTY);
  if (!entry.inode) return Error(ENOENT);
  if (!wants_folder && entry.ends_in_slash) return Error(entry.inode->is_folder() ? EISDIR : ENOTDIR);
  TRY(CheckMayChange(*entry.folder));
  if (entry.inode->is_folder() != wants_folder) return Error(wants_folder ? ENOTDIR : EISDIR);
  if (wants_folder && !entry.inode->Names().empty()) return Error(ENOTEMPTY);
  entry.folder->Remove(entry.name);
  return 0;
}

bool IsWithin(const Inode* inode, const InodePointer& folder) {
  while (inode != nullptr && inode != folder.get()) inode = inode->parent.get();
  return inode != nullptr;
}

Result<> CheckRename(const Entry& from, const Entry& to, unsigned flags) {
  const bool exchanges = flags == RENAME_EXCHANGE;
  if (from.is_dots()) return Error(EBUSY);
  if (to.is_dots()) return Error(flags == RENAME_NOREPLACE ? EEXIST : EBUSY);
  if (!from.inode || to.folder->links == 0 || (exchanges && !to.inode)) return Error(ENOENT);
  if (to.inode && flags == RENAME_NOREPLACE) return Error(EEXIST);
  if (exchanges && !to.inode->is_folder() && to.ends_in_slash) return Error(ENOTDIR);
  if (!from.inode->is_folder() && (from.ends_in_slash || (!exchanges && to.ends_in_slash))) return Error(ENOTDIR);
  if (IsWithin(to.folder.get(), from.inode)) return Error(EINVAL);
  if (to.inode && IsWithin(from.folder.get(), to.inode)) return Error(exchanges ? EINVAL : ENOTEMPTY);
  if (from.inode == to.inode) return {};
  TRY(CheckMayChange(*from.folder));
  TRY(CheckMayChange(*to.folder));
  if (!to.inode || exchanges) return {};
  if (from.inode->is_folder() != to.inode->is_folder()) return Error(to.inode->is_folder() ? EISDIR : ENOTDIR);
  if (to.inode->is_folder() && !to.inode->Names().empty()) return Error(ENOTEMPTY);
  return {};
}

CallResult Renameat2(int old_folder, Address old_path, int folder, Address path, unsigned flags) {
  if (flags > RENAME_EXCHANGE) return Error(EINVAL);
  const Entry from = TRY(Resolve(old_folder, TRY(ReadString(old_path)), LastLink::kKept));
  const Entry to = TRY(Resolve(folder, TRY(ReadString(path)), LastLink::kKept));
  TRY(CheckRename(from, to, flags));
  if (from.inode == to.inode) return 0;
  from.folder->Remove(from.name);
  to.folder->Add(to.name, from.inode);
  if (flags == RENAME_EXCHANGE) from.folder->Add(from.name, to.inode);
  return 0;
}

CallResult Renameat(int old_folder, Address old_path, int folder, Address path) {
  return Renameat2(old_folder, old_path, folder, path, 0);
}
CallResult Rename(Address from, Address to) { return Renameat(AT_FDCWD, from, AT_FDCWD, to); }
CallResult Link(Address from, Address to) { return Linkat(AT_FDCWD, from, AT_FDCWD, to, 0); }
CallResult Symlink(Address target, Address path) { return Symlinkat(target, AT_FDCWD, path); }
CallResult Rmdir(Address path) { return Unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }

CallResult Readlinkat(int folder, Address path_at, Address to, int size) {
  if (size <= 0) return Error(EINVAL);
  const std::string path = TRY(ReadString(path_at));
  const InodePointer link = TRY(FindInode(folder, path, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH));
  if (!S_ISLNK(link->mode)) return Error(path.empty() ? ENOENT : EINVAL);
  const std::string target = link->Target().substr(0, size);
  TRY(CopyToUser(to, target.data(), target.size()));
  return target.size();
}

CallResult Enter(InodePointer folder) {
  if (!folder->is_folder()) return Error(ENOTDIR);
  if (!folder->Allows(X_OK)) return Error(EACCES);
  ThisProcess().folder = std::move(folder);
  return 0;
}
CallResult Chdir(Address path) { return Enter(TRY(FindInode(AT_FDCWD, TRY(ReadString(path)), 0))); }
CallResult Fchdir(int descriptor) { return Enter(TRY(AnyFileOf(descriptor))->inode()); }

CallResult Getcwd(Address to, std::uint64_t size) {
  if (ThisProcess().folder->links == 0) return Error(ENOENT);
  const std::string path = ThisProcess().folder->Path();
  if (path.size() >= size) return Error(ERANGE);
  TRY(CopyToUser(to, path.c_str(), path.size() + 1));
  return path.size() + 1;
}

}  // namespace

void AddNameCalls(CallTable& table) {
  table.Add<Mkdirat>(SYS_mkdirat);
  table.AddInWorkingFolder<Mkdirat, 2>(SYS_mkdir);
  table.Add<Mknodat>(SYS_mknodat);
  table.AddInWorkingFolder<Mknodat, 2>(SYS_mknod);
  table.Add<Symlinkat>(SYS_symlinkat);
  table.Add<Symlink>(SYS_symlink);
  table.Add<Linkat>(SYS_linkat);
  table.Add<Link>(SYS_link);
  table.Add<Unlinkat>(SYS_unlinkat);
  table.AddInWorkingFolder<Unlinkat, 1>(SYS_unlink);
  table.Add<Rmdir>(SYS_rmdir);
  table.Add<Renameat2>(SYS_renameat2);
  table.Add<Renameat>(SYS_renameat);
  table.Add<Rename>(SYS_rename);
  table.Add<Readlinkat>(SYS_readlinkat);
  table.AddInWorkingFolder<Readlinkat, 3>(SYS_readlink);
  table.Add<Chdir>(SYS_chdir);
  table.Add<Fchdir>(SYS_fchdir);
  table.Add<Getcwd>(SYS_getcwd);
}

}  // namespace tine::kernel
