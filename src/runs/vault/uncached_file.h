#pragma once

#include <filesystem>

#include "base/fd.h"

namespace tine {

// Reads what the disk has, rather than what the kernel remembers of it, and leaves the page cache as it is. On a file
// system that cannot do that, it asks the kernel to forget first. Thread-safe. After an error, errno says why.
class UncachedFile {
 public:
  static Result<UncachedFile> Open(const std::filesystem::path& path);

  const Fd& fd() const { return fd_; }
  // Fewer bytes at the file's end. They are in `buffer`, which is grown as needed.
  Result<MutableByteView> Read(std::uint64_t offset, std::size_t size, Bytes& buffer) const;

 private:
  Fd fd_;
  bool is_direct_ = true;
};

}  // namespace tine
