#include "store/arena.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>

namespace tine {
namespace {

// Frames that sandboxes have mapped cannot be evicted, so an arena needs room beyond the budget. It is only addresses.
constexpr std::uint64_t kSlackBytes = 16ULL << 30;
constexpr std::uint64_t kExtentBytes = 32 * kFrameBytes;  // A huge page.
constexpr std::int64_t kLeastBytesForHugePages = 16 << 20;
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

// Few hosts give a file in memory huge pages unasked. Linux does not collapse a range that is wholly empty.
bool MakeHugePage(std::uint8_t* extent) {
  return madvise(extent, 1, MADV_POPULATE_WRITE) == 0 && madvise(extent, kExtentBytes, MADV_COLLAPSE) == 0;
}

}  // namespace

Result<std::shared_ptr<Arena>> Arena::Create(MemoryBudget& budget) {
  const std::uint64_t capacity_bytes = budget.limit_bytes() / kExtentBytes * kExtentBytes + kSlackBytes;
  const Fd file = TRY(Fd::InMemory("tine-arena", capacity_bytes));
  auto arena = std::make_shared<Arena>(budget);
  arena->read_only_file_ = TRY(file.ReopenReadOnly());
  arena->mapping_ = TRY(Mapping::Aligned(file, capacity_bytes, kExtentBytes));
  return arena;
}

Arena::~Arena() {
  mapping_ = {};
  read_only_file_ = {};
  budget_.AddFrames(-resident_bytes_);
  budget_.EndWarm(warm_.size() * kFrameBytes);
  for (const Extent& extent : extents_) budget_.EndWarm(extent.is_huge ? -extent.next % kExtentBytes : 0);
}

Result<std::uint64_t> Arena::Take() {
  std::unique_lock lock(mutex_);
  if (!warm_.empty()) {
    budget_.EndWarm(kFrameBytes);
    return PopFront(warm_);
  }
  std::uint64_t offset = 0;
  std::uint64_t fresh_bytes = kFrameBytes;
  if (!empty_.empty()) {
    offset = PopFront(empty_);
  } else {
    Extent& extent = extents_[ThreadNumber() % extents_.size()];
    if (extent.next % kExtentBytes == 0) TRY(Renew(extent));
    offset = std::exchange(extent.next, extent.next + kFrameBytes);
    if (extent.is_huge) {
      budget_.EndWarm(kFrameBytes);
      fresh_bytes = offset % kExtentBytes == 0 ? kExtentBytes : 0;
    }
  }
  resident_bytes_ += fresh_bytes;
  lock.unlock();
  budget_.AddFrames(fresh_bytes);
  if (fresh_bytes == kExtentBytes && !MakeHugePage(At(offset).data())) may_be_huge_ = false;
  // One call instead of sixteen faults, and an error instead of SIGBUS. pwrite would take the whole file's lock.
  if (madvise(At(offset).data(), kFrameBytes, MADV_POPULATE_WRITE) == 0) return offset;
  return FailWithErrno("the host has no memory for a block");
}

void Arena::Release(std::uint64_t offset) {
  if (closed_) return;
  std::unique_lock lock(mutex_);
  if (warm_.size() < kMostWarmFrames && budget_.KeepWarm(kFrameBytes)) return warm_.push_back(offset);
  lock.unlock();
  madvise(At(offset).data(), kFrameBytes, MADV_REMOVE);
  budget_.AddFrames(-std::int64_t{kFrameBytes});
  lock.lock();
  resident_bytes_ -= kFrameBytes;
  empty_.push_back(offset);
}

Result<> Arena::Renew(Extent& extent) {
  if (never_used_ == mapping_.bytes().size()) {
    return Fail(ErrorKind::kUnavailable, "the run's tasks have more blocks mapped than the node can hold");
  }
  extent.next = std::exchange(never_used_, never_used_ + kExtentBytes);
  extent.is_huge = may_be_huge_ && resident_bytes_ >= kLeastBytesForHugePages && budget_.KeepWarm(kExtentBytes);
  return {};
}

}  // namespace tine
