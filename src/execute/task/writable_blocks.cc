#include "execute/task/writable_blocks.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace tine {
namespace {

constexpr std::uint64_t kSlotBytes = 3 * kBlockBytes;  // Contents, marks and baseline.
constexpr std::uint32_t kFewestSlots = 12;
constexpr std::uint32_t kMostIdlePageLooks = 64;
// A block with both open and closed pages can take 32 mappings.
constexpr std::size_t kMostSplitBlocks = 128;

// Contents in one half of the file and marks in the other, so that neighbouring slots can share a mapping.
std::uint64_t ContentsOffset(std::uint32_t slot) { return slot * kBlockBytes; }

// Each takes two mappings, and they may have half of all.
std::uint32_t MostSlots(const MemoryBudget& budget) {
  return std::max<std::uint64_t>(kFewestSlots,
                                 std::min<std::uint64_t>(MostMappings() / 4, budget.limit_bytes() / kSlotBytes));
}

abi::Range MarksOf(BlockIndex block) {
  return {StartOf(block) + abi::kMarksOffset, StartOf(block + 1) + abi::kMarksOffset};
}

std::unique_ptr<Block> NewBaseline(const Block& contents) {
  const Account::Scope nobody(nullptr);  // A window shrinks when it must, so its run is not blamed for it.
  return std::make_unique<Block>(contents);
}

abi::Range PartOf(abi::Range range, std::uint64_t offset, std::uint64_t size_bytes) {
  return {range.begin + offset, range.begin + offset + size_bytes};
}

Pages PagesEditedBy(const Edit& edit) {
  if (edit.mask.is_bitmap()) return kAllPages;
  Pages pages = 0;
  edit.mask.ForEachRuns([&](std::uint32_t begin, std::uint32_t length, std::uint32_t stride, std::uint32_t runs) {
    pages |= PagesOf(begin, begin + stride * (runs - 1) + length);
  });
  return pages;
}

}  // namespace

void CopyPages(Pages pages, const Block& from, Block& to) {
  ForEachRun(pages, [&](std::uint64_t offset, std::uint64_t size_bytes) {
    std::memcpy(&to[offset], &from[offset], size_bytes);
  });
}

void WritableBlock::Loaded(std::optional<Leaf> leaf) {
  if (leaf && leaf->is_zero()) {
    baseline_.reset();
  } else if (baseline_) {
    *baseline_ = contents_;
  } else {
    baseline_ = NewBaseline(contents_);
  }
  is_blank_ = false;
  frame_ = {};
  leaf_ = std::move(leaf);
  base_.reset();
}

void WritableBlock::Load(Frame frame, std::optional<Leaf> leaf) {
  if (!frame.blob.bytes().empty()) {
    contents_ = ContentsOf(frame);
  } else if (!is_blank_) {
    contents_.fill(0);
  }
  is_blank_ = false;
  baseline_.reset();
  frame_ = std::move(frame);
  leaf_ = std::move(leaf);
  base_ = leaf_ && !leaf_->is_recipe ? std::optional(leaf_->key()) : std::nullopt;
  edited_ = 0;
}

void WritableBlock::Remember(const Recipe& recipe) {
  base_ = recipe.base.key();
  edited_ = 0;
  for (const Edit& edit : recipe.edits) edited_ |= PagesEditedBy(edit);
}

bool WritableBlock::IsNear(const Leaf& base) const { return edited_ != kAllPages && base_ == base.key(); }

Result<> WritableBlock::Follow(const Leaf& leaf, const Recipe& recipe, const Block& base, BlobSource& source) {
  leaf_.reset();
  base_.reset();
  const Pages stale = edited_;
  CopyPages(stale, base, contents_);
  for (const Edit& edit : recipe.edits) TRY(edit.ApplyTo(contents_, source));
  Remember(recipe);
  CopyPages(stale | edited_, contents_, MutableBaseline());
  leaf_ = leaf;
  return {};
}

void WritableBlock::OnMarksMapped(Block& marks) {
  marks_ = &marks;
  if (std::exchange(is_all_marked_, false)) MarkAll();
}

void WritableBlock::MarkAll() {
  is_all_marked_ = marks_ == nullptr;
  if (marks_ != nullptr) marks_->fill(0xff);
}

void WritableBlock::KeepWildStores(BlockIndex block, EvictedMarks& kept) const {
  if (marks_ == nullptr) return;
  ForEachRun(open_pages_.all(), [&](std::uint64_t offset, std::uint64_t size_bytes) {
    kept.KeepWildStores(StartOf(block) + offset, std::span(*marks_).subspan(offset, size_bytes));
  });
}

bool WritableBlock::TakeChanges(BlockChanges& changes, const WildStoreSink& on_wild_store) {
  Pages written = kAllPages;
  if (marks_ != nullptr) {
    written = ScanBlock({contents_, baseline(), *marks_, open_pages_.all()}, changes, on_wild_store);
  } else if (std::exchange(is_all_marked_, false)) {
    changes = {.stored = Mask::Full().ToBitmap()};
  } else {
    changes = {.changed = Differences()};
    written = changes.changed.pages();
  }
  open_pages_.OnLook(written);
  written != 0 ? Used() : void(++idle_looks_);
  return written != 0;
}

bool WritableBlock::LooksDense() const {
  constexpr std::size_t kLineBytes = 64;
  int written = 0;
  for (Pages pages = open_pages_.all(); pages != 0; pages &= pages - 1) {
    const std::size_t at = std::countr_zero(pages) * (kPageBytes + 3 * kLineBytes);  // Not in step with a stride.
    written += std::memcmp(&marks()[at], ZeroBlock().data(), kLineBytes) != 0 ||
               std::memcmp(&contents_[at], &baseline()[at], kLineBytes) != 0;
  }
  return 4 * written >= std::popcount(kAllPages);
}

bool WritableBlock::IsStreamed(const BlockChanges& changes) const {
  return !is_hot() && Edit::CarriesWholeBlock(changes.stored.count() + changes.changed.count());
}

void WritableBlock::Accept(const BlockChanges& changes) {
  changes.CopyLines(contents_.data(), MutableBaseline().data());
  edited_ |= changes.stored.pages() | changes.changed.pages();
  leaf_.reset();
}

void WritableBlock::Undo(const BlockChanges& changes) { changes.CopyLines(baseline().data(), contents_.data()); }

Result<> WritableBlock::Apply(const Edit& edit, BlobSource& source) {
  leaf_.reset();
  idle_looks_ = 0;
  edited_ |= PagesEditedBy(edit);
  TRY(edit.ApplyTo(contents_, source));
  return edit.ApplyTo(MutableBaseline(), source);
}

bool WritableBlock::is_idle() const {
  const std::uint32_t page_looks = idle_looks_ * std::popcount(open_pages_.all());
  return idle_looks_ > 0 && (idle_looks_ >= std::min(2 * uses_, kMostIdleLooks) || page_looks >= kMostIdlePageLooks);
}

void WritableBlock::Used() {
  uses_ = std::min(uses_ + 1, kMostIdleLooks);
  idle_looks_ = 0;
}

Block& WritableBlock::MutableBaseline() {
  if (!baseline_) baseline_ = NewBaseline(ContentsOf(std::exchange(frame_, {})));
  return *baseline_;
}

std::uint64_t WritableBlocks::ScratchBytes(const MemoryBudget& budget) { return 2 * kBlockBytes * MostSlots(budget); }

WritableBlocks::WritableBlocks(Sandbox& sandbox, MemoryBudget& budget, Spares& spares, std::uint64_t own_bytes)
    : sandbox_(sandbox),
      share_(budget, kSlotBytes, {kFewestSlots, MostSlots(budget)}, own_bytes),
      slabs_(sandbox, budget, spares) {}

WritableBlock* WritableBlocks::Find(BlockIndex block) {
  const auto found = entries_.find(block);
  return found == entries_.end() ? nullptr : &found->second;
}

WritableBlock* WritableBlocks::Add(BlockIndex block, Use use, bool beyond_own) {
  if (free_slots_.empty()) {
    if (!share_.Grow(beyond_own)) return nullptr;
    free_slots_.insert(share_.size() - 1);
    is_parked_.push_back(false);
    scratch_charge_.Resize(2 * kBlockBytes * share_.size());
  }
  const std::uint32_t slot = free_slots_.extract(free_slots_.begin()).value();
  if (use == Use::kRead) {
    sandbox_.MapScratchToRead(RangeOf(block), ContentsOffset(slot));
  } else if (is_parked_[slot]) {
    is_parked_[slot] = false;
    sandbox_.UnparkScratch(RangeOf(block), ContentsOffset(slot));
    sandbox_.UnparkScratch(MarksOf(block), MarksOffset(slot));
  } else {
    sandbox_.MapScratch(RangeOf(block), ContentsOffset(slot), /*populate=*/use == Use::kFill);
    sandbox_.MapScratch(MarksOf(block), MarksOffset(slot), /*populate=*/use == Use::kFill);
  }
  const auto at = [&](std::uint64_t offset) -> Block& {
    return *reinterpret_cast<Block*>(&sandbox_.scratch()[offset]);
  };
  WritableBlock& writable =
      entries_.try_emplace(block, slot, at(ContentsOffset(slot)), at(MarksOffset(slot))).first->second;
  if (use == Use::kRead) writable.open_pages().CloseAll();
  if (use == Use::kFill) writable.OnMappedForFill();
  in_slots_.insert(block);
  return &writable;
}

void WritableBlocks::AddToSlab(std::span<const BlockIndex> blocks) {
  ScratchSlabs::Members members = 0;
  for (const BlockIndex block : blocks) members |= 1U << std::to_underlying(block) % kFramesPerSlab;
  slabs_.MapContents(blocks.front() - std::to_underlying(blocks.front()) % kFramesPerSlab, members);
  for (const BlockIndex block : blocks) entries_.try_emplace(block, slabs_.ContentsOf(block));
}

void WritableBlocks::MapMarks(BlockIndex group) {
  ScratchSlabs::Members members = 0;
  for (ScratchSlabs::Members rest = slabs_.MembersOf(group); rest != 0; rest &= rest - 1) {
    if (entries_.at(group + std::countr_zero(rest)).mapped_marks() == nullptr) members |= rest & -rest;
  }
  slabs_.MapMarks(group, members);
  for (; members != 0; members &= members - 1) {
    const BlockIndex block = group + std::countr_zero(members);
    entries_.at(block).OnMarksMapped(slabs_.MarksOf(block));
  }
}

bool WritableBlocks::Open(BlockIndex block, Pages pages) {
  WritableBlock& writable = entries_.at(block);
  const bool splits = writable.open_pages().all() == 0;
  const Pages opened = writable.open_pages().Open(splits && !may_split_blocks() ? kAllPages : pages);
  MapToWrite(block, opened);
  return opened != 0;
}

void WritableBlocks::SetOpen(BlockIndex block, Pages pages) {
  OpenPages& open = entries_.at(block).open_pages();
  Protect(block, open.all() & ~pages);
  MapToWrite(block, pages & ~open.all());
  open.Set(pages);
}

void WritableBlocks::MapToWrite(BlockIndex block, Pages pages) {
  ForEachRun(pages, [&](std::uint64_t offset, std::uint64_t size_bytes) {
    const std::uint32_t slot = *entries_.at(block).slot();
    sandbox_.MapScratch(PartOf(RangeOf(block), offset, size_bytes), ContentsOffset(slot) + offset, true);
    sandbox_.MapScratch(PartOf(MarksOf(block), offset, size_bytes), MarksOffset(slot) + offset, false);
  });
}

void WritableBlocks::CloseUnusedPages() {
  if (!may_split_blocks()) return;
  for (auto& [block, writable] : entries_) Protect(block, writable.open_pages().CloseUnused());
}

bool WritableBlocks::IsIdle(const WritableBlock& block) const {
  return entries_.size() <= kFewestSlots ? block.is_idle_among_few() : block.is_idle();
}

bool WritableBlocks::may_split_blocks() const { return entries_.size() <= kMostSplitBlocks; }

void WritableBlocks::Protect(BlockIndex block, Pages pages) {
  ForEachRun(pages, [&](std::uint64_t offset, std::uint64_t size_bytes) {
    sandbox_.Protect(PartOf(RangeOf(block), offset, size_bytes));
    sandbox_.Protect(PartOf(MarksOf(block), offset, size_bytes));
  });
}

void WritableBlocks::Remove(BlockIndex block) {
  auto entry = entries_.extract(block);
  if (entry.mapped().is_in_slab()) return slabs_.Unmap(block);
  const std::uint32_t slot = *entry.mapped().slot();
  in_slots_.erase(block);
  if (entry.mapped().open_pages().all() == kAllPages) {
    is_parked_[slot] = true;
    sandbox_.ParkScratch(RangeOf(block), ContentsOffset(slot));
    sandbox_.ParkScratch(MarksOf(block), MarksOffset(slot));
  } else {
    Unmap(block);
  }
  free_slots_.insert(slot);
}

void WritableBlocks::Drop(BlockIndex block) {
  if (const WritableBlock& writable = entries_.at(block); !writable.is_in_slab()) writable.mapped_marks()->fill(0);
  Remove(block);
}

void WritableBlocks::Unmap(BlockIndex block) {
  sandbox_.Unmap(RangeOf(block));
  sandbox_.Unmap(MarksOf(block));
}

void WritableBlocks::Clear() {
  for (const auto& [block, writable] : entries_) writable.is_in_slab() ? slabs_.Unmap(block) : Unmap(block);
  entries_.clear();
  in_slots_.clear();
  sandbox_.ReleaseScratch(ContentsOffset(0), share_.size() * kBlockBytes);
  sandbox_.ReleaseScratch(MarksOffset(0), share_.size() * kBlockBytes);
  free_slots_.clear();
  is_parked_.clear();
  share_.Clear();
  scratch_charge_.Resize(0);
}

}  // namespace tine
