#pragma once

#include <map>

#include "data/workspace/reduction.h"
#include "execute/task/attempt_blobs.h"

namespace tine {

// What one call that joins does to its fork's reducers' places. It combines what is at hand as it comes, and has the
// host fold the bundles that are on other nodes, a batch at a time.
class Totals {
 public:
  // The places must not change in `parent` until Finish.
  Totals(const ForkSpec& fork, const Workspace& parent, AttemptBlobs& blobs, TaskHost& host);

  // For each child that is merged, in order.
  Result<> Add(const Contributions& contributions);
  // The edits to make to the parent. They do not depend on where the children ran.
  Result<std::vector<Edit>> Finish() &&;

 private:
  Result<> FoldBatch();

  const ForkSpec& fork_;
  AttemptBlobs& blobs_;
  TaskHost& host_;
  Reduction reduction_;
  std::map<std::uint32_t, std::vector<Ref>> batch_;  // By section.
  std::uint32_t children_in_batch_ = 0;
};

}  // namespace tine
