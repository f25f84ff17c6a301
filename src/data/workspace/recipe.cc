#include "data/workspace/recipe.h"

#include <algorithm>

#include "base/profile/stopwatch.h"
#include "data/workspace/overlay.h"

namespace tine {
namespace {

// How many bytes the edits cover, if it is plain that no two share one: as when siblings made them.
std::optional<std::uint32_t> CountIfPlainlyApart(std::span<const Edit> edits) {
  constexpr std::size_t kMostToCompare = 16;
  if (edits.size() > kMostToCompare) return std::nullopt;
  std::uint32_t count = 0;
  for (std::size_t i = 0; i < edits.size(); ++i) {
    const auto is_apart = [&](const Edit& earlier) { return earlier.mask.IsPlainlyApartFrom(edits[i].mask); };
    if (!std::ranges::all_of(edits.first(i), is_apart)) return std::nullopt;
    count += edits[i].mask.count();
  }
  return count;
}

}  // namespace

void Recipe::Add(Edit edit) {
  if (edit.mask.full()) {
    *this = {};
    if (edit.bytes == Payload()) return;
    if (edit.bytes.ref() != nullptr) {
      base = {*edit.bytes.ref()};
      return;
    }
  }
  edits.push_back(std::move(edit));
}

void Recipe::Prune() {
  if (const std::optional<std::uint32_t> count = CountIfPlainlyApart(edits)) {
    if (*count == kBlockBytes) base = {};
    return;
  }
  Bitmap covered;
  std::vector<Edit> visible;
  for (auto edit = edits.rbegin(); edit != edits.rend(); ++edit) {
    if (edit->mask.IsWithin(covered)) continue;
    edit->mask.AddTo(covered);
    visible.push_back(std::move(*edit));
  }
  std::ranges::reverse(visible);
  edits = std::move(visible);
  if (covered.full()) base = {};
}

std::vector<Ref> Recipe::Ingredients() const {
  std::vector<Ref> refs = RefsOf(edits);
  if (!base.is_zero()) refs.push_back(base.ref);
  return refs;
}

Result<> Recipe::Materialize(BlockSource& source, Block& out) const {
  if (const std::vector<Ref> refs = Ingredients(); refs.size() > 1) source.Prefetch(refs);
  if (base.is_zero()) {
    if (CountIfPlainlyApart(edits) != kBlockBytes) out.fill(0);
  } else {
    TRY(source.ReadBase(base, out));
  }
  const PhaseScope phase(Phase::kMerging);
  for (const Edit& edit : edits) TRY(edit.ApplyTo(out, source));
  return {};
}

Result<> BlockSource::ReadBase(const Leaf& base, Block& out) {
  if (base.overlaid) {
    SectionView view{};
    view[base.overlaid->position] = &out;
    return MergeOverlay(*this, base.ref, view);
  }
  const Blob blob = TRY(Get(base.ref));
  if (blob.bytes().size() != out.size()) return Fail(ErrorKind::kBadInput, "a block has the wrong size");
  std::ranges::copy(blob.bytes(), out.begin());
  return {};
}

Result<Recipe> ReadRecipe(BlobSource& source, const Leaf& leaf) {
  if (!leaf.is_recipe || leaf.overlaid) return Recipe{leaf};
  return Decode<Recipe>(TRY(source.Get(leaf.ref)).bytes(), "recipe");
}

Result<> ForEachIngredient(BlobSource& source, const Leaf& leaf, const IngredientVisitor& visit) {
  const auto describe = [&](const Ref& ref) -> Result<bool> {
    return visit(ref, TRY(source.Get(ref)).bytes().size(), /*is_description=*/true);
  };
  if (!leaf.is_recipe) {
    if (!leaf.is_zero()) visit(leaf.ref, kBlockBytes, /*is_description=*/false);
    return {};
  }
  if (!TRY(describe(leaf.ref))) return {};
  if (!leaf.overlaid) {
    const Recipe recipe = TRY(ReadRecipe(source, leaf));
    for (const Edit& edit : recipe.edits) {
      if (edit.bytes.ref() != nullptr) visit(*edit.bytes.ref(), edit.value_bytes(), /*is_description=*/false);
    }
    return ForEachIngredient(source, recipe.base, visit);
  }
  const Overlay overlay = TRY(Overlay::Read(source, leaf.ref));
  for (const Leaf& under : overlay.under) TRY(ForEachIngredient(source, under, visit));
  if (overlay.list.ref() != nullptr && !TRY(describe(*overlay.list.ref()))) return {};
  for (const PatchBlob& blob : TRY(overlay.ReadList(source))) visit(blob.ref, blob.bytes, /*is_description=*/false);
  return {};
}

}  // namespace tine
