#include "execute/task/kept_slabs.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>

#include "data/store/frame_sizes.h"
#include "data/store/streaming.h"

namespace tine {
namespace {

// Siblings differ in size, and in where their heaps lie within an extent.
constexpr std::uint32_t kMostTasksWithoutUse = 4;

}  // namespace

// The sandbox outlives this, and would hold them uncounted.
KeptSlabs::~KeptSlabs() {
  GiveAllBack();
  budget_.AddFrames(-static_cast<std::int64_t>(bytes_));
}

void KeptSlabs::Add(std::uint64_t offset, std::uint32_t stale) {
  if (!holder_) holder_.emplace(spares_, [this] { return GiveBack(); });
  const std::lock_guard lock(mutex_);
  slabs_.emplace(offset, Slab{stale});
  bytes_ += kSlabBytes;
  budget_.AddFrames(kSlabBytes);
}

void KeptSlabs::Clear(MutableByteView file) {
  for (std::uint64_t offset = 0; bytes_ > 0; ++offset) {
    const std::lock_guard lock(mutex_);
    const auto slab = slabs_.lower_bound(offset);
    if (slab == slabs_.end()) return;
    offset = slab->first;
    if (++slab->second.tasks_begun > kMostTasksWithoutUse && GiveBack(slab)) continue;
    for (std::uint32_t& stale = slab->second.stale; stale != 0; stale &= stale - 1) {
      StreamZerosInto(file.subspan(offset + std::countr_zero(stale) * kFrameBytes, kFrameBytes));
    }
  }
}

std::optional<std::uint32_t> KeptSlabs::Take(std::uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto slab = slabs_.find(offset);
  if (slab == slabs_.end()) return std::nullopt;
  const std::uint32_t stale = slab->second.stale;
  Forget(slab);
  return stale;
}

void KeptSlabs::GiveAllBack() {
  while (GiveBack()) continue;
  holder_.reset();  // Only now, since others count on getting what is left.
}

bool KeptSlabs::GiveBack() {
  if (bytes_ == 0) return false;
  const std::lock_guard lock(mutex_);
  return !slabs_.empty() && GiveBack(slabs_.begin());
}

bool KeptSlabs::GiveBack(Slabs::iterator slab) {
  const auto offset = static_cast<off_t>(slab->first);
  if (TEMP_FAILURE_RETRY(fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, kSlabBytes)) != 0) {
    return false;
  }
  Forget(slab);
  return true;
}

void KeptSlabs::Forget(Slabs::iterator slab) {
  slabs_.erase(slab);
  bytes_ -= kSlabBytes;
  budget_.AddFrames(-std::int64_t{kSlabBytes});
}

}  // namespace tine
