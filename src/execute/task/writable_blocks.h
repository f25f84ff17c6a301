#pragma once

#include <bit>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "data/store/cache.h"
#include "data/workspace/own_write.h"
#include "data/workspace/recipe.h"
#include "data/workspace/snapshot.h"
#include "execute/sandbox/sandbox.h"
#include "execute/task/block_scan.h"
#include "execute/task/evicted_marks.h"
#include "execute/task/open_pages.h"
#include "execute/task/scratch_slabs.h"
#include "execute/task/window_share.h"

namespace tine {

// An empty Frame stands for zeros.
inline const Block& ContentsOf(const Frame& frame) {
  return frame.blob.bytes().empty() ? ZeroBlock() : *reinterpret_cast<const Block*>(frame.blob.bytes().data());
}

// Calls `visit(offset, size_bytes)` for each run of neighbours.
void ForEachRun(Pages pages, auto visit) {
  for (std::uint32_t rest = pages; rest != 0;) {
    const int first = std::countr_zero(rest);
    const int count = std::countr_one(rest >> first);
    visit(first * kPageBytes, count * kPageBytes);
    rest &= ~0U << (first + count);
  }
}

void CopyPages(Pages pages, const Block& from, Block& to);

// A block that a sandbox can write. Its contents and marks are in the sandbox's scratch file, which the node sees too.
// Being writable means nothing by itself: what was written is found by looking at the marks and the baseline.
class WritableBlock {
 public:
  WritableBlock(std::uint32_t slot, Block& contents, Block& marks) : slot_(slot), contents_(contents), marks_(&marks) {}
  // In a slab. It is all zeros, and its marks are not mapped.
  explicit WritableBlock(Block& contents) : contents_(contents), is_blank_(true) {}

  Block& contents() const { return contents_; }
  const Block& marks() const { return marks_ != nullptr ? *marks_ : is_all_marked_ ? MarkedBlock() : ZeroBlock(); }
  Block* mapped_marks() const { return marks_; }
  const Block& baseline() const { return baseline_ ? *baseline_ : ContentsOf(frame_); }
  std::optional<std::uint32_t> slot() const { return slot_; }
  bool is_in_slab() const { return !slot_; }
  OpenPages& open_pages() { return open_pages_; }

  // Makes the present contents the baseline. `leaf` is what they are, if a snapshot holds them.
  void Loaded(std::optional<Leaf> leaf);
  // Becomes a copy of the frame, which is its baseline.
  void Load(Frame frame, std::optional<Leaf> leaf);
  const std::optional<Leaf>& leaf() const { return leaf_; }
  // After Loaded, with the leaf's recipe. It lets Follow do its work.
  void Remember(const Recipe& recipe);
  // Whether it is known to differ from that base of a recipe in only a few pages.
  bool IsNear(const Leaf& base) const;
  // If so, and with no changes: becomes that leaf by making only those pages and the recipe's anew.
  Result<> Follow(const Leaf& leaf, const Recipe& recipe, const Block& base, BlobSource& source);
  // They are clear.
  void OnMarksMapped(Block& marks);
  void MarkAll();
  void KeepWildStores(BlockIndex block, EvictedMarks& kept) const;

  Bitmap Differences() const { return Bitmap::OfDifferences(contents_.data(), baseline().data(), open_pages_.all()); }
  // What has happened since the baseline. Returns false if nothing has. Clears the marks.
  bool TakeChanges(BlockChanges& changes, const WildStoreSink& on_wild_store = {});
  // A guess, from a few lines: at least a quarter of it has been written.
  bool LooksDense() const;
  // A guess at IsStreamed, from a few marks.
  bool LooksFilledOnce() const { return uses_ == 0 && (marks().front() & marks()[kBlockBytes / 2 + 1]) != 0; }
  // After TakeChanges: it has been filled once, and so will hardly be written again.
  bool IsStreamed(const BlockChanges& changes) const;
  // After TakeChanges, unless it is removed, one of these: moves the baseline up to the contents, or the contents back
  // to the baseline.
  void Accept(const BlockChanges& changes);
  void Undo(const BlockChanges& changes);
  // Changes contents and baseline alike.
  Result<> Apply(const Edit& edit, BlobSource& source);

  // A new fault costs as much as looking at sixty pages or so. So a block stays writable for a while after its last
  // use: the longer, the more often it has been used and the fewer pages it has open.
  bool is_idle() const;
  // A look at one that cannot be written costs next to nothing, so a small window keeps that for much longer.
  bool is_idle_among_few() const { return open_pages_.all() != 0 ? is_idle() : idle_looks_ >= kMostClosedLooks; }
  bool is_new() const { return uses_ == 0; }
  bool is_hot() const { return uses_ > 1; }
  bool was_viewed() const { return was_viewed_; }              // By the node, for the task.
  bool is_ahead_of_fill() const { return is_ahead_of_fill_; }  // Or was, when it was mapped.
  void OnMappedForFill() { is_ahead_of_fill_ = true; }
  void OnViewed() { was_viewed_ = true; }
  void Used();
  void MakeHot() { uses_ = kMostIdleLooks; }

 private:
  static constexpr std::uint32_t kMostIdleLooks = 16;
  static constexpr std::uint32_t kMostClosedLooks = 256;

  Block& MutableBaseline();

  std::optional<std::uint32_t> slot_;
  Block& contents_;
  Block* marks_ = nullptr;
  bool is_all_marked_ = false;       // While there are no `marks_`.
  bool is_blank_ = false;            // Zeros, and not yet loaded.
  std::unique_ptr<Block> baseline_;  // Null: it is `frame_`.
  Frame frame_;
  std::optional<Leaf> leaf_;
  std::optional<Hash> base_;  // The key of a leaf that the baseline equals, but for these pages:
  Pages edited_ = 0;
  OpenPages open_pages_;
  bool was_viewed_ = false;
  bool is_ahead_of_fill_ = false;
  std::uint32_t uses_ = 0;
  std::uint32_t idle_looks_ = 0;
};

// All of a sandbox's writable blocks.
class WritableBlocks {
 public:
  // For as many blocks as the budget and the host's limit on mappings could allow.
  static std::uint64_t ScratchBytes(const MemoryBudget& budget);

  WritableBlocks(Sandbox& sandbox, MemoryBudget& budget, Spares& spares, std::uint64_t own_bytes);

  std::map<BlockIndex, WritableBlock>& entries() { return entries_; }
  WritableBlock* Find(BlockIndex block);

  // Maps a block, with no marks and whatever contents. Null if there is no room.
  enum class Use : std::uint8_t { kRead, kWrite, kFill };
  WritableBlock* Add(BlockIndex block, Use use, bool beyond_own);
  // Likewise, as zeros, for blocks of one group that the slabs have room for. Their marks are left for MapMarks.
  void AddToSlab(std::span<const BlockIndex> blocks);
  void MapMarks(BlockIndex group);
  // Lets these pages of a mapped block be written, by the sandbox or the node. False if they could be already.
  bool Open(BlockIndex block, Pages pages);
  // Makes just these pages writable. Those that it closes must have no marks.
  void SetOpen(BlockIndex block, Pages pages);
  // Only while no block has marks, or differs from its baseline.
  void CloseUnusedPages();
  bool IsIdle(const WritableBlock& block) const;
  // Those to remove when there is no room.
  std::vector<BlockIndex> PickVictims() { return share_.PickVictims(in_slots_); }
  // Its marks must be clear, unless it is in a slab.
  void Remove(BlockIndex block);
  // The same, whatever its marks.
  void Drop(BlockIndex block);
  // Removes all, whose marks must be clear, and frees their memory.
  void Clear();
  const WindowShare& share() const { return share_; }
  std::size_t slots_in_use() const { return in_slots_.size(); }
  ScratchSlabs& slabs() { return slabs_; }
  const ScratchSlabs& slabs() const { return slabs_; }

 private:
  bool may_split_blocks() const;
  std::uint64_t MarksOffset(std::uint32_t slot) const { return sandbox_.scratch().size() / 2 + slot * kBlockBytes; }
  void Unmap(BlockIndex block);
  void Protect(BlockIndex block, Pages pages);
  void MapToWrite(BlockIndex block, Pages pages);

  Sandbox& sandbox_;
  WindowShare share_;  // Its size is the number of slots that have been used.
  ledger::Charge scratch_charge_{ledger::Tag::kNobody};
  std::set<std::uint32_t> free_slots_;
  std::vector<bool> is_parked_;  // By slot.
  ScratchSlabs slabs_;
  std::map<BlockIndex, WritableBlock> entries_;
  std::set<BlockIndex> in_slots_;  // The rest are in slabs.
};

}  // namespace tine
