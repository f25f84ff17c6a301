#include "execute/task/superseded.h"

#include <algorithm>

#include "data/workspace/recipe.h"

namespace tine {
namespace {

constexpr std::size_t kFewestRefsAtOnce = 128;
constexpr std::size_t kMostOverlaysKept = 256;

}  // namespace

Result<> Superseded::OnFork(const ForkSpec& fork, const Ref& own) {
  forked_ = fork.first_child + fork.count;
  // Merged blocks stay for one more round, in which their successors are merged from them.
  Batch merged{fork.first_child + fork.count};
  TRY(Add(fork.first_child, std::exchange(latest_, own), own, &merged.refs));
  if (!merged.refs.empty()) waiting_.push_back(std::move(merged));
  return Add(fork.first_child + fork.count, fork.snapshot, own, nullptr);
}

void Superseded::OnJoin(const TaskResult& child) {
  // Only a join with a fork that is open now can want these.
  for (const Patch& patch : child.patches) {
    if (!patch.is_closed()) continue;
    if (waiting_.empty() || waiting_.back().needed_below != forked_) waiting_.push_back({forked_});
    waiting_.back().refs.push_back(patch.outline);
  }
  children_left_blobs_ =
      children_left_blobs_ || !child.files.empty() || !child.appended.empty() ||
      !std::ranges::all_of(child.patches, &Patch::is_inline) ||
      std::ranges::any_of(child.edits, [](const Edit& edit) { return edit.bytes.ref(); }) ||
      std::ranges::any_of(child.transcript.text, [](const TextPiece& piece) { return piece.text.ref(); });
}

void Superseded::OnClosedBelow(std::uint64_t child) {
  for (; !waiting_.empty() && waiting_.front().needed_below <= child; waiting_.pop_front()) {
    std::ranges::move(waiting_.front().refs, std::back_inserter(due_));
  }
  if (due_.size() >= kFewestRefsAtOnce) host_.Retire(std::exchange(due_, {}), /*are_lineage=*/children_left_blobs_);
}

Result<> Superseded::Add(std::uint64_t needed_below, const Ref& before, const Ref& after, std::vector<Ref>* merged) {
  std::vector<Ref> refs;
  TRY(trees_.Compare(before, after, [&](std::span<const Leaf> were, std::span<const Leaf> are) -> Result<> {
    // Most are whole blocks, and so made from nothing else.
    if (std::ranges::none_of(were, &Leaf::is_recipe) && std::ranges::none_of(are, &Leaf::is_recipe)) {
      for (const Leaf& leaf : were.first(were.size() > 1 && were[0] == were[1] ? 1 : were.size())) {
        if (!leaf.is_zero() && std::ranges::find(are, leaf) == are.end()) refs.push_back(leaf.ref);
      }
      return {};
    }
    bool is_any_gone = false;
    for (const Leaf& leaf : were) {
      if (leaf.is_zero() || std::ranges::find(are, leaf) != are.end()) continue;
      if (merged != nullptr && leaf.overlaid) merged->push_back({leaf.key(), leaf.ref.origin});
      is_any_gone = is_any_gone || !TRY(IsJustUnder(leaf, are));
    }
    if (!is_any_gone) return {};
    const Ingredients kept = TRY(IngredientsOf(are));
    const Ingredients old = TRY(IngredientsOf(were));
    std::ranges::set_difference(old.blobs, kept.blobs, std::back_inserter(refs), ByName());
    for (const Ref& overlay : old.overlays) {
      if (!kept.overlays.contains(overlay)) TRY(DropBlockOf(overlay, refs));
    }
    return {};
  }));
  overlays_.clear();
  if (!refs.empty()) waiting_.push_back({needed_below, std::move(refs)});
  return {};
}

Result<Leaf> Superseded::Under(const Leaf& overlaid) {
  const Overlay* overlay = TRY(OverlayAt(overlaid.ref));
  return Has(overlay->blocks, overlaid.overlaid->position) ? overlay->Under(overlaid.overlaid->position) : Leaf();
}

Result<bool> Superseded::IsJustUnder(const Leaf& leaf, std::span<const Leaf> others) {
  for (const Leaf& other : others) {
    if (other.overlaid && TRY(Under(other)) == leaf) return true;
  }
  return false;
}

Result<Superseded::Ingredients> Superseded::IngredientsOf(std::span<const Leaf> leaves) {
  Ingredients all;
  for (Leaf leaf : leaves) {
    while (!leaf.is_zero() && (leaf.overlaid ? all.overlays : all.blobs).insert(leaf.ref).second && leaf.is_recipe) {
      if (leaf.overlaid) {
        leaf = TRY(Under(leaf));
        continue;
      }
      Recipe recipe = TRY(ReadRecipe(trees_.blobs(), leaf));
      for (Ref& ref : RefsOf(recipe.edits)) all.blobs.insert(std::move(ref));
      leaf = std::move(recipe.base);
    }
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
  if (!IsLastShare(ref, overlay->under.size())) return {};
  refs.push_back(ref);
  // Each overlay that has this list has all its blobs. So the list is done with as soon as one of them is.
  const std::size_t before = refs.size();
  for (const PatchBlob& blob : TRY(overlay->ReadList(trees_.blobs()))) {
    if (IsLastShare(blob.ref, blob.sections)) refs.push_back(blob.ref);
  }
  if (refs.size() > before && overlay->list.ref() != nullptr) refs.push_back(*overlay->list.ref());
  return {};
}

bool Superseded::IsLastShare(const Ref& ref, std::uint64_t shares) {
  const auto blob = superseded_shares_.try_emplace(ref).first;
  if (++blob->second < shares) return false;
  superseded_shares_.erase(blob);
  return true;
}

}  // namespace tine
