#include "data/workspace/overlay.h"

#include "base/profile/stopwatch.h"
#include "data/workspace/recipe.h"

namespace tine {
namespace {

constexpr std::size_t kMostPartsBytes = 512 << 10;
constexpr std::size_t kMostListBytes = 512 << 10;
// Many slight parts are scattered words, which seldom fall in the same places again.
constexpr std::size_t kMostShapedPartsBytes = 8 << 10;
constexpr std::size_t kRoomForPartsBytes = kMostPartsBytes + (256 << 10);
static_assert(kRoomForPartsBytes < kMaxBlobBytes && kMostListBytes < kMaxBlobBytes);

// Fills `view` with what lies under the overlay. Overlays further down are merged in the same memory, once for all the
// blocks that share them, unless the source has those blocks ready.
Result<> ReadUnder(BlockSource& source, const Overlay& overlay, const SectionView& view) {
  std::array<Recipe, kSectionBlocks> recipes;
  std::map<Hash, std::pair<Ref, SectionView>> lower;
  std::vector<Ref> ingredients;
  for (std::uint32_t position = 0; position < kSectionBlocks; ++position) {
    if (view[position] == nullptr) continue;
    if (!Has(overlay.blocks, position)) return Fail(ErrorKind::kBadInput, "an overlay lacks one of its blocks");
    const Leaf& leaf = overlay.Under(position);
    if (source.CopyIfMerged(leaf, *view[position])) continue;
    const Recipe& recipe = recipes[position] = TRY(ReadRecipe(source, leaf));
    if (recipe.base.is_zero()) view[position]->fill(0);
    if (recipe.base.overlaid && recipe.base != leaf && source.CopyIfMerged(recipe.base, *view[position])) {
      recipes[position].base = {};
    }
    std::ranges::move(recipe.Ingredients(), std::back_inserter(ingredients));
  }
  source.Prefetch(ingredients);

  for (const std::uint32_t position : PositionsIn{overlay.blocks}) {
    const Leaf& base = recipes[position].base;
    if (base.overlaid) {
      lower.try_emplace(base.ref.hash, base.ref, SectionView()).first->second.second[position] = view[position];
    } else if (!base.is_zero()) {
      TRY(source.ReadBase(base, *view[position]));
    }
  }
  for (const auto& [hash, each] : lower) TRY(MergeOverlay(source, each.first, each.second));
  for (const std::uint32_t position : PositionsIn{overlay.blocks}) {
    for (const Edit& edit : recipes[position].edits) TRY(edit.ApplyTo(*view[position], source));
  }
  return {};
}

}  // namespace

Result<Overlay> Overlay::Read(BlobSource& source, const Ref& ref) {
  return Decode<Overlay>(TRY(source.Get(ref)).bytes(), "overlay");
}

Result<std::vector<PatchBlob>> Overlay::ReadList(BlobSource& source) const {
  return Decode<std::vector<PatchBlob>>(TRY(list.Read(source)).bytes(), "list of patches");
}

Result<> MergeOverlay(BlockSource& source, const Ref& ref, const SectionView& view) {
  const PhaseScope phase(Phase::kMerging);
  const Overlay overlay = TRY(Overlay::Read(source, ref));
  std::vector<Ref> blobs;
  for (PatchBlob& blob : TRY(overlay.ReadList(source))) blobs.push_back(std::move(blob.ref));
  source.Prefetch(blobs);
  TRY(ReadUnder(source, overlay, view));
  for (const Ref& blob : blobs) TRY(ApplyParts(TRY(source.Get(blob)).bytes(), overlay.section, view));
  return ApplyParts(overlay.parts, overlay.section, view);
}

void PendingPatches::Add(const PatchPart& part, const std::shared_ptr<const Shared>& shared) {
  constexpr std::size_t kBytesPerListed = 48;
  blocks_ |= part.blocks;
  bytes_ += part.bytes;
  if (!shared) return Append(parts_, part.encoded);
  blobs_.push_back(shared);
  listed_bytes_ += kBytesPerListed + 4 * shared->blob.ref.origin.depth();
}

bool PendingPatches::is_full() const { return parts_.size() > kMostPartsBytes || listed_bytes_ > kMostListBytes; }

bool PendingPatches::HasRoomFor(const PatchPart& part) const {
  return parts_.size() + part.encoded.size() <= kRoomForPartsBytes;
}

Result<> PendingPatches::ApplyTo(BlockIndex block, Block& contents, BlobSource& source) const {
  SectionView view{};
  view[PositionOf(block)] = &contents;
  std::vector<Ref> refs;
  for (const auto& shared : blobs_) refs.push_back(shared->blob.ref);
  source.Prefetch(refs);
  for (const Ref& ref : refs) TRY(ApplyParts(TRY(source.Get(ref)).bytes(), SectionOf(block), view));
  return ApplyParts(parts_, SectionOf(block), view);
}

Result<Overlay> PendingPatches::ToOverlay(SectionIndex section, TaskBlobs& blobs, LastList& last) && {
  if (blobs_ != last.blobs || last.shape.empty()) {
    std::vector<PatchBlob> list;
    std::vector<Hash> shapes;
    for (const auto& shared : blobs_) {
      list.push_back(shared->blob);
      shapes.push_back(shared->shape);
    }
    last = {std::move(blobs_), TRY(Payload::Of(Encode(list), blobs)), HashValues("shape", shapes)};
  }
  Hash shape;
  if (parts_.size() <= kMostShapedPartsBytes) {
    Encoder outline;
    ForEachPart(parts_, /*have_values=*/true, [&](const PatchPart& part) { outline.Put(part.stripes); });
    shape = HashValues("shape", last.shape, std::move(outline).Take());
  }
  return Overlay{.section = section, .blocks = blocks_, .parts = std::move(parts_), .list = last.list, .shape = shape};
}

}  // namespace tine
