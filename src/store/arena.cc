#include "store/arena.h"

#include <sys/mman.h>

#include <cstring>

#include "base/check.h"

namespace tine {

Result<std::shared_ptr<Arena>> Arena::Create(std::uint64_t capacity_bytes) {
  capacity_bytes -= capacity_bytes % kFrameBytes;
  const Fd file = TRY(Fd::InMemory("tine-arena", capacity_bytes));
  auto arena = std::make_shared<Arena>();
  arena->read_only_file_ = TRY(file.ReopenReadOnly());
  arena->mapping_ = TRY(Mapping::Of(file, capacity_bytes));
  return arena;
}

Result<std::uint64_t> Arena::Add(ByteView bytes) {
  CHECK(bytes.size() == kFrameBytes);
  const std::uint64_t offset = TRY(TakeOffset());
  std::uint8_t* frame = mapping_.bytes().data() + offset;
  // One call instead of sixteen faults, and an error instead of SIGBUS. pwrite would take the whole file's lock.
  if (madvise(frame, kFrameBytes, MADV_POPULATE_WRITE) != 0) {
    auto error = FailWithErrno("the host has no memory for a block");
    Remove(offset);
    return error;
  }
  std::memcpy(frame, bytes.data(), kFrameBytes);
  return offset;
}

void Arena::Remove(std::uint64_t offset) {
  if (closed_) return;
  madvise(mapping_.bytes().data() + offset, kFrameBytes, MADV_REMOVE);
  const std::scoped_lock lock(mutex_);
  free_.push_back(offset);
}

Result<std::uint64_t> Arena::TakeOffset() {
  const std::scoped_lock lock(mutex_);
  if (!free_.empty()) {
    const std::uint64_t offset = free_.back();
    free_.pop_back();
    return offset;
  }
  if (never_used_ == mapping_.bytes().size()) {
    return Fail(ErrorKind::kUnavailable, "the run's tasks have more blocks mapped than the node can hold");
  }
  return std::exchange(never_used_, never_used_ + kFrameBytes);
}

}  // namespace tine
