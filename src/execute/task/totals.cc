#include "execute/task/totals.h"

#include <algorithm>

namespace tine {
namespace {

// Each batch brings the parent a few copies of the places, and a lost node costs its share of the open batch.
constexpr std::uint32_t kBatchesPerFork = 8;
constexpr std::uint32_t kFewestChildrenInBatch = 256;

}  // namespace

Totals::Totals(const ForkSpec& fork, const Workspace& parent, AttemptBlobs& blobs, TaskHost& host)
    : fork_(fork),
      blobs_(blobs),
      host_(host),
      reduction_(fork.reducers, blobs, [&parent](BlockIndex block, Block& out) { return parent.Read(block, out); }) {}

Result<> Totals::Add(const Contributions& contributions) {
  TRY(reduction_.AddFloating(contributions.floating));
  TRY(reduction_.AddIntegers(contributions.integer));
  for (const Bundle& bundle : contributions.bundles) {
    if (blobs_.AreHere({&bundle.edits, 1})) {
      blobs_.RetireInTime(TRY(reduction_.AddBundles({&bundle.edits, 1})));
    } else {
      batch_[bundle.section()].push_back(bundle.edits);
    }
  }
  return ++children_in_batch_ > std::max(kFewestChildrenInBatch, fork_.count / kBatchesPerFork) ? FoldBatch()
                                                                                                : Result<>();
}

Result<> Totals::FoldBatch() {
  children_in_batch_ = 0;
  for (auto& [section, bundles] : std::exchange(batch_, {})) {
    TRY(reduction_.AddIntegers(host_.Fold(fork_.reducers, bundles)));
    TRY(reduction_.AddBundles(bundles));
  }
  return {};
}

Result<std::vector<Edit>> Totals::Finish() && {
  TRY(FoldBatch());
  std::vector<Edit> edits;
  TRY(reduction_.ForEachChange([&](BlockIndex block, Mask changed, const Block& values) -> Result<> {
    edits.push_back(TRY(Edit::Of(block, std::move(changed), values, blobs_)));
    return {};
  }));
  return edits;
}

}  // namespace tine
