#include "tools/cli/user_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <random>
#include <set>

#include "base/fd.h"
#include "base/hash.h"
#include "base/worker_pool.h"
#include "data/store/holes.h"
#include "data/store/nameless_file.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;
// More are synced with their whole file system, which also waits for other programs' writes.
constexpr std::size_t kMostFilesSyncedSingly = 64;
constexpr std::size_t kStatThreads = 8;
constexpr std::size_t kLeastBytesWrittenEarly = 256 << 10;
constexpr std::string_view kDraftPrefix = ".tine-";
constexpr std::size_t kRandomDigits = 8;

fs::path FolderOf(const fs::path& file) { return file.has_parent_path() ? file.parent_path() : "."; }

// What the path's symbolic links lead to. Nothing, if that is a descriptor, as with /dev/stdout.
std::optional<fs::path> FollowLinks(fs::path path) {
  for (int links = 0; links < kMostLinks; ++links) {
    struct statfs system{};
    if (statfs(FolderOf(path).c_str(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC) break;
    std::error_code is_no_link;
    const fs::path target = fs::read_symlink(path, is_no_link);
    if (is_no_link) return path;
    path = FolderOf(path) / target;
  }
  return std::nullopt;
}

// Whether another file may take its name. One that the user could not overwrite is not replaced either.
bool IsReplaceable(const fs::path& file) {
  struct statx status{};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_TYPE, &status) != 0) return errno == ENOENT;
  return S_ISREG(status.stx_mode) && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 &&
         access(file.c_str(), W_OK) == 0 && access(FolderOf(file).c_str(), W_OK) == 0;
}

Result<> Sync(const fs::path& path) {
  if (std::error_code ignored; !fs::is_regular_file(path, ignored) && !fs::is_directory(path, ignored)) return {};
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // Neither a folder that may only be written, nor a file system that has no sync, is a reason to fail.
  if (file ? fsync(file.get()) == 0 || errno == EINVAL : errno == EACCES) return {};
  return FailWithErrno("cannot write " + path.native());
}

Result<> Fill(const fs::path& file, const fs::path& shown, const FillFile& fill) {
  std::ofstream stream(file, std::ios::binary);
  if (stream) TRY(fill(stream));
  if (stream) stream.close();
  if (!stream) return FailWithErrno("cannot write " + shown.native());
  return {};
}

// It tells which file a draft is of. Eight random digits follow it.
std::string StartOfDraftFor(const fs::path& target) {
  return fmt::format("{}{:.8}", kDraftPrefix, HashBytes(AsBytes(target.filename().native())).Hex());
}

fs::path DraftFor(const fs::path& target) {
  return FolderOf(target) / fmt::format("{}{:08x}", StartOfDraftFor(target), std::random_device()());
}

void CopyOwnerAndMode(const fs::path& from, const Fd& to) {
  if (struct stat old{}; stat(from.c_str(), &old) == 0) {
    std::ignore = fchown(to.get(), old.st_uid, old.st_gid);
    fchmod(to.get(), (old.st_mode & ACCESSPERMS) | S_IWUSR);
  }
}

Result<> Write(const fs::path& path, const FillFile& fill, bool sync) {
  const std::optional<fs::path> target = FollowLinks(path);
  if (!target || !IsReplaceable(*target)) {
    TRY(Fill(path, path, fill));
    return sync ? Sync(path) : Result<>();
  }
  const fs::path draft = DraftFor(*target);
  // It gets its name last, where the file system allows that, so that an interruption leaves nothing.
  Fd file(open(FolderOf(draft).c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0666));
  const fs::path nameless = fmt::format("/proc/self/fd/{}", file.get());
  const bool is_nameless = file && access(nameless.c_str(), W_OK) == 0;
  if (!is_nameless) file = Fd(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file) return FailWithErrno("cannot write " + path.native());
  if (!is_nameless) CopyOwnerAndMode(*target, file);
  const Result<> written = [&]() -> Result<> {
    TRY(Fill(is_nameless ? nameless : draft, path, fill));
    if (is_nameless) CopyOwnerAndMode(*target, file);
    sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);  // So that many files share the wait for the disk.
    if (sync && fsync(file.get()) != 0 && errno != EINVAL) return FailWithErrno("cannot write " + path.native());
    const bool is_in_place = is_nameless && NameFile(file, *target);
    if (is_nameless && !is_in_place) TRY(NameFile(file, draft));
    // Its count of links has changed since it was synced.
    if (is_in_place || rename(draft.c_str(), target->c_str()) == 0)
      return sync && is_nameless ? Sync(*target) : Result<>();
    return FailWithErrno("cannot write " + path.native());
  }();
  if (!written) unlink(draft.c_str());
  return written && sync ? Sync(FolderOf(*target)) : written;
}

// It appears whole or not at all, for one change to its folder where a draft takes three. False if the name is taken,
// or for any other reason; Write can say which.
bool WriteNewFile(const fs::path& path, ByteView bytes) {
  if (access(path.c_str(), F_OK) == 0) return false;
  const Fd file(open(FolderOf(path).c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0666));
  if (!file || !WriteWithHoles(file, 0, bytes) || ftruncate(file.get(), std::ssize(bytes)) != 0) return false;
  // Or the disk would be idle until the sync at the end. Small files are quicker to write all together.
  if (bytes.size() >= kLeastBytesWrittenEarly) sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return NameFile(file, path).has_value();
}

// Those that have any of the files. A link may lead from one to another.
Result<> SyncFileSystems(std::span<const fs::path> paths) {
  std::vector<std::optional<dev_t>> devices(paths.size());
  ForEachInParallel(paths.size(), kStatThreads, [&](std::size_t i) {
    if (struct stat status{}; stat(paths[i].c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
      devices[i] = status.st_dev;
    }
  });
  std::set<dev_t> synced;
  for (std::size_t next = 0; const fs::path& path : paths) {
    const std::optional<dev_t> device = devices[next++];
    if (!device || synced.contains(*device)) continue;
    const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && errno == EACCES) continue;
    if (!file || syncfs(file.get()) != 0) return FailWithErrno("cannot write " + path.native());
    synced.insert(*device);
  }
  return {};
}

}  // namespace

Result<> WriteUserFile(const fs::path& path, const FillFile& fill) { return Write(path, fill, /*sync=*/true); }

Result<> WriteUnsyncedUserFile(const fs::path& path, const FillFile& fill) { return Write(path, fill, /*sync=*/false); }

Result<> WriteUnsyncedUserFile(const fs::path& path, ByteView bytes) {
  if (WriteNewFile(path, bytes)) return {};
  return WriteUnsyncedUserFile(path, [&](std::ostream& file) -> Result<> {
    AppendWithHoles(file, bytes, /*is_last=*/true);
    return {};
  });
}

void AppendWithHoles(std::ostream& file, ByteView bytes, bool is_last) {
  std::ignore = SplitAtHoles(bytes, [&](std::uint64_t offset, ByteView stretch, bool is_hole) -> Result<> {
    // A pipe cannot seek. And only a byte at its very end gives a file its size.
    const std::size_t skipped = stretch.size() - (is_last && offset + stretch.size() == bytes.size() ? 1 : 0);
    if (is_hole && file.flush() &&
        file.rdbuf()->pubseekoff(static_cast<std::streamoff>(skipped), std::ios::cur) != -1) {
      stretch = stretch.subspan(skipped);
    }
    file << AsText(stretch);
    return {};
  });
}

bool NameUnsyncedUserFile(const fs::path& path, const Fd& file) {
  const std::optional<fs::path> target = FollowLinks(path);
  if (!target || !IsReplaceable(*target)) return false;
  if (NameFile(file, *target)) return true;
  CopyOwnerAndMode(*target, file);
  const fs::path draft = DraftFor(*target);
  if (!NameFile(file, draft)) return false;
  if (rename(draft.c_str(), target->c_str()) == 0) return true;
  unlink(draft.c_str());
  return false;
}

Result<> SyncUserFiles(std::span<const fs::path> paths, const fs::path& top) {
  if (paths.size() > kMostFilesSyncedSingly) TRY(SyncFileSystems(std::exchange(paths, {})));
  std::set<fs::path> synced;
  for (fs::path path : paths) {
    for (; path.native().size() > top.native().size() && synced.insert(path).second; path = path.parent_path()) {
      TRY(Sync(path));
    }
  }
  TRY(Sync(top));
  return Sync(top / "..");
}

bool IsDraftName(std::string_view name) {
  return name.starts_with(kDraftPrefix) && name.size() == StartOfDraftFor({}).size() + kRandomDigits &&
         name.find_first_not_of("0123456789abcdef", kDraftPrefix.size()) == std::string_view::npos;
}

void RemoveDraftsOf(std::span<const fs::path> paths) {
  std::map<fs::path, std::set<std::string>> starts_by_folder;
  for (const fs::path& path : paths) starts_by_folder[FolderOf(path)].insert(StartOfDraftFor(path));
  for (const auto& [folder, starts] : starts_by_folder) {
    std::error_code error;
    for (fs::directory_iterator entry(folder, error); !error && entry != end(entry); entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (starts.contains(name.substr(0, name.size() - kRandomDigits))) unlink(entry->path().c_str());
    }
  }
}

Result<> MakeUserFolder(const fs::path& folder) {
  std::error_code error;
  if (!folder.empty()) fs::create_directories(folder, error);
  if (error) return Fail(ErrorKind::kBadInput, "cannot make the folder {}: {}", folder.native(), error.message());
  return {};
}

Result<> DiscardUserFile(const fs::path& path) {
  const std::optional<fs::path> target = FollowLinks(path);
  if (std::error_code ignored; !target || !fs::is_regular_file(*target, ignored)) return {};
  if (IsReplaceable(*target) && unlink(target->c_str()) == 0) return Sync(FolderOf(*target));
  if (truncate(target->c_str(), 0) == 0) return Sync(*target);
  return FailWithErrno("cannot write " + path.native());
}

bool IsAmong(const fs::path& path, std::span<const fs::path> others) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored) &&
         std::ranges::any_of(others, [&](const fs::path& other) { return fs::equivalent(path, other, ignored); });
}

}  // namespace tine
