#pragma once

#include <map>
#include <memory>

#include "workspace/reducer.h"
#include "workspace/workspace.h"

namespace tine {

// The snapshot that a fork's children start from: their parent's, with each reducer's place holding its identity.
Result<Ref> WithIdentities(Workspace parent, std::span<const Reducer> reducers);

// Combines the contributions of children of one fork with their parent's values, in the order given.
class Reduction {
 public:
  // The reducers are sorted and disjoint. Their places must not change in `parent` until Finish.
  Reduction(const Workspace& parent, std::span<const Reducer> reducers) : parent_(parent), reducers_(reducers) {}

  Result<> Add(std::span<const Edit> contributions);
  // The edits to make to the parent.
  Result<std::vector<Edit>> Finish() &&;

 private:
  struct Total {
    Block values;
    Bitmap combined;
  };

  // `contribution` is null if the child left the identity in all of the block.
  Result<> AddBlock(BlockIndex block, const Edit* contribution);

  const Workspace& parent_;
  std::span<const Reducer> reducers_;
  std::map<BlockIndex, std::unique_ptr<Total>> totals_;
};

}  // namespace tine
