#include "task/writable_blocks.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

constexpr std::uint64_t kSlotBytes = 3 * kBlockBytes;  // Contents, marks and baseline.
constexpr std::uint64_t kFewestSlots = 32;

// Contents in one half of the file and marks in the other, so that neighbouring slots can share a mapping.
std::uint64_t ContentsOffset(std::uint32_t slot) { return slot * kBlockBytes; }
std::uint64_t MarksOffset(std::uint32_t slot) { return WritableBlocks::kScratchBytes / 2 + slot * kBlockBytes; }

abi::Range MarksOf(BlockIndex block) {
  return {StartOf(block) + abi::kMarksOffset, StartOf(block + 1) + abi::kMarksOffset};
}

}  // namespace

void WritableBlock::Loaded(std::optional<Leaf> leaf) {
  if (leaf && leaf->is_zero()) {
    baseline_.reset();
  } else if (baseline_) {
    *baseline_ = contents_;
  } else {
    baseline_ = std::make_unique<Block>(contents_);
  }
  leaf_ = std::move(leaf);
}

void WritableBlock::Mark(const Mask& mask) {
  mask.ForEachRun([&](std::uint32_t begin, std::uint32_t end) { std::memset(&marks_[begin], 0xff, end - begin); });
}

bool WritableBlock::TakeChanges(BlockChanges& changes) {
  changes.stored = Bitmap::OfNonZero(marks_.data());
  changes.changed = changes.stored.full() ? Bitmap() : Differences();
  if (!changes.stored.empty()) {
    changes.stored.CopyLines(ZeroBlock().data(), marks_.data());
    changes.changed -= changes.stored;
  } else if (changes.changed.empty()) {
    ++idle_looks_;
    return false;
  }
  Used();
  return true;
}

bool WritableBlock::IsStreamed(const BlockChanges& changes) const {
  return !is_hot() && Edit::CarriesWholeBlock(changes.stored.count() + changes.changed.count());
}

void WritableBlock::Accept(const BlockChanges& changes) {
  changes.All().CopyLines(contents_.data(), MutableBaseline().data());
  leaf_.reset();
}

void WritableBlock::Undo(const BlockChanges& changes) { changes.All().CopyLines(baseline().data(), contents_.data()); }

Result<> WritableBlock::Apply(const Edit& edit, BlobSource& source) {
  leaf_.reset();
  idle_looks_ = 0;
  TRY(edit.ApplyTo(contents_, source));
  return edit.ApplyTo(MutableBaseline(), source);
}

void WritableBlock::Used() {
  uses_ = std::min(uses_ + 1, kMostIdleLooks);
  idle_looks_ = 0;
}

Block& WritableBlock::MutableBaseline() {
  if (!baseline_) baseline_ = std::make_unique<Block>();
  return *baseline_;
}

WritableBlocks::WritableBlocks(Sandbox& sandbox, RunCache& cache, std::uint64_t own_bytes)
    : sandbox_(sandbox),
      cache_(cache),
      own_slots_(std::clamp<std::uint64_t>(own_bytes / kSlotBytes, kFewestSlots, kMostBlocks)) {}

WritableBlocks::~WritableBlocks() { cache_.GiveBack(borrowed_slots_ * kSlotBytes); }

WritableBlock* WritableBlocks::Find(BlockIndex block) {
  const auto found = entries_.find(block);
  return found == entries_.end() ? nullptr : &found->second;
}

WritableBlock* WritableBlocks::Add(BlockIndex block, bool populate, bool may_borrow) {
  const std::uint32_t slot = free_slots_.empty() ? slots_ever_used_ : *free_slots_.begin();
  if (slot >= own_slots_) {
    if (!may_borrow || slot == kMostBlocks || !cache_.Borrow(kSlotBytes)) return nullptr;
    ++borrowed_slots_;
  }
  if (free_slots_.erase(slot) == 0) ++slots_ever_used_;

  sandbox_.MapScratch(RangeOf(block), ContentsOffset(slot), populate);
  sandbox_.MapScratch(MarksOf(block), MarksOffset(slot), populate);
  const auto at = [&](std::uint64_t offset) -> Block& {
    return *reinterpret_cast<Block*>(&sandbox_.scratch()[offset]);
  };
  return &entries_.try_emplace(block, slot, at(ContentsOffset(slot)), at(MarksOffset(slot))).first->second;
}

std::vector<BlockIndex> WritableBlocks::PickVictims() {
  // Round the address space, until a slot is free that need not be borrowed again.
  std::vector<BlockIndex> victims;
  bool frees_own_slot = false;
  for (auto at = entries_.lower_bound(hand_); victims.size() < own_slots_ / 8 || !frees_own_slot; ++at) {
    if (at == entries_.end()) at = entries_.begin();
    victims.push_back(at->first);
    frees_own_slot |= at->second.slot() < own_slots_;
  }
  hand_ = victims.back() + 1;
  return victims;
}

void WritableBlocks::Remove(BlockIndex block) {
  const std::uint32_t slot = entries_.extract(block).mapped().slot();
  sandbox_.Unmap(RangeOf(block));
  sandbox_.Unmap(MarksOf(block));
  free_slots_.insert(slot);
  if (slot < own_slots_) return;
  sandbox_.ReleaseScratch(ContentsOffset(slot), kBlockBytes);
  sandbox_.ReleaseScratch(MarksOffset(slot), kBlockBytes);
  cache_.GiveBack(kSlotBytes);
  --borrowed_slots_;
}

void WritableBlocks::Clear() {
  while (!entries_.empty()) Remove(entries_.begin()->first);
  sandbox_.ReleaseScratch(ContentsOffset(0), slots_ever_used_ * kBlockBytes);
  sandbox_.ReleaseScratch(MarksOffset(0), slots_ever_used_ * kBlockBytes);
  free_slots_.clear();
  slots_ever_used_ = 0;
}

std::uint64_t WritableBlocks::own_bytes_used() const { return std::min(slots_ever_used_, own_slots_) * kSlotBytes; }

}  // namespace tine
