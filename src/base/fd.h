#pragma once

#include <filesystem>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace tine {

// Owns a file descriptor. What may wait for the disk counts as a DiskCall.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  // open(2), with O_CLOEXEC.
  static Result<Fd> Open(const std::filesystem::path& path, int flags, int mode = 0644);
  // A sparse file in memory, whose size nobody can change.
  static Result<Fd> InMemory(const char* name, std::uint64_t size_bytes);

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

  // The same file, through a descriptor that can never be used to write it.
  Result<Fd> ReopenReadOnly() const;
  // Both transfer every byte or fail.
  Result<> ReadAt(std::uint64_t offset, MutableByteView bytes) const;
  Result<> WriteAt(std::uint64_t offset, ByteView bytes) const;
  Result<> SyncData() const;

 private:
  int fd_ = -1;
};

// Owns a shared, writable mapping of the start of a file.
class Mapping {
 public:
  Mapping() = default;
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  static Result<Mapping> Of(const Fd& file, std::uint64_t size_bytes);
  // At an address that is a multiple of `alignment_bytes`.
  static Result<Mapping> Aligned(const Fd& file, std::uint64_t size_bytes, std::uint64_t alignment_bytes);
  MutableByteView bytes() const { return bytes_; }

 private:
  MutableByteView bytes_;
};

}  // namespace tine
