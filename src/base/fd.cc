#include "base/fd.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/disk_call.h"

namespace tine {

Fd::~Fd() {
  if (fd_ >= 0) close(fd_);
}

Result<Fd> Fd::Open(const std::filesystem::path& path, int flags, int mode) {
  const DiskCall call;
  Fd fd(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!fd) return FailWithErrno(path.native(), errno == ENOENT ? ErrorKind::kNotFound : ErrorKind::kUnavailable);
  return fd;
}

Result<Fd> Fd::InMemory(const char* name, std::uint64_t size_bytes) {
  Fd fd(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!fd || ftruncate(fd.get(), static_cast<off_t>(size_bytes)) != 0 ||
      fcntl(fd.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return FailWithErrno("cannot make a file in memory");
  }
  return fd;
}

Result<Fd> Fd::ReopenReadOnly() const { return Open(fmt::format("/proc/self/fd/{}", fd_), O_RDONLY); }

Result<> Fd::ReadAt(std::uint64_t offset, MutableByteView bytes) const {
  while (!bytes.empty()) {
    const DiskCall call;
    const ssize_t count = pread(fd_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return FailWithErrno("cannot read a file");
    if (count == 0) return Fail(ErrorKind::kBadInput, "a file is shorter than it should be");
    bytes = bytes.subspan(count);
    offset += count;
  }
  return {};
}

Result<> Fd::WriteAt(std::uint64_t offset, ByteView bytes) const {
  while (!bytes.empty()) {
    const DiskCall call;
    const ssize_t count = pwrite(fd_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return FailWithErrno("cannot write a file");
    bytes = bytes.subspan(count);
    offset += count;
  }
  return {};
}

Result<> Fd::SyncData() const {
  const DiskCall call;
  if (fdatasync(fd_) != 0) return FailWithErrno("cannot sync a file");
  return {};
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

Result<Mapping> Mapping::Of(const Fd& file, std::uint64_t size_bytes) {
  void* address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file.get(), 0);
  if (address == MAP_FAILED) {
    rlimit limit{};
    const bool is_limited = errno == ENOMEM && getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
    return FailWithErrno(is_limited ? "cannot map a file within `ulimit -v` (see `tine doctor`)" : "cannot map a file");
  }
  Mapping mapping;
  mapping.bytes_ = {static_cast<std::uint8_t*>(address), size_bytes};
  return mapping;
}

Result<Mapping> Mapping::Aligned(const Fd& file, std::uint64_t size_bytes, std::uint64_t alignment_bytes) {
  Mapping mapping = TRY(Of(file, size_bytes + alignment_bytes));
  const MutableByteView all = mapping.bytes_;
  const std::uint64_t below = -reinterpret_cast<std::uintptr_t>(all.data()) % alignment_bytes;
  const MutableByteView part = all.subspan(below, size_bytes);
  constexpr int kFlags = MAP_FIXED | MAP_SHARED | MAP_NORESERVE;
  if (mmap(part.data(), part.size(), PROT_READ | PROT_WRITE, kFlags, file.get(), 0) == MAP_FAILED) {
    return FailWithErrno("cannot map a file");
  }
  if (below > 0) munmap(all.data(), below);
  munmap(part.data() + part.size(), alignment_bytes - below);
  mapping.bytes_ = part;
  return mapping;
}

}  // namespace tine
