#include "data/workspace/workspace.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "data/workspace/test_blobs.h"
#include "data/workspace/write_set.h"

namespace tine {
namespace {

class WorkspaceTest : public testing::Test {
 protected:
  TestBlobs blobs_;
  SnapshotTrees trees_{blobs_};
  Workspace workspace_{trees_, blobs_, Ref()};
};

TEST_F(WorkspaceTest, EverySnapshotKeepsWhatAPlainMemoryHeldThen) {
  using Plain = std::map<BlockIndex, Block>;
  const std::vector<Address> starts = {abi::kImage.begin, abi::kHeap.begin, abi::kHeap.begin + kBlockBytes,
                                       abi::kHeap.end - kBlockBytes};
  std::mt19937 random(2);
  Plain plain;
  std::vector<std::pair<Ref, Plain>> snapshots;
  for (int round = 0; round < 20000; ++round) {
    const Address start = starts[random() % starts.size()];
    const std::uint32_t size = round % 500 == 0 ? kBlockBytes : 1 + random() % (1U << random() % 13);
    const std::uint32_t offset = random() % (kBlockBytes - size + 1);
    const auto value = static_cast<std::uint8_t>(random() % 4);
    ASSERT_TRUE(workspace_.Apply(blobs_.Fill({start + offset, start + offset + size}, value)));
    std::fill_n(&plain[BlockOf(start)][offset], size, value);
    if (random() % 3000 == 0) {
      ASSERT_TRUE(workspace_.Zero(RangeOf(BlockOf(start))));
      plain[BlockOf(start)].fill(0);
    }
    if (random() % 400 == 0) snapshots.emplace_back(workspace_.TakeSnapshot().value(), plain);
  }
  for (const auto& [snapshot, expected] : snapshots) {
    for (const auto& [block, contents] : expected) {
      Block read;
      ASSERT_TRUE(workspace_.At(snapshot).Read(block, read));
      ASSERT_TRUE(read == contents);
    }
  }
}

TEST_F(WorkspaceTest, ReadingBetweenEditsGivesWhatAPlainMemoryHoldsAndChangesNoSnapshot) {
  for (const std::uint32_t blocks : {1, 3, 100}) {
    std::mt19937 random(blocks);
    Workspace read = workspace_.Branch();
    Workspace unread = workspace_.Branch();
    std::vector<Block> plain(blocks);
    for (int round = 0; round < 20000; ++round) {
      const std::uint32_t index = random() % blocks;
      const BlockIndex block = BlockOf(abi::kHeap.begin) + index;
      const std::uint32_t size = random() % 2000 == 0 ? kBlockBytes : 1 + random() % (1U << random() % 13);
      const std::uint32_t offset = random() % (kBlockBytes - size + 1);
      const auto value = static_cast<std::uint8_t>(random() % 4);
      const Edit edit = blobs_.Fill({StartOf(block) + offset, StartOf(block) + offset + size}, value);
      ASSERT_TRUE(read.Apply(edit) && unread.Apply(edit));
      std::fill_n(&plain[index][offset], size, value);
      if (random() % 3000 == 0) {
        ASSERT_TRUE(read.Zero(RangeOf(block)) && unread.Zero(RangeOf(block)));
        plain[index].fill(0);
      }
      if (random() % 4000 == 0) ASSERT_EQ(read.TakeSnapshot().value(), unread.TakeSnapshot().value());
      if (random() % 3 == 0) continue;
      Block contents;
      ASSERT_TRUE(read.Read(block, contents));
      ASSERT_TRUE(contents == plain[index]) << blocks << " blocks, round " << round;
    }
  }
}

TEST_F(WorkspaceTest, ReadingAfterEachEditDoesNotApplyTheEarlierOnesAgain) {
  constexpr int kEdits = 1000;
  for (Address at = abi::kHeap.begin; at < abi::kHeap.begin + kEdits; ++at) {
    ASSERT_TRUE(workspace_.Apply(blobs_.Fill({at, at + 2 * Payload::kMostInlineBytes}, at)));
    Block contents;
    ASSERT_TRUE(workspace_.Read(BlockOf(at), contents));
  }
  EXPECT_LT(blobs_.reads, 2 * kEdits);
}

TEST_F(WorkspaceTest, FindsAndListsTheLatestLeavesWhetherInTheHeadOrTheTree) {
  std::mt19937 random(3);
  std::map<BlockIndex, Leaf> plain;
  Ref snapshot;
  for (int round = 0; round < 300; ++round) {
    std::map<BlockIndex, Leaf> changes;
    for (std::uint32_t left = random() % (1U << random() % 7); left > 0; --left) {
      const BlockIndex block = BlockIndex{0} + random() % 150;
      plain[block] = changes[block] = random() % 3 == 0 ? Leaf() : Leaf{{HashValues("leaf", round)}};
    }
    snapshot = trees_.Update(snapshot, changes).value();
    std::vector<BlockIndex> listed;
    for (const auto& [block, leaf] : plain) {
      ASSERT_EQ(trees_.Find(snapshot, block).value(), leaf);
      if (!leaf.is_zero() && block < BlockIndex{100}) listed.push_back(block);
    }
    ASSERT_EQ(trees_.List(snapshot, {0, 100 * kBlockBytes}).value(), listed);
    const BlockIndex from = BlockIndex{0} + round % 160;
    const auto next = std::find_if(plain.lower_bound(from), plain.end(), [](auto& at) { return !at.second.is_zero(); });
    ASSERT_EQ(Workspace(trees_, trees_.blobs(), snapshot).NextInUse(from).value(),
              next == plain.end() ? std::nullopt : std::optional(next->first));
  }
}

TEST_F(WorkspaceTest, ABlockThatChangesAtEveryForkShedsItsOldEdits) {
  const Address start = abi::kHeap.begin;
  for (Address at = 100; at < 20000; at += at / 100) {
    ASSERT_TRUE(workspace_.Apply(blobs_.Fill({start + at, start + at + 1}, 1)));
  }
  for (int fork = 0; fork < 100; ++fork) {
    ASSERT_TRUE(workspace_.Apply(blobs_.Fill({start, start + 8}, 2)));
    ASSERT_TRUE(workspace_.TakeSnapshot());
  }
  const Recipe recipe = workspace_.RecipeOf(BlockOf(start)).value();
  ASSERT_EQ(recipe.edits.size(), 1);
  EXPECT_EQ(recipe.edits[0].mask, Mask::Span(0, 8));
}

TEST_F(WorkspaceTest, MergesAndSnapshotsLargeEditsWithoutReadingThem) {
  const Address start = abi::kHeap.begin;
  ASSERT_TRUE(workspace_.Apply(blobs_.Fill({start, start + 30000}, 1)));
  ASSERT_TRUE(workspace_.Apply(blobs_.Fill({start + 30000, start + kBlockBytes}, 2)));
  ASSERT_TRUE(workspace_.Apply(blobs_.Fill(RangeOf(BlockOf(start) + 1), 3)));
  ASSERT_TRUE(workspace_.TakeSnapshot());
  EXPECT_EQ(blobs_.reads, 0);
}

TEST_F(WorkspaceTest, AChildsWholeBlockIsPassedOnUnreadWhateverWasWrittenBefore) {
  const Address start = abi::kHeap.begin;
  WriteSet writes(workspace_, Ref(), {{abi::kHeap}}, {}, /*siblings=*/1);
  const std::vector<Edit> edits = {blobs_.Fill({start, start + 30000}, 1), blobs_.Fill(RangeOf(BlockOf(start)), 2)};
  for (const Edit& edit : edits) {
    writes.Merged(edit, {});
    ASSERT_TRUE(workspace_.Apply(edit));
  }
  EXPECT_EQ(Encode(std::move(writes).Finish().value().edits), Encode(std::vector{edits.back()}));
  EXPECT_EQ(blobs_.reads, 0);
}

TEST_F(WorkspaceTest, ASnapshotCostsOnlyWhatChanged) {
  Edit edit = blobs_.Fill(RangeOf(BlockOf(abi::kHeap.begin)), 1);
  for (int i = 0; i < 100000; ++i, ++edit.block) ASSERT_TRUE(workspace_.Apply(edit));
  const Ref before = workspace_.TakeSnapshot().value();
  const std::size_t blob_count = blobs_.size();
  EXPECT_EQ(workspace_.TakeSnapshot().value(), before);

  ASSERT_TRUE(workspace_.Apply(blobs_.Fill({abi::kHeap.begin, abi::kHeap.begin + 1}, 2)));
  EXPECT_NE(workspace_.TakeSnapshot().value(), before);
  EXPECT_EQ(blobs_.size(), blob_count + 2);  // A recipe and a head.
}

}  // namespace
}  // namespace tine
