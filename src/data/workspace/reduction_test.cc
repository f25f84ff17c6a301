#include "data/workspace/reduction.h"

#include <gtest/gtest.h>

#include "data/workspace/test_blobs.h"

namespace tine {
namespace {

// A bundle that is at hand is added as its child is joined, and one from another node after later children.
TEST(Reduction, GivesTheSameEditWhetherItBeganBeforeOrAfterASiblingsStoreBesideItsPlace) {
  const Range place{abi::kHeap.begin, abi::kHeap.begin + kBlockBytes * 3 / 4};
  const std::vector<Reducer> reducers = {{place}};
  const auto total = [&](bool begins_first) {
    TestBlobs blobs;
    SnapshotTrees trees(blobs);
    Workspace parent(trees, blobs, Ref());
    Reduction reduction(reducers, blobs, [&](BlockIndex block, Block& out) { return parent.Read(block, out); });
    const auto store = [&] { EXPECT_TRUE(parent.Apply(blobs.Fill({place.end, place.end + 8}, 7))); };
    if (!begins_first) store();
    EXPECT_TRUE(reduction.AddIntegers(std::vector{blobs.Fill(place, 1)}));
    if (begins_first) store();
    Bytes encoded;
    EXPECT_TRUE(reduction.ForEachChange([&](BlockIndex block, Mask changed, const Block& values) -> Result<> {
      encoded = Encode(TRY(Edit::Of(block, std::move(changed), values, blobs)));
      return {};
    }));
    return encoded;
  };
  EXPECT_EQ(total(true), total(false));
}

}  // namespace
}  // namespace tine
