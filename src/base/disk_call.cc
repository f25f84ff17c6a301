#include "base/disk_call.h"

#include <algorithm>
#include <array>

namespace tine {
namespace {

constexpr DiskCall::Time kFree{};

struct alignas(64) Slot {
  std::atomic<DiskCall::Time> start = kFree;
};

constinit std::array<Slot, 256> slots;

}  // namespace

DiskCall::DiskCall() {
  const Time now = std::chrono::steady_clock::now();
  // Threads begin their search at different places, so that they seldom share a cache line.
  const std::size_t first = now.time_since_epoch().count();
  for (std::size_t i = 0; i < slots.size() && slot_ == nullptr; ++i) {
    std::atomic<Time>& start = slots[(first + i) % slots.size()].start;
    if (Time expected = kFree; start.compare_exchange_strong(expected, now)) slot_ = &start;
  }
}

DiskCall::~DiskCall() {
  if (slot_ != nullptr) slot_->store(kFree, std::memory_order_release);
}

std::optional<DiskCall::Time> DiskCall::OldestStart() {
  std::optional<Time> oldest;
  for (const Slot& slot : slots) {
    if (const Time start = slot.start; start != kFree) oldest = std::min(oldest.value_or(start), start);
  }
  return oldest;
}

}  // namespace tine
