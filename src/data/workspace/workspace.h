#pragma once

#include <map>
#include <optional>

#include "base/checkpointed.h"
#include "data/workspace/overlay.h"
#include "data/workspace/recipe.h"
#include "data/workspace/snapshot.h"
#include "data/workspace/stretches.h"

namespace tine {

// A task's memory as of its last fork or join: a snapshot, and the edits and patches made since.
//
// Every blob and snapshot that it makes depends only on the calls made to it, never on what is cached or where. That is
// what lets a second attempt at the task remake a lost blob under the same hash.
class Workspace {
 public:
  Workspace(SnapshotTrees& trees, TaskBlobs& blobs, Ref snapshot)
      : trees_(trees), blobs_(blobs), snapshot_(std::move(snapshot)) {}

  // Nothing, if the block has edits that are in no snapshot yet.
  Result<std::optional<Leaf>> LeafOf(BlockIndex block) const;
  // The same in any two workspaces only if the blocks from `begin` up to `end` are. They must share a node of the tree.
  // Nothing, if some have changed too lately for that to be cheap to say.
  Result<std::optional<Hash>> StampOf(BlockIndex begin, BlockIndex end) const;
  Result<> PrefetchLeaves(BlockIndex begin, BlockIndex end) const {
    return trees_.PrefetchNodes(snapshot_, begin, end);
  }
  // The first block from this one on that may not be zero, not counting pending patches.
  Result<std::optional<BlockIndex>> NextInUse(BlockIndex block) const;
  bool has_pending_patches() const { return !pending_.empty(); }
  void ForEachPatchedSection(auto visit) const {
    for (const auto& [section, patches] : pending_) visit(RangeOf(section));
  }
  // For guessing what will be read: the blobs of a block's edits that are in no snapshot yet, and of what they are made
  // to.
  std::vector<Ref> IngredientsIfEdited(BlockIndex block) const;
  // Without its pending patches.
  Result<Recipe> RecipeOf(BlockIndex block) const;
  Result<> Read(BlockIndex block, Block& out) const;

  Result<> Apply(Edit edit);
  // The same for one that shares no byte with a pending patch, which can then stay pending.
  Result<> ApplyBesidePatches(Edit edit);
  Result<> ApplyBesidePatches(const EditStretch& stretch);
  // Patches are pending until SealPatches, a snapshot, or Apply or Zero on one of their blocks. Those that are applied
  // between two snapshots must share no byte, as is so for whatever a task merges between two forks.
  Result<> Apply(const Patch& patch);
  // Makes overlays of them, so that their blocks have leaves.
  Result<> SealPatches();
  // Applies an edit, unless the block's recipe would have to be shortened, which reads and makes blobs. Then it undoes
  // all the block's edits instead, and returns false.
  Result<bool> ApplyIfShort(Edit edit);
  // Moves in the blocks that only `branch` has edited, and returns those that both have. No snapshot may have been
  // taken of either since the Branch, and `branch` given no stretch.
  std::vector<BlockIndex> Graft(Workspace& branch);
  // Zeroes whole blocks. Returns those that may not have been zero.
  Result<std::vector<BlockIndex>> Zero(Range range);

  Result<Ref> TakeSnapshot();
  // A workspace that starts from another snapshot, on behalf of the same task.
  Workspace At(Ref snapshot) const { return {trees_, blobs_, std::move(snapshot)}; }
  // One that starts from the last snapshot of this.
  Workspace Branch() const { return At(snapshot_); }
  SnapshotTrees& trees() const { return trees_; }
  TaskBlobs& blobs() const { return blobs_; }

 private:
  using Wear = std::map<BlockIndex, std::size_t>;  // In bytes of edits.
  struct Edited {
    Recipe recipe;
    std::size_t size_bytes = 0;  // Roughly, of its edits when encoded.
    // What Read last made of a long recipe, and how many of its edits that has. None, once they have been rewritten.
    mutable std::vector<Block> last_read;
    mutable std::size_t edits_read = 0;
    TINE_CHECKPOINTED((recipe, size_bytes), (last_read, edits_read))
  };

  bool RestoreRest(CheckpointReader& /*reader*/) const {
    return edited_.lower_bound(BlockOf(abi::kMemoryLimit)) == edited_.end();
  }
  // What the block is, if it is not in `edited_`.
  Result<Leaf> UneditedLeaf(BlockIndex block) const;
  Result<> Read(const Edited& edited, Block& out) const;
  const PendingPatches* PendingIn(BlockIndex block) const;
  Result<> Seal(std::span<const SectionIndex> sections);
  // What an overlay of that shape is to have under it in this block, and the weight of that.
  Result<std::pair<Leaf, std::uint32_t>> LeafUnder(BlockIndex block, const Hash& shape);
  Result<Edited*> Append(Edit edit);
  // Keeps a recipe short: by combining and dropping edits, and in the end by flattening it into the block itself.
  Result<> Shorten(BlockIndex block, Recipe& recipe);
  Result<> Flatten(BlockIndex block, Recipe& recipe);
  Result<> Flatten(std::span<const std::pair<BlockIndex, Leaf*>> leaves);
  // Whether its edits have been written into so many snapshots in a row that flattening would have been cheaper.
  bool IsWorn(BlockIndex block, const Recipe& recipe, Wear& wear) const;

  SnapshotTrees& trees_;
  TaskBlobs& blobs_;
  Ref snapshot_;
  StretchTable stretches_;                                    // They lie over the snapshot.
  std::map<BlockIndex, Edited> edited_;                       // These hide both.
  std::unordered_map<SectionIndex, PendingPatches> pending_;  // They lie over `edited_`.
  PendingPatches::LastList last_list_;
  Wear wear_;                           // Of the blocks that the last snapshot changed, if they were few.
  mutable std::size_t reads_kept_ = 0;  // Since the last snapshot. See Edited::last_read.
  TINE_CHECKPOINTED((edited_), (trees_, blobs_, snapshot_, stretches_, pending_, last_list_, wear_, reads_kept_))
};

}  // namespace tine
