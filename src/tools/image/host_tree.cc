#include "tools/image/host_tree.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "abi/image.h"
#include "abi/user_folder.h"
#include "base/fd.h"
#include "base/quoted.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As in Linux.
constexpr std::size_t kBytesCopiedAtOnce = 1 << 20;

std::unexpected<Error> CannotPack(const fs::path& path, std::error_code why = {errno, std::generic_category()}) {
  return Fail(ErrorKind::kBadInput, "cannot put {} in an image: {}", path.native(), why.message());
}

bool CanBeInImage(const struct stat& status) {
  return S_ISREG(status.st_mode) || S_ISDIR(status.st_mode) || S_ISLNK(status.st_mode);
}

bool IsImage(const fs::path& path, const struct stat& status) {
  if (!S_ISREG(status.st_mode) || status.st_size == 0 || status.st_size % abi::kImagePageBytes != 0) return false;
  Bytes start(abi::kImageMagic.size());
  const Result<Fd> file = Fd::Open(path, O_RDONLY);
  return file && file->ReadAt(0, start) && std::ranges::equal(AsText(start), abi::kImageMagic);
}

bool IsReadable(const fs::path& path, const struct stat& status) {
  return S_ISLNK(status.st_mode) || access(path.c_str(), S_ISDIR(status.st_mode) ? R_OK | X_OK : R_OK) == 0;
}

// A test's kernel has its own.
bool IsKernels(const fs::path& path) { return path == "/proc" || path == "/sys" || path == "/dev"; }

}  // namespace

bool IsImage(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && IsImage(path, status);
}

bool IsOwnersOnly(const struct stat& status) {
  return (status.st_mode & (S_ISDIR(status.st_mode) ? S_IXGRP | S_IXOTH : S_IRGRP | S_IROTH)) == 0;
}

bool IsInClosedFolder(const fs::path& real, std::span<const fs::path> bases) {
  for (fs::path above = real; above.has_relative_path(); above = above.parent_path()) {
    const auto is_below = [&](const fs::path& base) {
      return abi::user_folder::IsWithin(base.native(), above.native());
    };
    if (std::ranges::any_of(bases, is_below)) break;
    struct stat status{};
    if (stat(above.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && IsOwnersOnly(status)) return true;
  }
  return false;
}

std::uint64_t TimeOf(const struct stat& status) {
  const auto seconds = std::clamp<std::int64_t>(status.st_mtim.tv_sec, 0, abi::kLatestImageTimeNs / 1'000'000'000);
  return seconds * 1'000'000'000 + status.st_mtim.tv_nsec;
}

std::vector<abi::ImageHole> HolesOf(const fs::path& file, const struct stat& status) {
  if (status.st_blocks * S_BLKSIZE >= status.st_size) return {};
  const auto round_up = [](std::uint64_t bytes) { return (bytes + abi::kImagePageBytes - 1) & -abi::kImagePageBytes; };
  const Fd opened(open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  std::vector<abi::ImageHole> holes;
  for (off_t data = 0; data >= 0;) {
    const off_t hole = lseek(opened.get(), data, SEEK_HOLE);
    if (hole < 0 || hole >= status.st_size) break;
    data = lseek(opened.get(), hole, SEEK_DATA);
    if (data < 0 && errno != ENXIO) break;
    const std::uint64_t end =
        data < 0 || data >= status.st_size ? round_up(status.st_size) : data & -abi::kImagePageBytes;
    if (round_up(hole) < end) holes.push_back({round_up(hole), end});
  }
  return holes;
}

Result<> HostTree::Add(const fs::path& path) {
  const fs::path real = TRY(AddWayTo(path));
  ImageNode& node = NodeAt(real);
  if (access(real.c_str(), R_OK) != 0) return CannotPack(path);
  const bool is_closed = IsInClosedFolder(real, bases_);
  if (S_ISDIR(node.mode)) return AddEntries(real, node, leave_out_, is_closed);
  if (is_closed && node.size > 0 && !private_file_) private_file_ = real;
  return {};
}

Result<> HostTree::AddSystem() {
  const fs::path usr = TRY(AddWayTo("/usr"));
  TRY(AddEntries(usr, NodeAt(usr), [&](const fs::path& path) {
    struct stat status{};  // Root's image is the same as anybody's.
    const bool is_roots = geteuid() == 0 && lstat(path.c_str(), &status) == 0 && IsOwnersOnly(status);
    return is_roots || path == usr / "local" || leave_out_(path);
  }));
  std::vector<fs::path> others = {
      "/bin", "/sbin", "/lib", "/lib64", "/etc/alternatives", "/etc/ld.so.cache", "/etc/os-release", "/etc/services"};
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator("/etc", error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with("python3") || name.starts_with("java")) others.push_back(entry.path());
  }
  for (const fs::path& path : others) {
    if (!fs::exists(path, error) || leave_out_(path)) continue;
    const fs::path real = TRY(AddWayTo(path));
    if (!real.native().starts_with(usr.native() + "/")) TRY(Add(real));
  }
  return {};
}

std::optional<std::string> HostTree::DescribeUnreadable() const {
  if (unreadable_.empty()) return std::nullopt;
  return fmt::format("you may not read {}{}, so the image lacks that", Quoted(unreadable_.front().native()),
                     unreadable_.size() > 1 ? fmt::format(" and {} more", unreadable_.size() - 1) : "");
}

Result<fs::path> HostTree::AddWayTo(const fs::path& path) {
  std::error_code error;
  const fs::path whole = fs::absolute(path, error);
  if (error) return CannotPack(path, error);
  std::deque<fs::path> parts(whole.begin(), whole.end());
  fs::path real = "/";
  for (int links = 0; !parts.empty();) {
    const fs::path part = std::move(parts.front());
    parts.pop_front();
    if (part.empty() || part == ".") continue;
    if (part == "/" || part == "..") {
      real = part == "/" ? part : real.parent_path();
      continue;
    }
    struct stat status{};
    if (lstat((real / part).c_str(), &status) != 0) return CannotPack(path);
    if (!CanBeInImage(status) || IsKernels(real / part)) {
      return Fail(ErrorKind::kBadInput, "cannot put {} in an image, which holds only ordinary files", path.native());
    }
    ImageNode& node = NodeAt(real / part);
    TRY(Describe(real / part, status, node));
    if (!S_ISLNK(node.mode)) {
      real /= part;
    } else if (const fs::path target = node.target; ++links <= kMostLinks) {
      parts.insert(parts.begin(), target.begin(), target.end());
    } else {
      return CannotPack(path, std::make_error_code(std::errc::too_many_symbolic_link_levels));
    }
  }
  return real;
}

ImageNode& HostTree::NodeAt(const fs::path& real) {
  ImageNode* node = &root_;
  for (const fs::path& part : real.relative_path()) node = &node->entries[part];
  return *node;
}

ImageNode* HostTree::FindFolder(const fs::path& real) {
  ImageNode* node = &root_;
  for (const fs::path& part : real.relative_path()) {
    const auto found = node->entries.find(part);
    if (found == node->entries.end() || !S_ISDIR(found->second.mode)) return nullptr;
    node = &found->second;
  }
  return node;
}

void HostTree::ForgetTimeOf(const fs::path& real) {
  if (ImageNode* folder = FindFolder(real)) folder->time_ns = 0;
}

void HostTree::DropIfEmpty(const fs::path& real) {
  const ImageNode* folder = FindFolder(real);
  if (folder != nullptr && folder->entries.empty()) FindFolder(real.parent_path())->entries.erase(real.filename());
}

Result<> HostTree::Describe(const fs::path& real, const struct stat& status, ImageNode& node) {
  if (node.mode != 0) return {};
  // The test's user will own it, and may read what this one can.
  node.mode = static_cast<std::uint16_t>(status.st_mode | S_IRUSR | (S_ISDIR(status.st_mode) ? S_IXUSR : 0));
  if (!S_ISDIR(status.st_mode)) node.time_ns = TimeOf(status);
  if (S_ISREG(status.st_mode)) {
    const auto [known, is_new] = by_inode_.try_emplace({status.st_dev, status.st_ino}, sources_.size());
    if (is_new) sources_.push_back({real, node.time_ns});
    node.size = status.st_size;
    node.contents = known->second;
    node.holes = HolesOf(real, status);
    if (!private_file_ && node.size > 0 && IsOwnersOnly(status)) private_file_ = real;
    if (is_new && (bytes_ += node.size) > most_bytes_) {
      return Fail(ErrorKind::kBadInput, "with {}, there is over {} GiB", real.native(), most_bytes_ >> 30);
    }
  }
  std::error_code error;
  if (S_ISLNK(status.st_mode)) node.target = fs::read_symlink(real, error);
  return error ? CannotPack(real, error) : Result<>();
}

Result<> HostTree::AddEntries(const fs::path& real, ImageNode& folder, const LeaveOut& leave_out, bool is_closed) {
  if (struct stat own{}; stat(real.c_str(), &own) == 0) folder.time_ns = std::max<std::uint64_t>(TimeOf(own), 1);
  std::error_code error;
  for (fs::directory_iterator entry(real, error); !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const fs::path& path = entry->path();
    if (IsKernels(path) || leave_out(path)) continue;
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0) {
      if (errno == ENOENT) continue;  // It has just been removed.
      return CannotPack(path);
    }
    if (!CanBeInImage(status) || IsImage(path, status)) continue;
    if (!IsReadable(path, status)) {
      unreadable_.push_back(path);
      continue;
    }
    ImageNode& node = folder.entries[path.filename()];
    TRY(Describe(path, status, node));
    if (S_ISLNK(node.mode)) links_.push_back(path);
    if (is_closed && node.size > 0 && !private_file_) private_file_ = path;
    if (S_ISDIR(node.mode)) TRY(AddEntries(path, node, leave_out, is_closed || IsOwnersOnly(status)));
  }
  return error ? CannotPack(real, error) : Result<>();
}

Result<ImageLayout> HostTree::LayOut() {
  if (private_file_) root_.mode = S_IFDIR | S_IRWXU;
  return ImageLayout::Of(root_);
}

Result<> HostTree::Write(const ImageLayout& layout, const std::function<Result<>(ByteView)>& write) const {
  TRY(write(layout.index));
  std::uint64_t written = layout.index.size();
  const Bytes zeros(abi::kImageChunkBytes);
  Bytes buffer(kBytesCopiedAtOnce);
  for (const auto& [start, size, contents] : layout.pieces) {
    TRY(write(ByteView(zeros).first(start - written)));
    const auto& [path, time_ns] = sources_[contents];
    const Fd file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!file) return CannotPack(path);
    Result<> read;
    for (std::uint64_t offset = 0; offset < size && read; offset += buffer.size()) {
      const MutableByteView some = MutableByteView(buffer).first(std::min(buffer.size(), size - offset));
      if ((read = file.ReadAt(offset, some))) TRY(write(some));
    }
    struct stat status{};
    if (fstat(file.get(), &status) != 0 || std::cmp_not_equal(status.st_size, size) || TimeOf(status) != time_ns) {
      return Fail(ErrorKind::kBadInput, "{} changed while it was being put in an image; try again when it is complete",
                  path.native());
    }
    if (!read) return Fail(ErrorKind::kBadInput, "cannot put {} in an image: {}", path.native(), read.error().message);
    written = start + size;
  }
  return write(ByteView(zeros).first(layout.image_bytes - written));
}

}  // namespace tine
