#include "data/workspace/workspace.h"

#include <algorithm>
#include <set>

#include "base/check.h"

namespace tine {
namespace {

// Flattening costs a new block, and may pull data to the joining task's node; a long recipe costs every reader.
constexpr std::size_t kMostRecipeBytes = 256 << 10;
constexpr std::size_t kMostEdits = 128;
constexpr std::ptrdiff_t kMostOwnEdits = 4;
constexpr std::size_t kMostWearBytes = kBlockBytes;
constexpr std::size_t kMostBlocksWatchedForWear = 32;
// A join with a reducer reads each block that it then edits. Without these it would apply all earlier joins' edits.
constexpr std::size_t kFewestEditsToKeepRead = 8;
constexpr std::size_t kMostReadsKept = 64;
static_assert(2 * kMostRecipeBytes <= kMaxBlobBytes);
// Of overlays on top of each other: 32 slight ones, or four that each change nearly all.
constexpr std::uint32_t kLeastOverlayWeight = 2;
constexpr std::uint32_t kMostOverlayWeight = 4 * kSectionBlocks;
constexpr std::size_t kMostSectionsSealedAtOnce = 64;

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

Result<Leaf> LeafFor(const Recipe& recipe, TaskBlobs& blobs) {
  return recipe.edits.empty() ? recipe.base : Leaf{TRY(blobs.Make(Encode(recipe))), /*is_recipe=*/true};
}

// What merging it costs, in sixteenths of a block: the unit in which a section's overlays are weighed.
std::uint32_t WeightOf(const Recipe& recipe) {
  std::size_t bytes = 0;
  for (const Edit& edit : recipe.edits) bytes += edit.mask.count();
  return bytes / (kBlockBytes / kSectionBlocks) + (recipe.base.overlaid ? recipe.base.overlaid->weight : 0);
}

bool FillsItsLinesWell(const Bitmap& bytes) {
  Bitmap lines = bytes;
  lines.WidenToLines();
  return 4 * bytes.count() >= lines.count();
}

}  // namespace

Result<Leaf> Workspace::UneditedLeaf(BlockIndex block) const {
  if (std::optional<Ref> ref = stretches_.Find(block)) return Leaf{*std::move(ref)};
  return trees_.Find(snapshot_, block);
}

Result<std::optional<Leaf>> Workspace::LeafOf(BlockIndex block) const {
  if (PendingIn(block) != nullptr) return std::nullopt;
  const auto found = edited_.find(block);
  if (found == edited_.end()) return TRY(UneditedLeaf(block));
  const Recipe& recipe = found->second.recipe;
  return recipe.edits.empty() ? std::optional(recipe.base) : std::nullopt;
}

Result<std::optional<BlockIndex>> Workspace::NextInUse(BlockIndex block) const {
  for (;; ++block) {
    std::optional<BlockIndex> next = TRY(trees_.Next(snapshot_, block));
    const auto edited = edited_.lower_bound(block);
    if (edited != edited_.end() && (!next || edited->first < *next)) next = edited->first;
    if (const auto stretched = stretches_.Next(block); stretched && (!next || *stretched < *next)) next = stretched;
    if (!next || TRY(LeafOf(*next)) != Leaf()) return next;
    block = *next;
  }
}

std::vector<Ref> Workspace::IngredientsIfEdited(BlockIndex block) const {
  const auto found = edited_.find(block);
  if (found != edited_.end()) return found->second.recipe.Ingredients();
  const std::optional<Ref> ref = stretches_.Find(block);
  return ref ? std::vector{*ref} : std::vector<Ref>();
}

Result<std::optional<Hash>> Workspace::StampOf(BlockIndex begin, BlockIndex end) const {
  if (!pending_.empty() || edited_.lower_bound(begin) != edited_.lower_bound(end)) return std::nullopt;
  if (stretches_.HasAnyOf(begin, end)) return std::nullopt;
  return trees_.NodeOf(snapshot_, begin, end);
}

Result<Recipe> Workspace::RecipeOf(BlockIndex block) const {
  if (const auto found = edited_.find(block); found != edited_.end()) return found->second.recipe;
  return ReadRecipe(blobs_, TRY(UneditedLeaf(block)));
}

Result<> Workspace::Read(BlockIndex block, Block& out) const {
  if (const auto found = edited_.find(block); found != edited_.end()) {
    TRY(Read(found->second, out));
  } else if (const Leaf leaf = TRY(UneditedLeaf(block)); !blobs_.CopyIfMerged(leaf, out)) {
    TRY(TRY(ReadRecipe(blobs_, leaf)).Materialize(blobs_, out));
  }
  const PendingPatches* pending = PendingIn(block);
  return pending != nullptr ? pending->ApplyTo(block, out, blobs_) : Result<>();
}

Result<> Workspace::Read(const Edited& edited, Block& out) const {
  const std::vector<Edit>& edits = edited.recipe.edits;
  if (edited.last_read.empty()) {
    if (edits.size() < kFewestEditsToKeepRead || reads_kept_ >= kMostReadsKept) {
      return edited.recipe.Materialize(blobs_, out);
    }
    ++reads_kept_;
    edited.last_read.resize(1);
  }
  Block& contents = edited.last_read.front();
  if (const std::size_t done = std::exchange(edited.edits_read, 0); done == 0) {
    TRY(edited.recipe.Materialize(blobs_, contents));
  } else {
    for (const Edit& edit : std::span(edits).subspan(done)) TRY(edit.ApplyTo(contents, blobs_));
  }
  edited.edits_read = edits.size();
  out = contents;
  return {};
}

const PendingPatches* Workspace::PendingIn(BlockIndex block) const {
  if (pending_.empty()) return nullptr;
  const auto found = pending_.find(SectionOf(block));
  return found != pending_.end() && Has(found->second.blocks(), PositionOf(block)) ? &found->second : nullptr;
}

Result<> Workspace::Apply(const Patch& patch) {
  std::shared_ptr<PendingPatches::Shared> shared;
  if (!patch.is_inline()) {
    shared = std::make_shared<PendingPatches::Shared>(PatchBlob{patch.blob, patch.blob_bytes},
                                                      patch.is_closed() ? patch.outline.hash : HashBytes(patch.parts));
  }
  std::set<SectionIndex> full;  // A section can have several parts.
  Result<> sealed;
  patch.ForEachPart([&](const PatchPart& part) {
    if (!sealed) return;
    const auto earlier = shared ? pending_.end() : pending_.find(part.section);
    if (earlier != pending_.end() && !earlier->second.HasRoomFor(part)) {
      sealed = Seal({&part.section, 1});
      full.erase(part.section);
    }
    PendingPatches& pending = pending_[part.section];
    pending.Add(part, shared);
    if (shared) ++shared->blob.sections;
    if (pending.is_full()) full.insert(part.section);
  });
  TRY(std::move(sealed));
  for (const SectionIndex section : full) TRY(Seal({&section, 1}));
  return {};
}

Result<> Workspace::SealPatches() {
  if (pending_.empty()) return {};
  std::vector<SectionIndex> sections;
  for (const auto& [section, pending] : pending_) sections.push_back(section);
  std::ranges::sort(sections);
  for (std::span<const SectionIndex> rest = sections; !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), kMostSectionsSealedAtOnce));
    TRY(Seal(some));
    rest = rest.subspan(some.size());
  }
  last_list_ = {};
  return {};
}

Result<> Workspace::Seal(std::span<const SectionIndex> sections) {
  std::vector<Overlay> overlays;
  overlays.reserve(sections.size());
  std::vector<std::uint8_t> weights;  // Of each block of each.
  std::vector<std::pair<BlockIndex, Leaf*>> heavy;
  for (const SectionIndex section : sections) {
    CHECK(pending_.contains(section));
    PendingPatches pending = std::move(pending_.extract(section).mapped());
    const bool hides_all = pending.bytes() == kSectionBytes;
    const auto weight = std::clamp<std::uint32_t>(pending.bytes() / kBlockBytes, kLeastOverlayWeight, kSectionBlocks);
    Overlay& overlay = overlays.emplace_back(TRY(std::move(pending).ToOverlay(section, blobs_, last_list_)));
    overlay.under.reserve(kSectionBlocks);
    for (const std::uint32_t position : PositionsIn{overlay.blocks}) {
      auto [leaf, below] =
          hides_all ? std::pair(Leaf(), 0U) : TRY(LeafUnder(BlockAt(section, position), overlay.shape));
      overlay.under.push_back(std::move(leaf));
      const bool is_heavy = below + weight > kMostOverlayWeight;
      if (is_heavy) heavy.emplace_back(BlockAt(section, position), &overlay.under.back());
      weights.push_back(is_heavy ? weight : below + weight);
    }
  }
  TRY(Flatten(heavy));

  auto weight = weights.begin();
  for (const Overlay& overlay : overlays) {
    const Ref ref = TRY(blobs_.Make(Encode(overlay)));
    for (const std::uint32_t position : PositionsIn{overlay.blocks}) {
      const Leaf leaf{.ref = ref, .is_recipe = true, .overlaid = Overlaid(position, *weight++)};
      edited_[BlockAt(overlay.section, position)] = {Recipe{leaf}};
    }
  }
  return {};
}

Result<std::pair<Leaf, std::uint32_t>> Workspace::LeafUnder(BlockIndex block, const Hash& shape) {
  std::optional<Leaf> leaf = TRY(LeafOf(block));
  if (leaf && leaf->overlaid && !shape.empty()) {
    // Rounds that write the same bytes each time need only the last.
    const Overlay last = TRY(Overlay::Read(blobs_, leaf->ref));
    if (last.shape == shape && Has(last.blocks, PositionOf(block))) leaf = last.Under(PositionOf(block));
  }
  Recipe recipe = TRY(leaf ? ReadRecipe(blobs_, *leaf) : RecipeOf(block));
  if (!leaf) {
    TRY(Shorten(block, recipe));
    leaf = TRY(LeafFor(recipe, blobs_));
  }
  return std::pair(*std::move(leaf), WeightOf(recipe));
}

Result<> Workspace::Flatten(std::span<const std::pair<BlockIndex, Leaf*>> leaves) {
  std::vector<BlockIndex> blocks;
  std::vector<Hash> keys;
  for (const auto& [block, leaf] : leaves) {
    blocks.push_back(block);
    keys.push_back(leaf->key());
  }
  std::vector<std::optional<Ref>> made = TRY(blobs_.FlattenMerged(blocks, keys));
  for (std::size_t i = 0; i < leaves.size(); ++i) {
    Recipe recipe = made[i] ? Recipe{{*std::move(made[i])}} : TRY(ReadRecipe(blobs_, *leaves[i].second));
    if (!made[i]) TRY(Flatten(blocks[i], recipe));
    *leaves[i].second = std::move(recipe.base);
  }
  return {};
}

Result<Workspace::Edited*> Workspace::Append(Edit edit) {
  const BlockIndex block = edit.block;
  auto found = edited_.find(block);
  if (found == edited_.end()) {
    Recipe recipe = edit.mask.full() ? Recipe() : TRY(RecipeOf(block));
    // A block of a stretch counts as it would have if it had come by itself, since this decides what blobs are made.
    const std::optional<Ref> whole = stretches_.Find(block);
    const std::size_t size_bytes = whole ? SizeOf(Edit{block, Mask::Full(), {*whole}}) : SizeOf(recipe);
    found = edited_.emplace(block, Edited{std::move(recipe), size_bytes}).first;
  }
  found->second.size_bytes += SizeOf(edit);
  if (edit.mask.full()) found->second.edits_read = 0;
  found->second.recipe.Add(std::move(edit));
  return &found->second;
}

Result<> Workspace::Apply(Edit edit) {
  if (PendingIn(edit.block) != nullptr) TRY(Seal(std::array{SectionOf(edit.block)}));
  return ApplyBesidePatches(std::move(edit));
}

Result<> Workspace::ApplyBesidePatches(Edit edit) {
  const BlockIndex block = edit.block;
  Edited& edited = *TRY(Append(std::move(edit)));
  if (edited.size_bytes > kMostRecipeBytes) {
    edited.edits_read = 0;
    TRY(Shorten(block, edited.recipe));
    edited.size_bytes = SizeOf(edited.recipe);
  }
  return {};
}

Result<> Workspace::ApplyBesidePatches(const EditStretch& stretch) {
  // Wear is watched only in a snapshot of few blocks, and so never in one with a stretch.
  const bool are_many = !stretches_.empty() || edited_.size() + stretch.edits.size() > kMostBlocksWatchedForWear;
  if (are_many && edited_.lower_bound(stretch.begin()) == edited_.lower_bound(stretch.end()) &&
      !stretches_.HasAnyOf(stretch.begin(), stretch.end())) {
    stretches_.Add(stretch);
    return {};
  }
  for (const Edit& edit : stretch.edits) TRY(ApplyBesidePatches(edit));
  return {};
}

Result<bool> Workspace::ApplyIfShort(Edit edit) {
  const BlockIndex block = edit.block;
  if (TRY(Append(std::move(edit)))->size_bytes <= kMostRecipeBytes) return true;
  edited_.erase(block);
  return false;
}

std::vector<BlockIndex> Workspace::Graft(Workspace& branch) {
  CHECK(branch.stretches_.empty());
  std::vector<BlockIndex> shared;
  stretches_.ForEach([&](BlockIndex begin, BlockIndex end) {
    for (auto at = branch.edited_.lower_bound(begin); at != branch.edited_.end() && at->first < end;) {
      shared.push_back(at->first);
      at = branch.edited_.erase(at);
    }
  });
  // The smaller goes into the larger, which keeps its own version of a block that both have.
  const bool swapped = edited_.size() < branch.edited_.size();
  if (swapped) edited_.swap(branch.edited_);
  edited_.merge(branch.edited_);
  for (auto& [block, edited] : branch.edited_) {
    if (swapped) edited_.at(block) = std::move(edited);
    shared.push_back(block);
  }
  branch.edited_.clear();
  return shared;
}

Result<std::vector<BlockIndex>> Workspace::Zero(Range range) {
  std::vector<SectionIndex> sections;
  for (const auto& [section, pending] : pending_) {
    if (!range.Intersect(RangeOf(section)).empty()) sections.push_back(section);
  }
  for (const SectionIndex section : sections) TRY(Seal({&section, 1}));
  for (const BlockIndex block : TRY(trees_.List(snapshot_, range))) edited_.try_emplace(block);
  for (auto block = stretches_.Next(range.first_block()); block && *block < range.end_block();) {
    edited_.try_emplace(*block);
    block = stretches_.Next(*block + 1);
  }
  std::vector<BlockIndex> blocks;
  for (auto at = edited_.lower_bound(range.first_block()); at != edited_.end() && at->first < range.end_block(); ++at) {
    at->second = {};
    blocks.push_back(at->first);
  }
  return blocks;
}

Result<Ref> Workspace::TakeSnapshot() {
  TRY(SealPatches());
  std::map<BlockIndex, Leaf> leaves;
  Wear wear;
  const bool are_few = stretches_.empty() && edited_.size() <= kMostBlocksWatchedForWear;
  for (auto& [block, edited] : edited_) {
    Recipe& recipe = edited.recipe;
    edited.edits_read = 0;
    TRY(Shorten(block, recipe));
    if (are_few && IsWorn(block, recipe, wear)) TRY(Flatten(block, recipe));
    leaves.emplace_hint(leaves.end(), block, TRY(LeafFor(recipe, blobs_)));
  }
  snapshot_ = TRY(trees_.Update(snapshot_, leaves, stretches_));
  stretches_ = {};
  edited_.clear();
  reads_kept_ = 0;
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
    Block contents;
    // Over zeros, whole lines cost nothing to know. A stack's exact mask would have hundreds of runs.
    if (first == edits.begin() && recipe.base.is_zero() && FillsItsLinesWell(covered)) {
      covered.WidenToLines();
      covered.CopyLines(ZeroBlock().data(), contents.data());
    }
    Mask mask(covered);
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
