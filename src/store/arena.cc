#include "store/arena.h"

#include <sys/mman.h>

#include <algorithm>

namespace tine {
namespace {

// Frames that sandboxes have mapped cannot be evicted, so an arena needs room beyond the budget. It is only addresses.
constexpr std::uint64_t kSlackBytes = 16ULL << 30;
constexpr std::uint64_t kExtentBytes = 32 * kFrameBytes;
constexpr std::uint64_t kMostWarmFrames = 256;

std::uint64_t PopFront(std::deque<std::uint64_t>& offsets) {
  const std::uint64_t offset = offsets.front();
  offsets.pop_front();
  return offset;
}

std::size_t ThreadNumber() {
  static std::atomic<std::size_t> count;
  thread_local const std::size_t number = count++;
  return number;
}

}  // namespace

Result<std::shared_ptr<Arena>> Arena::Create(MemoryBudget& budget) {
  const std::uint64_t capacity_bytes = budget.limit_bytes() / kExtentBytes * kExtentBytes + kSlackBytes;
  const Fd file = TRY(Fd::InMemory("tine-arena", capacity_bytes));
  auto arena = std::make_shared<Arena>(budget);
  arena->read_only_file_ = TRY(file.ReopenReadOnly());
  arena->mapping_ = TRY(Mapping::Of(file, capacity_bytes));
  return arena;
}

Arena::~Arena() {
  // Unmapping gigabytes at once would keep every other thread from changing the node's mappings meanwhile.
  for (std::uint64_t offset = 0; offset < never_used_; offset += kExtentBytes) {
    madvise(At(offset).data(), kExtentBytes, MADV_DONTNEED);
  }
  mapping_ = {};
  read_only_file_ = {};
  budget_.AddFrames(-resident_bytes_);
  budget_.EndWarm(warm_.size() * kFrameBytes);
}

Result<std::uint64_t> Arena::Take() {
  std::unique_lock lock(mutex_);
  if (!warm_.empty()) {
    budget_.EndWarm(kFrameBytes);
    return PopFront(warm_);
  }
  const std::uint64_t offset = TRY(TakeEmpty());
  resident_bytes_ += kFrameBytes;
  lock.unlock();
  budget_.AddFrames(kFrameBytes);
  // One call instead of sixteen faults, and an error instead of SIGBUS. pwrite would take the whole file's lock.
  if (madvise(At(offset).data(), kFrameBytes, MADV_POPULATE_WRITE) == 0) return offset;
  const auto failure = FailWithErrno("the host has no memory for a block");
  Empty(offset);
  return failure;
}

void Arena::Release(std::uint64_t offset) {
  if (closed_) return;
  std::unique_lock lock(mutex_);
  if (warm_.size() < kMostWarmFrames && budget_.KeepWarm(kFrameBytes)) return warm_.push_back(offset);
  lock.unlock();
  Empty(offset);
}

void Arena::Empty(std::uint64_t offset) {
  madvise(At(offset).data(), kFrameBytes, MADV_REMOVE);
  budget_.AddFrames(-std::int64_t{kFrameBytes});
  const std::lock_guard lock(mutex_);
  resident_bytes_ -= kFrameBytes;
  empty_.push_back(offset);
}

Result<std::uint64_t> Arena::TakeEmpty() {
  if (!empty_.empty()) return PopFront(empty_);
  std::uint64_t& next = next_in_extent_[ThreadNumber() % next_in_extent_.size()];
  if (next % kExtentBytes == 0) {
    if (never_used_ == mapping_.bytes().size()) {
      return Fail(ErrorKind::kUnavailable, "the run's tasks have more blocks mapped than the node can hold");
    }
    next = std::exchange(never_used_, never_used_ + kExtentBytes);
  }
  return std::exchange(next, next + kFrameBytes);
}

}  // namespace tine
