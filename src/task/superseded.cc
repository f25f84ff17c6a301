#include "task/superseded.h"

#include <algorithm>

#include "workspace/recipe.h"

namespace tine {
namespace {

constexpr std::size_t kFewestRefsAtOnce = 128;
constexpr std::size_t kMostOverlaysKept = 256;

}  // namespace

Result<> Superseded::OnFork(const ForkSpec& fork, const Ref& own) {
  TRY(Add(fork.first_child, std::exchange(latest_, own), own));
  return Add(fork.first_child + fork.count, fork.snapshot, own);
}

void Superseded::OnJoin(const TaskResult& child) {
  children_left_blobs_ =
      children_left_blobs_ || !child.files.empty() || !std::ranges::all_of(child.patches, &Patch::is_inline) ||
      std::ranges::any_of(child.edits, [](const Edit& edit) { return edit.bytes.ref(); }) ||
      std::ranges::any_of(child.transcript.text, [](const TextPiece& piece) { return piece.text.ref(); });
}

void Superseded::OnClosedBelow(std::uint64_t child) {
  for (; !waiting_.empty() && waiting_.front().needed_below <= child; waiting_.pop_front()) {
    std::ranges::move(waiting_.front().refs, std::back_inserter(due_));
  }
  if (due_.size() >= kFewestRefsAtOnce) host_.Retire(std::exchange(due_, {}), /*are_lineage=*/children_left_blobs_);
}

Result<> Superseded::Add(std::uint64_t needed_below, const Ref& before, const Ref& after) {
  std::vector<Ref> refs;
  TRY(trees_.Compare(before, after, [&](std::span<const Leaf> were, std::span<const Leaf> are) -> Result<> {
    const Ingredients kept = TRY(IngredientsOf(are));
    const Ingredients old = TRY(IngredientsOf(were));
    for (const Payload& part : old.parts) {
      if (std::ranges::find(kept.parts, part) != kept.parts.end()) continue;
      const Slice* slice = std::get_if<Slice>(&part.value);
      if (slice == nullptr ||
          IsLastShare(slice->pack, slice->portion.end - slice->portion.begin, slice->portion.pack_bytes)) {
        refs.push_back(*part.ref());
      }
    }
    for (const Ref& overlay : old.overlays) {
      if (std::ranges::find(kept.overlays, overlay) == kept.overlays.end()) TRY(DropBlockOf(overlay, refs));
    }
    return {};
  }));
  overlays_.clear();
  if (!refs.empty()) waiting_.push_back({needed_below, std::move(refs)});
  return {};
}

Result<Superseded::Ingredients> Superseded::IngredientsOf(std::span<const Leaf> leaves) {
  Ingredients all;
  const auto add = [&](Payload part) {
    const bool is_blob = part.ref() != nullptr && !part.ref()->hash.empty();
    if (is_blob && std::ranges::find(all.parts, part) == all.parts.end()) all.parts.push_back(std::move(part));
  };
  for (Leaf leaf : leaves) {
    while (leaf.is_recipe && std::ranges::find(all.overlays, leaf.ref) == all.overlays.end()) {
      if (leaf.overlaid) {
        all.overlays.push_back(leaf.ref);
        const Overlay* overlay = TRY(OverlayAt(leaf.ref));
        leaf = Has(overlay->blocks, leaf.overlaid->position) ? overlay->Under(leaf.overlaid->position) : Leaf();
        continue;
      }
      add(leaf.payload());
      Recipe recipe = TRY(ReadRecipe(trees_.blobs(), leaf));
      for (Edit& edit : recipe.edits) add(std::move(edit.bytes));
      leaf = std::move(recipe.base);
    }
    if (!leaf.is_recipe) add(leaf.payload());
  }
  return all;
}

Result<const Overlay*> Superseded::OverlayAt(const Ref& ref) {
  auto found = overlays_.find(ref.hash);
  if (found != overlays_.end()) return &found->second;
  if (overlays_.size() >= kMostOverlaysKept) overlays_.clear();
  Overlay overlay = TRY(Overlay::Read(trees_.blobs(), ref));
  overlay.parts = Bytes();
  return &overlays_.emplace(ref.hash, std::move(overlay)).first->second;
}

Result<> Superseded::DropBlockOf(const Ref& ref, std::vector<Ref>& refs) {
  const Overlay* overlay = TRY(OverlayAt(ref));
  if (!IsLastShare(ref, 1, overlay->under.size())) return {};
  refs.push_back(ref);
  // Each overlay that has this list has all its blobs. So the list is done with as soon as one of them is.
  const std::size_t before = refs.size();
  for (const PatchBlob& blob : TRY(overlay->ReadList(trees_.blobs()))) {
    if (IsLastShare(blob.ref, 1, blob.sections)) refs.push_back(blob.ref);
  }
  if (refs.size() > before && overlay->list.ref() != nullptr) refs.push_back(*overlay->list.ref());
  return {};
}

bool Superseded::IsLastShare(const Ref& ref, std::uint64_t share, std::uint64_t whole) {
  const auto blob = superseded_shares_.try_emplace({ref.hash, ref.origin}).first;
  if ((blob->second += share) < whole) return false;
  superseded_shares_.erase(blob);
  return true;
}

}  // namespace tine
