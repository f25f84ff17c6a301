#include "data/store/spill_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include "base/disk_call.h"
#include "base/error_code.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostBytesPerFreeByte = 3;
// A disk takes back only whole pages, so large blobs do not share theirs.
constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kLeastAlignedBytes = 4 * kPageBytes;

}  // namespace

Result<std::unique_ptr<SpillFile>> SpillFile::Create(const std::filesystem::path& folder) {
  auto spill = std::make_unique<SpillFile>();
  spill->folder_ = folder;
  std::error_code ignored;
  std::filesystem::create_directories(folder, ignored);
  std::string name = folder / "spill-XXXXXX";  // Not O_TMPFILE, which NFS lacks.
  spill->file_ = Fd(mkostemp(name.data(), O_CLOEXEC));
  if (!spill->file_) {
    const Error why = FailWithErrno("cannot make a spill file in " + folder.native()).error();
    return Fail(ErrorKind::kUnavailable, ErrorCode::kCannotSpill, "{}", why.message);
  }
  std::filesystem::remove(name, ignored);
  return spill;
}

Result<std::uint64_t> SpillFile::Add(ByteView bytes) {
  const std::uint64_t alignment = bytes.size() >= kLeastAlignedBytes ? kPageBytes : 1;
  const auto aligned = [&](std::uint64_t offset) { return (offset + alignment - 1) / alignment * alignment; };
  std::uint64_t end = end_;
  while (!end_.compare_exchange_weak(end, aligned(aligned(end) + bytes.size()))) {
  }
  if (const Result<> written = file_.WriteAt(aligned(end), bytes); !written) {
    return Fail(ErrorKind::kUnavailable, ErrorCode::kCannotSpill,
                "cannot spill to {} ({}); free some disk space there, or raise --memory", folder_.native(),
                written.error().message);
  }
  size_bytes_ += bytes.size();
  return aligned(end);
}

void SpillFile::NoteDamage(std::uint64_t offset) {
  std::uint64_t doubted = doubted_end_;
  if (offset >= doubted && doubted_end_.compare_exchange_strong(doubted, end_)) ++faults_;
}

void SpillFile::Remove(std::uint64_t offset, std::uint64_t size_bytes) {
  const DiskCall call;
  if (size_bytes >= kLeastAlignedBytes && fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                                    static_cast<off_t>(offset), static_cast<off_t>(size_bytes)) == 0) {
    size_bytes_ -= size_bytes;
  }
}

Result<> SpillFile::CheckRoom() const {
  const std::uint64_t size_bytes = size_bytes_;
  if (size_bytes == 0 || size_bytes / kMostBytesPerFreeByte <= FreeDiskBytes()) return {};
  return Fail(ErrorKind::kUnavailable, ErrorCode::kCannotSpill,
              "the run has spilled {} MiB to {}, and the disk is too full for more; free some, or raise --memory",
              size_bytes >> 20, folder_.native());
}

std::uint64_t SpillFile::FreeDiskBytes() const {
  struct statvfs disk{};
  return fstatvfs(file_.get(), &disk) == 0 ? disk.f_bavail * disk.f_frsize : UINT64_MAX;
}

}  // namespace tine
