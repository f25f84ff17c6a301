#include "data/workspace/staged_edits.h"

#include "base/memory/account.h"

namespace tine {

bool StagedEdits::Overlaps(const Edit& edit) const {
  return written_.Overlap(edit.block, edit.mask, Moment{0}) != nullptr;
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
  return {};
}

}  // namespace tine
