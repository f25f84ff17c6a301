#pragma once

#include <map>
#include <optional>

#include "abi/descriptor.h"
#include "data/workspace/contributions.h"
#include "data/workspace/free_log.h"
#include "data/workspace/held_patches.h"
#include "data/workspace/merged_size.h"
#include "data/workspace/own_write.h"
#include "data/workspace/reducer.h"
#include "data/workspace/workspace.h"
#include "data/workspace/write_digest.h"

namespace tine {

// What a child hands to its parent, in block order.
struct Delta {
  std::vector<Patch> patches;          // They share no byte.
  std::vector<Edit> edits;             // They come after the patches.
  std::vector<NetChange> net_changes;  // None for the root, whose writes go nowhere.
  Contributions contributions;
  std::vector<Freed> frees;
  DigestSum last_writes;  // Since its last fork or join, in the places that its parent looks at.
};

// All that a task has written or merged, in the places that its parent will look at. At the task's end it becomes a
// Delta.
class WriteSet {
 public:
  // `start` is the task's fork snapshot, and `siblings` the size of that fork.
  WriteSet(const Workspace& workspace, Ref start, const RangeSet& keep, std::span<const Reducer> reducers,
           std::uint32_t siblings, std::uint64_t rules_version = abi::kRulesVersion);
  WriteSet(const WriteSet&) = delete;

  std::uint32_t siblings() const { return siblings_; }

  // Each follows the same change to the workspace.
  void Wrote(const OwnWrite& write) {
    Add(write.edit.block, write.stored, write.changed, write.is_exact() ? &write.edit : nullptr);
  }
  // `net_changes` are all those of the child that made the edit.
  void Merged(const Edit& edit, std::span<const NetChange> net_changes);
  void Merged(const Patch& patch);
  void Reduced(const RangeSet& places);
  Result<> Zeroed(BlockIndex block);
  void NoteFreed(const Freed& freed) {
    if (!keep_.Overlapping(freed.bytes).empty()) freed_.Add(freed);
  }
  // Those addresses have gone back to where another task may take them.
  void ForgetFrees(Range range) { freed_.Remove(range); }

  // Whether it holds a marked store there. Only the range's first two blocks are looked at.
  bool HasStored(Range range) const;
  // Whether it holds a store or a net change there. Held patches count wherever they are.
  Result<bool> HasWritten(const RangeSet& ranges) const;

  // The end of the task, in three steps. First the ranges that turned out not to be kept; then each block with changes
  // since its last fork or join; then the rest. A block gives the same edits by any way.
  void Drop(const RangeSet& ranges);
  // For changes that the workspace has seen, and Wrote has been told of.
  Result<> FinishEvicted(const OwnWrite& write);
  Result<> FinishBlock(BlockIndex block, const BlockChanges& changes, const Block& contents);
  // The same, and far cheaper, for a fresh block. Its lines are in order, and so few that an edit carries no others.
  static constexpr std::size_t kMostLines = kBlockBytes / 2 / WrittenLine::kBytes;
  Result<> FinishLines(BlockIndex block, std::span<const WrittenLine> lines);
  // Whether nothing has been written or merged there, as far as this has been told.
  bool IsFresh(BlockIndex block) const { return !written_.contains(block) && !held_.Touches(block); }
  // Whether the parent will look at any of it.
  bool Wanted(BlockIndex block) const { return Wanted(RangeOf(block)); }
  bool Wanted(Range range) const {
    return !keep_.Overlapping(range).empty() || !floating_.Overlapping(range).empty() ||
           !integer_.Overlapping(range).empty();
  }
  Result<Delta> Finish() &&;

 private:
  struct Written {
    std::vector<Mask> stored;
    std::vector<Mask> changed;
    std::optional<Edit> only_edit;  // If just one edit was ever made, it can be passed on without reading the block.
    TINE_CHECKPOINTED((stored, changed, only_edit), ())
  };

  // A block that can go into a patch, as FinishLines was given it.
  struct Lines {
    BlockIndex block{};
    std::size_t first = 0;  // In `lines_`.
    std::size_t count = 0;
  };

  void Add(BlockIndex block, const Mask& stored, const Mask& changed, const Edit* edit);
  Result<> MakeEdits(BlockIndex block, const BlockChanges& changes, const Block& contents, std::size_t most_held_bytes);
  Result<> MakeEdits(BlockIndex block, std::span<const WrittenLine> lines);
  bool PassOn(const Written& written);
  bool MakesAllItself() const { return is_canonical_ && merged_size_.is_little(); }
  const RangeSet& wanted() const { return wanted_ ? *wanted_ : keep_; }
  bool CanBePatched(const Edit& edit) const;
  // Turns the lightly written blocks into patches, if there are many.
  Result<> MakePatches();
  std::span<const WrittenLine> LinesOf(const Lines& lines) const {
    return std::span(lines_).subspan(lines.first, lines.count);
  }

  const Workspace& workspace_;
  const Workspace start_;
  RangeSet keep_;
  RangeSet floating_;  // The reducers' places.
  RangeSet integer_;
  std::uint32_t siblings_;
  bool parent_has_a_parent_;
  bool is_canonical_;               // From rules 15.
  std::optional<RangeSet> wanted_;  // After Drop, if there are reducers: `keep_` with their places.
  MergedSize merged_size_;
  std::map<BlockIndex, Written> written_;
  HeldPatches held_{[this](BlockIndex block, const Mask& mask) { Add(block, mask, {}, nullptr); }};
  FreeLog freed_;
  std::vector<Lines> lined_blocks_;
  std::vector<WrittenLine> lines_;
  Delta delta_;
  TINE_CHECKPOINTED((written_, freed_),
                    (workspace_, start_, keep_, floating_, integer_, siblings_, parent_has_a_parent_, is_canonical_,
                     wanted_, merged_size_, held_, lined_blocks_, lines_, delta_))
};

}  // namespace tine
