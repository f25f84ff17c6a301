#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "data/store/cache.h"
#include "data/workspace/own_write.h"
#include "data/workspace/recipe.h"
#include "data/workspace/snapshot.h"
#include "execute/sandbox/sandbox.h"
#include "execute/task/evicted_marks.h"
#include "execute/task/open_pages.h"
#include "execute/task/window_share.h"

namespace tine {

// An empty Frame stands for zeros.
inline const Block& ContentsOf(const Frame& frame) {
  return frame.blob.bytes().empty() ? ZeroBlock() : *reinterpret_cast<const Block*>(frame.blob.bytes().data());
}

// A block that a sandbox can write. Its contents and marks are in the sandbox's scratch file, which the node sees too.
// Being writable means nothing by itself: what was written is found by looking at the marks and the baseline.
class WritableBlock {
 public:
  WritableBlock(std::uint32_t slot, Block& contents, Block& marks) : slot_(slot), contents_(contents), marks_(marks) {}

  Block& contents() const { return contents_; }
  Block& marks() const { return marks_; }
  const Block& baseline() const { return baseline_ ? *baseline_ : ContentsOf(frame_); }
  std::uint32_t slot() const { return slot_; }
  OpenPages& open_pages() { return open_pages_; }

  // Makes the present contents the baseline. `leaf` is what they are, if a snapshot holds them.
  void Loaded(std::optional<Leaf> leaf);
  // Becomes a copy of the frame, which is its baseline.
  void Load(Frame frame, std::optional<Leaf> leaf);
  const std::optional<Leaf>& leaf() const { return leaf_; }
  // After Loaded, with the leaf's recipe. It lets Follow do its work.
  void Remember(const Recipe& recipe);
  // With no changes: becomes that leaf by making only its edits. False unless they hide all those that it had before.
  Result<bool> Follow(const Leaf& leaf, const Recipe& recipe, BlobSource& source);
  void Mark(const Mask& mask);
  void KeepWildStores(BlockIndex block, EvictedMarks& kept) const;

  Bitmap Differences() const { return Bitmap::OfDifferences(contents_.data(), baseline().data(), open_pages_.all()); }
  // What has happened since the baseline. Returns false if nothing has. Clears the marks.
  bool TakeChanges(BlockChanges& changes);
  // A guess, from a few lines: at least a quarter of it has been written.
  bool LooksDense() const;
  // A guess at IsStreamed, from a few marks.
  bool LooksFilledOnce() const { return uses_ == 0 && (marks_.front() & marks_[kBlockBytes / 2 + 1]) != 0; }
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
  bool is_new() const { return uses_ == 0; }
  bool is_hot() const { return uses_ > 1; }
  void Used();
  void MakeHot() { uses_ = kMostIdleLooks; }

 private:
  static constexpr std::uint32_t kMostIdleLooks = 16;

  Block& MutableBaseline();

  std::uint32_t slot_;
  Block& contents_;
  Block& marks_;
  std::unique_ptr<Block> baseline_;  // Null: it is `frame_`.
  Frame frame_;
  std::optional<Leaf> leaf_;
  std::optional<std::pair<Hash, Mask>> base_and_edited_;  // Of `leaf_`. Means nothing without one.
  OpenPages open_pages_;
  std::uint32_t uses_ = 0;
  std::uint32_t idle_looks_ = 0;
};

// All of a sandbox's writable blocks.
class WritableBlocks {
 public:
  // For as many blocks as the budget and the host's limit on mappings could allow.
  static std::uint64_t ScratchBytes(const MemoryBudget& budget);

  WritableBlocks(Sandbox& sandbox, MemoryBudget& budget, std::uint64_t own_bytes);

  std::map<BlockIndex, WritableBlock>& entries() { return entries_; }
  WritableBlock* Find(BlockIndex block);

  // Maps a block, with no marks and whatever contents. Null if there is no room.
  enum class Use : std::uint8_t { kRead, kWrite, kFill };
  WritableBlock* Add(BlockIndex block, Use use, bool beyond_own);
  // Lets these pages of a mapped block be written, by the sandbox or the node. False if they could be already.
  bool Open(BlockIndex block, Pages pages);
  // Only while no block has marks, or differs from its baseline.
  void CloseUnusedPages();
  // Those to remove when there is no room.
  std::vector<BlockIndex> PickVictims() { return share_.PickVictims(entries_); }
  // Its marks must be clear.
  void Remove(BlockIndex block);
  // Removes all, likewise, and frees their memory.
  void Clear();
  const WindowShare& share() const { return share_; }

 private:
  bool may_split_blocks() const;
  std::uint64_t MarksOffset(std::uint32_t slot) const { return sandbox_.scratch().size() / 2 + slot * kBlockBytes; }
  void Unmap(BlockIndex block);
  void Protect(BlockIndex block, Pages pages);

  Sandbox& sandbox_;
  WindowShare share_;  // Its size is the number of slots that have been used.
  ledger::Charge scratch_charge_{ledger::Tag::kNobody};
  std::set<std::uint32_t> free_slots_;
  std::vector<bool> is_parked_;  // By slot.
  std::map<BlockIndex, WritableBlock> entries_;
};

}  // namespace tine
