#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/fd.h"

namespace tine {

inline constexpr std::size_t kFrameBytes = 64 << 10;

// A file in memory, cut into frames that sandboxes can map. Only frames in use take memory. Thread-safe.
class Arena {
 public:
  static Result<std::shared_ptr<Arena>> Create(std::uint64_t capacity_bytes);

  // Copies a frame's worth of bytes in, and returns their offset.
  Result<std::uint64_t> Add(ByteView bytes);
  void Remove(std::uint64_t offset);
  // No more will be added. Remove becomes free, since the kernel drops a whole file faster than its frames one by one.
  void Close() { closed_ = true; }
  ByteView At(std::uint64_t offset) const { return mapping_.bytes().subspan(offset, kFrameBytes); }

  const Fd& read_only_file() const { return read_only_file_; }

 private:
  Result<std::uint64_t> TakeOffset();

  Fd read_only_file_;
  Mapping mapping_;
  std::atomic<bool> closed_ = false;
  std::mutex mutex_;
  std::uint64_t never_used_ = 0;
  std::vector<std::uint64_t> free_;
};

}  // namespace tine
