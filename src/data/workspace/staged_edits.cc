#include "data/workspace/staged_edits.h"

#include "base/memory/account.h"

namespace tine {

bool StagedEdits::Overlaps(std::span<const Edit> edits) const {
  for (std::span<const Edit> some; !edits.empty(); edits = edits.subspan(some.size())) {
    some = FirstStretchOrEdit(edits);
    const Edit& first = some.front();
    if (some.size() > 1 ? written_.Touches(first.block, EditStretch{some}.end(), Moment{0})
                        : written_.Overlap(first.block, first.mask, Moment{0}) != nullptr) {
      return true;
    }
  }
  return false;
}

Result<> StagedEdits::Add(std::span<const Edit> edits) {
  const auto add_stretch = [&](const EditStretch& stretch) -> Result<> {
    written_.AddWhole(stretch.begin(), stretch.end(), {Moment{1}});
    stretches_.push_back(stretch);
    return {};
  };
  return ForEachStretchOrEdit(edits, add_stretch, [&](const Edit& edit) { return Add(edit); });
}

Result<> StagedEdits::Add(const Edit& edit) {
  written_.Add(edit.block, edit.mask, {Moment{1}});
  by_block_[edit.block].push_back(&edit);
  if (!crowded_.contains(edit.block) && !TRY(branch_.ApplyIfShort(edit))) crowded_.insert(edit.block);
  return {};
}

std::span<const Edit* const> StagedEdits::To(BlockIndex block) const {
  const auto found = by_block_.find(block);
  return found != by_block_.end() ? std::span(found->second) : std::span<const Edit* const>();
}

Result<> StagedEdits::Apply() {
  std::vector<BlockIndex> left = workspace_.Graft(branch_);
  left.insert(left.end(), crowded_.begin(), crowded_.end());
  for (const BlockIndex block : left) {
    TRY(MakeRoom());
    for (const Edit* edit : To(block)) TRY(workspace_.ApplyBesidePatches(*edit));
  }
  for (const EditStretch& stretch : stretches_) {
    TRY(MakeRoom());
    TRY(workspace_.ApplyBesidePatches(stretch));
  }
  return {};
}

}  // namespace tine
