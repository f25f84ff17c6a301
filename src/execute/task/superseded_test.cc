#include "execute/task/superseded.h"

#include <gtest/gtest.h>

#include <random>
#include <unordered_set>

#include "data/workspace/patch_writer.h"
#include "data/workspace/test_blobs.h"
#include "data/workspace/workspace.h"
#include "execute/task/testing/idle_host.h"

namespace tine {
namespace {

class Host : public IdleHost {
 public:
  std::unordered_set<Hash> retired;

  void Retire(std::vector<Ref> refs, bool /*are_lineage*/) override {
    for (const Ref& ref : refs) retired.insert(ref.hash);
  }
};

TEST(Superseded, RetiresOldPatchesAndNoneThatASnapshotStillNeeds) {
  constexpr Address kAt = abi::kHeap.begin;
  constexpr Address kEnd = kAt + 6 * kSectionBytes;
  constexpr Address kRowBytes = 8192;
  std::mt19937_64 random(1);
  TestBlobs blobs;
  SnapshotTrees trees(blobs);
  Workspace workspace(trees, blobs, Ref());
  Host host;
  Superseded superseded(trees, host);
  std::unordered_set<Hash> ever_needed;
  std::size_t needed = 0;
  for (std::uint32_t round = 0; round < 120; ++round) {
    const Address first = round / 20 % 2 == 0 ? kAt : kAt + random() % 600 * kRowBytes;
    for (Address column = 0; column < kRowBytes - 64; column += 128) {
      PatchWriter writer;
      for (Address at = first + column; at < kEnd; at += kRowBytes) writer.Add(at, Bytes(64, random()));
      const std::vector<Patch> patches = std::move(writer).Finish(blobs).value();
      for (const Patch& patch : patches) ASSERT_TRUE(workspace.Apply(patch));
    }
    const Address edited = kAt + random() % (kEnd - kAt) / kBlockBytes * kBlockBytes;
    if (round % 3 == 0) ASSERT_TRUE(workspace.Apply(blobs.Fill({edited, edited + 100}, round)));

    const Ref snapshot = workspace.TakeSnapshot().value();
    ASSERT_TRUE(superseded.OnFork({.first_child = round, .count = 1, .snapshot = snapshot}, snapshot));
    superseded.OnClosedBelow(round + 1);
    std::unordered_set<Hash> now;
    for (BlockIndex block = BlockOf(kAt); block < BlockOf(kEnd); ++block) {
      // Follows this block alone. Its neighbours in an overlay may have moved on.
      for (Recipe recipe = workspace.RecipeOf(block).value(); !recipe.base.is_zero();) {
        now.insert(recipe.base.ref.hash);
        if (!recipe.base.overlaid) break;
        const Overlay overlay = Overlay::Read(blobs, recipe.base.ref).value();
        if (overlay.list.ref() != nullptr) now.insert(overlay.list.ref()->hash);
        const std::vector<PatchBlob> list = overlay.ReadList(blobs).value();
        for (const PatchBlob& blob : list) now.insert(blob.ref.hash);
        recipe = ReadRecipe(blobs, overlay.Under(PositionOf(block))).value();
      }
    }
    for (const Hash& hash : now) {
      // A block that is flattened to the same bytes again is put again, which the cache notices.
      ASSERT_TRUE(!host.retired.contains(hash) || blobs.Get({hash})->bytes().size() == kBlockBytes) << round;
    }
    needed = now.size();
    ever_needed.merge(now);
  }
  const auto left = std::ranges::count_if(ever_needed, [&](const Hash& hash) { return !host.retired.contains(hash); });
  EXPECT_LE(left, needed + 128);  // That many may be waiting to be told.
  EXPECT_GT(ever_needed.size(), 4 * needed);
}

}  // namespace
}  // namespace tine
