#include "base/small_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/disk_call.h"
#include "base/fd.h"

namespace tine {
namespace {

Result<> Replace(const std::filesystem::path& path, std::string_view contents, int mode, bool sync) {
  const std::string draft = path.native() + ".new";
  const Fd file = TRY(Fd::Open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, mode));
  if (!file.WriteAt(0, AsBytes(contents)) || (sync && !file.SyncData()) || rename(draft.c_str(), path.c_str()) != 0) {
    return FailWithErrno("cannot write " + path.native());
  }
  return {};
}

Result<> Sync(const std::filesystem::path& path) {
  const Fd fd = TRY(Fd::Open(path, O_RDONLY));
  const DiskCall call;
  if (fsync(fd.get()) != 0) return FailWithErrno(path.native());
  return {};
}

// Whether another account owns the folder, and could have made the way to it with nobody's leave. Root could close such
// a folder, but not to its owner.
bool WasPlanted(const std::filesystem::path& folder, uid_t owner) {
  if (owner == geteuid() || owner == 0) return false;
  std::error_code error;
  for (auto path = absolute(folder, error); path.has_relative_path(); path = path.parent_path()) {
    struct stat own{};
    struct stat parent{};
    if (lstat(path.c_str(), &own) != 0 || stat(path.parent_path().c_str(), &parent) != 0) continue;
    if (own.st_uid == owner && (parent.st_mode & S_IWOTH) != 0) return true;
  }
  return false;
}

// Of a folder that all may write. It may be no more than the top of a new tmpfs, or one that root must not close.
bool IsInCommonUse(const std::filesystem::path& folder, uid_t owner) {
  std::error_code error;
  for (const char* common : {"/tmp", "/var/tmp", "/dev/shm"}) {
    if (std::filesystem::equivalent(folder, common, error)) return true;
  }
  for (std::filesystem::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    struct stat status{};
    if (lstat(entry->path().c_str(), &status) == 0 && status.st_uid != owner) return true;
  }
  return false;
}

Result<> MakeFolder(const std::filesystem::path& folder, mode_t mode) {
  if (access(folder.c_str(), F_OK) == 0) return {};
  const std::filesystem::path parent = folder.has_parent_path() ? folder.parent_path() : ".";
  if (parent != folder) TRY(MakeFolder(parent, 0777));
  if (mkdir(folder.c_str(), mode) != 0 && errno != EEXIST) return FailWithErrno("cannot make " + folder.native());
  return SyncFolder(parent);
}

}  // namespace

Result<std::string> ReadSmallFile(const std::filesystem::path& path) {
  constexpr std::size_t kMostBytes = 32 << 20;
  const Fd file = TRY(Fd::Open(path, O_RDONLY | O_NONBLOCK));  // A pipe may never get a writer.
  fcntl(file.get(), F_SETFL, 0);
  std::string contents;
  char part[4096];
  while (const ssize_t count = read(file.get(), part, sizeof part)) {
    if (count < 0) return FailWithErrno(path.native());
    contents.append(part, count);
    if (contents.size() > kMostBytes) {
      return Fail(ErrorKind::kBadInput, "{}: it is longer than {} MiB", path.native(), kMostBytes >> 20);
    }
  }
  return contents;
}

Result<> WriteSmallFile(const std::filesystem::path& path, std::string_view contents, int mode) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return Fail(ErrorKind::kUnavailable, "cannot make {}: {}", path.parent_path().native(), error.message());
  return Replace(path, contents, mode, false);
}

Result<> WriteSyncedFile(const std::filesystem::path& path, std::string_view contents) {
  TRY(MakeSyncedFolder(path.parent_path()));
  TRY(Replace(path, contents, 0644, true));
  return SyncFolder(path.parent_path());
}

Result<> SyncFolder(const std::filesystem::path& folder) { return Sync(folder); }

Result<> SyncTree(const std::filesystem::path& folder) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(folder, error); entry != end(entry);
       entry.increment(error)) {
    TRY(Sync(entry->path()));
  }
  if (error) return Fail(ErrorKind::kUnavailable, "cannot list {}: {}", folder.native(), error.message());
  TRY(Sync(folder));
  return Sync(folder / "..");
}

Result<> MakeSyncedFolder(const std::filesystem::path& folder) { return MakeFolder(folder, 0777); }

Result<> MakePrivateFolder(const std::filesystem::path& folder) {
  TRY(MakeFolder(folder, 0700));
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0) return FailWithErrno(folder.native());
  if (WasPlanted(folder, status.st_uid)) {
    return Fail(ErrorKind::kBadInput, "{} belongs to another account, and any could have put it there; {}",
                folder.native(), "run this as its owner, or name a folder of your own");
  }
  if (!S_ISDIR(status.st_mode) || (status.st_mode & (S_IRWXG | S_IRWXO)) == 0) return {};
  if ((status.st_mode & S_ISVTX) != 0 && IsInCommonUse(folder, status.st_uid)) {
    return Fail(ErrorKind::kBadInput, "{} is for all accounts; name a folder inside it", folder.native());
  }
  const std::string refusal = fmt::format("cannot close {} to other accounts", folder.native());
  if (chmod(folder.c_str(), status.st_mode & (S_IRWXU | S_ISGID)) != 0 || stat(folder.c_str(), &status) != 0) {
    return FailWithErrno(refusal);
  }
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) == 0) return {};
  return Fail(ErrorKind::kBadInput, "{}: its file system ignores chmod; mount it with mode 0700, or use another",
              refusal);
}

}  // namespace tine
