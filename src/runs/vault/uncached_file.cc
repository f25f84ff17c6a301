#include "runs/vault/uncached_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/disk_call.h"

namespace tine {
namespace {

// O_DIRECT wants the offset, the size and the address to be multiples of the disk's block.
constexpr std::uint64_t kAlignment = 4096;

std::uint64_t RoundUp(std::uint64_t number) { return (number + kAlignment - 1) / kAlignment * kAlignment; }

}  // namespace

Result<UncachedFile> UncachedFile::Open(const std::filesystem::path& path) {
  UncachedFile file;
  Result<Fd> fd = Fd::Open(path, O_RDONLY | O_DIRECT);
  if (!fd && errno == EINVAL) {
    file.is_direct_ = false;
    fd = Fd::Open(path, O_RDONLY);
  }
  file.fd_ = TRY(std::move(fd));
  return file;
}

Result<MutableByteView> UncachedFile::Read(std::uint64_t offset, std::size_t size, Bytes& buffer) const {
  const std::size_t skipped = offset % kAlignment;
  const std::size_t wanted = RoundUp(skipped + size);
  const auto start = static_cast<off_t>(offset - skipped);
  buffer.resize(std::max(buffer.size(), wanted + kAlignment));
  std::uint8_t* aligned = buffer.data() + (-reinterpret_cast<std::uintptr_t>(buffer.data()) % kAlignment);
  if (!is_direct_) posix_fadvise(fd_.get(), start, static_cast<off_t>(wanted), POSIX_FADV_DONTNEED);
  std::size_t done = 0;
  while (done < wanted && done % kAlignment == 0) {
    const DiskCall call;
    const ssize_t count = pread(fd_.get(), aligned + done, wanted - done, start + static_cast<off_t>(done));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return FailWithErrno("cannot read a file");
    if (count == 0) break;
    done += count;
  }
  return MutableByteView(aligned + skipped, std::min(size, done - std::min(done, skipped)));
}

}  // namespace tine
