#include "workspace/workspace.h"

#include <algorithm>

#include "workspace/packs.h"

namespace tine {
namespace {

// Flattening costs a new block, and may pull data to the joining task's node; a long recipe costs every reader.
constexpr std::size_t kMostRecipeBytes = 256 << 10;
constexpr std::size_t kMostEdits = 128;
constexpr std::ptrdiff_t kMostOwnEdits = 4;
constexpr std::size_t kMostWearBytes = kBlockBytes;
constexpr std::size_t kMostBlocksWatchedForWear = 32;
static_assert(2 * kMostRecipeBytes <= kMaxBlobBytes);

std::size_t SizeOf(const Edit& edit) {
  constexpr std::size_t kOverheadBytes = 48;
  const Ref* ref = edit.bytes.ref();
  return kOverheadBytes + edit.mask.code_bytes() +
         (ref != nullptr ? 4 * ref->origin.depth() : std::get<Bytes>(edit.bytes.value).size());
}

std::size_t SizeOf(const Recipe& recipe) {
  std::size_t total = 0;
  for (const Edit& edit : recipe.edits) total += SizeOf(edit);
  return total;
}

}  // namespace

Result<std::optional<Leaf>> Workspace::LeafOf(BlockIndex block) const {
  const auto found = edited_.find(block);
  if (found == edited_.end()) return TRY(trees_.Find(snapshot_, block));
  const Recipe& recipe = found->second.recipe;
  return recipe.edits.empty() ? std::optional(Leaf{recipe.base}) : std::nullopt;
}

Result<std::optional<Hash>> Workspace::StampOf(BlockIndex begin, BlockIndex end) const {
  if (edited_.lower_bound(begin) != edited_.lower_bound(end)) return std::nullopt;
  return trees_.NodeOf(snapshot_, begin, end);
}

Result<Recipe> Workspace::RecipeOf(BlockIndex block) const {
  if (const auto found = edited_.find(block); found != edited_.end()) return found->second.recipe;
  return ReadRecipe(blobs_, TRY(trees_.Find(snapshot_, block)));
}

Result<> Workspace::Read(BlockIndex block, Block& out) const {
  if (const auto found = edited_.find(block); found != edited_.end()) {
    return found->second.recipe.Materialize(blobs_, out);
  }
  return TRY(RecipeOf(block)).Materialize(blobs_, out);
}

Result<Workspace::Edited*> Workspace::Append(Edit edit) {
  const BlockIndex block = edit.block;
  auto found = edited_.find(block);
  if (found == edited_.end()) {
    Recipe recipe = edit.mask.full() ? Recipe() : TRY(RecipeOf(block));
    const std::size_t size_bytes = SizeOf(recipe);
    found = edited_.emplace(block, Edited{std::move(recipe), size_bytes}).first;
  }
  found->second.size_bytes += SizeOf(edit);
  found->second.recipe.Add(std::move(edit));
  return &found->second;
}

Result<> Workspace::Apply(Edit edit) {
  const BlockIndex block = edit.block;
  auto& [recipe, size_bytes] = *TRY(Append(std::move(edit)));
  if (size_bytes > kMostRecipeBytes) {
    TRY(Shorten(block, recipe));
    size_bytes = SizeOf(recipe);
  }
  return {};
}

Result<bool> Workspace::ApplyIfShort(Edit edit) {
  const BlockIndex block = edit.block;
  if (TRY(Append(std::move(edit)))->size_bytes <= kMostRecipeBytes) return true;
  edited_.erase(block);
  return false;
}

std::vector<BlockIndex> Workspace::Graft(Workspace& branch) {
  // The smaller goes into the larger, which keeps its own version of a block that both have.
  const bool swapped = edited_.size() < branch.edited_.size();
  if (swapped) edited_.swap(branch.edited_);
  edited_.merge(branch.edited_);
  std::vector<BlockIndex> shared;
  for (auto& [block, edited] : branch.edited_) {
    if (swapped) edited_.at(block) = std::move(edited);
    shared.push_back(block);
  }
  branch.edited_.clear();
  return shared;
}

Result<std::vector<BlockIndex>> Workspace::Zero(Range range) {
  for (const BlockIndex block : TRY(trees_.List(snapshot_, range))) edited_.try_emplace(block);
  std::vector<BlockIndex> blocks;
  for (auto at = edited_.lower_bound(range.first_block()); at != edited_.end() && at->first < range.end_block(); ++at) {
    at->second = {};
    blocks.push_back(at->first);
  }
  return blocks;
}

Result<Ref> Workspace::TakeSnapshot() {
  LeafMaker leaves(blobs_);
  Wear wear;
  for (auto& [block, edited] : edited_) {
    Recipe& recipe = edited.recipe;
    TRY(Shorten(block, recipe));
    if (edited_.size() <= kMostBlocksWatchedForWear && IsWorn(block, recipe, wear)) TRY(Flatten(block, recipe));
    TRY(leaves.Add(block, recipe));
  }
  snapshot_ = TRY(trees_.Update(snapshot_, TRY(std::move(leaves).Finish())));
  edited_.clear();
  wear_ = std::move(wear);
  return snapshot_;
}

Result<> Workspace::Shorten(BlockIndex block, Recipe& recipe) {
  // The last edits whose bytes are at hand become one.
  std::vector<Edit>& edits = recipe.edits;
  const auto first =
      std::find_if(edits.rbegin(), edits.rend(), [](const Edit& edit) { return edit.bytes.ref(); }).base();
  if (edits.end() - first > 1) {
    Bitmap covered;
    for (auto edit = first; edit != edits.end(); ++edit) edit->mask.AddTo(covered);
    Mask mask(covered);
    Block contents;
    if (Edit::CarriesWholeBlock(mask.count())) contents.fill(0);  // Otherwise nothing outside the mask is read.
    for (auto edit = first; edit != edits.end(); ++edit) TRY(edit->ApplyTo(contents, blobs_));
    edits.erase(first, edits.end());
    recipe.Add(TRY(Edit::Of(block, std::move(mask), contents, blobs_)));
  }
  if (!edits.empty()) recipe.Prune();

  const auto is_own = [&](const Edit& edit) { return edit.bytes.ref() && edit.bytes.ref()->origin == blobs_.task(); };
  if (std::ranges::count_if(edits, is_own) <= kMostOwnEdits && edits.size() <= kMostEdits &&
      SizeOf(recipe) <= kMostRecipeBytes / 2) {
    return {};
  }
  return Flatten(block, recipe);
}

bool Workspace::IsWorn(BlockIndex block, const Recipe& recipe, Wear& wear) const {
  const auto before = wear_.find(block);
  const std::size_t bytes = SizeOf(recipe) + (before != wear_.end() ? before->second : 0);
  if (before != wear_.end() && bytes > kMostWearBytes) return true;
  wear[block] = bytes;
  return false;
}

Result<> Workspace::Flatten(BlockIndex block, Recipe& recipe) {
  Block contents;
  TRY(recipe.Materialize(blobs_, contents));
  recipe.Add(TRY(Edit::Of(block, Mask::Full(), contents, blobs_)));
  return {};
}

}  // namespace tine
