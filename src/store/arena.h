#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "base/fd.h"
#include "memory/budget.h"

namespace tine {

inline constexpr std::size_t kFrameBytes = 64 << 10;

// A file in memory, cut into frames that sandboxes can map. Only frames in use take memory, and a few that are about to
// be used again. Thread-safe.
class Arena {
 public:
  static Result<std::shared_ptr<Arena>> Create(MemoryBudget& budget);
  explicit Arena(MemoryBudget& budget) : budget_(budget) {}
  ~Arena();

  // The offset of a frame with any contents. Those that one thread takes tend to be neighbours, and so can be mapped
  // with one call.
  Result<std::uint64_t> Take();
  void Release(std::uint64_t offset);
  // No more will be taken. Release becomes free, since the kernel drops a whole file faster than its frames one by one.
  void Close() { closed_ = true; }
  MutableByteView At(std::uint64_t offset) const { return mapping_.bytes().subspan(offset, kFrameBytes); }

  const Fd& read_only_file() const { return read_only_file_; }
  MemoryBudget& budget() const { return budget_; }

 private:
  // With the mutex held.
  void Empty(std::uint64_t offset);
  Result<std::uint64_t> TakeEmpty();

  MemoryBudget& budget_;
  Fd read_only_file_;
  Mapping mapping_;
  std::atomic<bool> closed_ = false;
  std::mutex mutex_;
  std::int64_t resident_bytes_ = 0;
  std::deque<std::uint64_t> warm_;  // Free, and still in memory.
  std::deque<std::uint64_t> empty_;
  std::array<std::uint64_t, 64> next_in_extent_{};  // By thread, more or less.
  std::uint64_t never_used_ = 0;
};

}  // namespace tine
