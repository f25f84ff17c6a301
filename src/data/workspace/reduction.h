#pragma once

#include <functional>
#include <map>
#include <memory>

#include "data/workspace/reducer.h"
#include "data/workspace/workspace.h"

namespace tine {

// Widens a range so that it cuts no element, of any size.
Range ToWholeElements(Range range);

// The snapshot that a fork's children start from: their parent's, with each reducer's place holding its identity.
Result<Ref> WithIdentities(Workspace parent, std::span<const Reducer> reducers);

// Combines contributions of children of one fork. After an error it is of no more use.
class Reduction {
 public:
  // Gives a block, with the places as they were before any of them. The rest of it may differ from call to call.
  using Start = std::function<Result<>(BlockIndex block, Block& out)>;

  // The reducers are sorted and disjoint.
  Reduction(std::span<const Reducer> reducers, BlobSource& source, Start start)
      : reducers_(reducers), source_(source), start_(std::move(start)) {}
  // Starts from identities, so that its outcome is itself a contribution, which stands for all that went into it.
  Reduction(std::span<const Reducer> reducers, BlobSource& source);

  // Once for each child, in join order, even if it has none. The edits are in block order.
  Result<> AddFloating(std::span<const Edit> edits);
  // Of any children, in any order.
  Result<> AddIntegers(std::span<const Edit> edits);
  // Returns the blobs that it has read, which are now of no more use unless the join is repeated.
  Result<std::vector<Hash>> AddBundles(std::span<const Ref> bundles);

  // Calls `visit(block, changed, values)` for each block that has changed. That depends only on what was added: not on
  // the order or grouping of integers.
  Result<> ForEachChange(const std::function<Result<>(BlockIndex, Mask, const Block&)>& visit) const;

 private:
  // Combines what the reducers of one kind have in `range`, which is within a block. The child's values there are the
  // edit's, if there is one, and otherwise identities.
  Result<> Combine(bool floating, Range range, const Edit* edit);

  std::span<const Reducer> reducers_;
  BlobSource& source_;
  Start start_;
  std::map<BlockIndex, std::unique_ptr<Block>> totals_;
};

}  // namespace tine
