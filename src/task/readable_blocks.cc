#include "task/readable_blocks.h"

#include <algorithm>

namespace tine {
namespace {

// Each can take one of the 65,530 mappings that Linux allows a process, and a writable block takes two.
constexpr std::size_t kMostBlocks = 24576;
constexpr std::size_t kFewestBlocks = 64;

}  // namespace

ReadableBlocks::ReadableBlocks(Sandbox& sandbox, RunCache& cache, std::uint64_t own_bytes)
    : sandbox_(sandbox), cache_(cache), own_count_(std::clamp(own_bytes / kBlockBytes, kFewestBlocks, kMostBlocks)) {}

ReadableBlocks::~ReadableBlocks() { cache_.GiveBack(borrowed_count_ * kBlockBytes); }

bool ReadableBlocks::Reserve() {
  if (entries_.size() < own_count_ + borrowed_count_) return true;
  if (entries_.size() >= kMostBlocks || !cache_.Borrow(kBlockBytes)) return false;
  ++borrowed_count_;
  return true;
}

void ReadableBlocks::Evict() {
  for (std::size_t count = entries_.size() / 8; count > 0; --count) {
    auto victim = entries_.lower_bound(hand_);
    if (victim == entries_.end()) victim = entries_.begin();
    hand_ = victim->first + 1;
    Remove(RangeOf(victim->first));
  }
}

void ReadableBlocks::Add(BlockIndex block, std::optional<Frame> frame, std::optional<Leaf> leaf) {
  if (frame) {
    sandbox_.MapArena(RangeOf(block), frame->arena_offset);
  } else {
    sandbox_.MapZeros(RangeOf(block));
  }
  entries_[block] = {frame ? std::move(frame->blob) : Blob(ZeroBlock(), nullptr), std::move(leaf)};
}

void ReadableBlocks::Clear() {
  Remove({0, abi::kMemoryLimit});
  cache_.GiveBack(std::exchange(borrowed_count_, 0) * kBlockBytes);
}

void ReadableBlocks::Remove(Range range) {
  for (auto at = entries_.lower_bound(range.first_block()); at != entries_.end() && at->first < range.end_block();) {
    sandbox_.Unmap(RangeOf(at->first));
    at = entries_.erase(at);
  }
}

}  // namespace tine
