#pragma once

#include <ranges>
#include <set>

#include "data/workspace/workspace.h"
#include "data/workspace/write_log.h"

namespace tine {

// Edits that share no byte, made ready for a workspace before it is their turn. Other edits may be applied to the
// workspace meanwhile, but no snapshot taken. It only points to its edits, which must outlive it.
class StagedEdits {
 public:
  explicit StagedEdits(Workspace& workspace) : workspace_(workspace), branch_(workspace.Branch()) {}

  bool Overlaps(std::span<const Edit> edits) const;
  // After an error it is of no more use.
  Result<> Add(std::span<const Edit> edits);
  std::span<const EditStretch> stretches() const { return stretches_; }
  // These two are of the other edits, in the order that they were added.
  std::span<const Edit* const> To(BlockIndex block) const;
  auto blocks() const { return std::views::keys(by_block_); }

  // Leaves the workspace just as applying each in turn would. That is done for the blocks that have had other edits
  // since the last snapshot, and for those with very many; the rest cost next to nothing. Only once.
  Result<> Apply();

 private:
  Result<> Add(const Edit& edit);

  Workspace& workspace_;
  Workspace branch_;
  WriteLog written_;
  std::vector<EditStretch> stretches_;  // These are not in `branch_`.
  std::map<BlockIndex, std::vector<const Edit*>> by_block_;
  std::set<BlockIndex> crowded_;  // Nor are these.
};

}  // namespace tine
