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

constexpr auto kSlow = std::chrono::milliseconds(500);
constexpr auto kLongestGapInSpell = std::chrono::seconds(3);

// A race between two slow calls can only miscount them.
constinit std::atomic<DiskCall::Time> spell_began;
constinit std::atomic<DiskCall::Time> spell_ended;
constinit std::atomic<unsigned> spell_calls;

void NoteSlowCall(DiskCall::Time start, DiskCall::Time end) {
  const DiskCall::Time last_ended = spell_ended.exchange(end);
  if (start > last_ended + kLongestGapInSpell) {
    spell_calls = 0;
    spell_began = start;
  }
  if (start >= last_ended) ++spell_calls;
}

}  // namespace

DiskCall::DiskCall() : start_(std::chrono::steady_clock::now()) {
  // Threads begin their search at different places, so that they seldom share a cache line.
  const std::size_t first = start_.time_since_epoch().count();
  for (std::size_t i = 0; i < slots.size() && slot_ == nullptr; ++i) {
    std::atomic<Time>& start = slots[(first + i) % slots.size()].start;
    if (Time expected = kFree; start.compare_exchange_strong(expected, start_)) slot_ = &start;
  }
}

DiskCall::~DiskCall() {
  if (slot_ != nullptr) slot_->store(kFree, std::memory_order_release);
  if (const Time now = std::chrono::steady_clock::now(); now - start_ >= kSlow) NoteSlowCall(start_, now);
}

DiskCall::SlowSpell DiskCall::LatestSlowSpell() { return {spell_began, spell_ended, spell_calls}; }

std::optional<DiskCall::Time> DiskCall::OldestStart() {
  std::optional<Time> oldest;
  for (const Slot& slot : slots) {
    if (const Time start = slot.start; start != kFree) oldest = std::min(oldest.value_or(start), start);
  }
  return oldest;
}

}  // namespace tine
