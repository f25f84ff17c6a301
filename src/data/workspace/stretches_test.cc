#include "data/workspace/stretches.h"

#include <gtest/gtest.h>

#include <random>

#include "data/workspace/history.h"
#include "data/workspace/staged_edits.h"
#include "data/workspace/test_blobs.h"

namespace tine {
namespace {

constexpr BlockIndex kFirst = BlockOf(abi::kHeap.begin) + 4000;  // Near the end of a node of the second level.
constexpr std::uint32_t kBlocks = 300;

// Whatever is done a stretch at a time is also done edit by edit, which is the oracle.
class StretchesTest : public testing::TestWithParam<unsigned> {
 protected:
  std::uint32_t Below(std::uint32_t bound) { return random_() % bound; }

  // Mostly whole blocks, with a few parts, zeros and changes of maker.
  std::vector<Edit> SomeEdits() {
    std::vector<Edit> edits;
    TaskId origin = TaskId::Root().Child(Below(3));
    const BlockIndex begin = kFirst + Below(kBlocks);
    for (BlockIndex block = begin, end = begin + (1 + Below(1U << Below(7))); block < end; ++block) {
      const bool is_part = Below(12) == 0;
      const Address start = StartOf(block) + (is_part ? Below(kBlockBytes / 2) : 0);
      Edit& edit =
          edits.emplace_back(blobs_.Fill({start, start + (is_part ? 1 + Below(4000) : kBlockBytes)}, Below(30)));
      if (Below(40) == 0) origin = origin.Child(0);
      if (auto* ref = std::get_if<Ref>(&edit.bytes.value)) ref->origin = origin;
    }
    return edits;
  }

  void ApplyToBoth(std::span<const Edit> edits) {
    const auto apply = [&](const auto& some) { return fast_.ApplyBesidePatches(some); };
    ASSERT_TRUE(ForEachStretchOrEdit(edits, apply, apply));
    for (const Edit& edit : edits) ASSERT_TRUE(plain_.ApplyBesidePatches(edit));
  }

  void ExpectAlike() {
    const BlockIndex block = kFirst + Below(kBlocks);
    EXPECT_EQ(fast_.LeafOf(block).value(), plain_.LeafOf(block).value());
    EXPECT_EQ(fast_.NextInUse(block).value(), plain_.NextInUse(block).value());
    EXPECT_EQ(fast_.StampOf(block, block + 1).value(), plain_.StampOf(block, block + 1).value());
    Block fast;
    Block plain;
    ASSERT_TRUE(fast_.Read(block, fast) && plain_.Read(block, plain));
    EXPECT_TRUE(fast == plain);
  }

  std::mt19937 random_{GetParam()};
  TestBlobs blobs_;
  SnapshotTrees trees_{blobs_};
  Workspace fast_{trees_, blobs_, Ref()};
  Workspace plain_{trees_, blobs_, Ref()};
};

TEST_P(StretchesTest, SnapshotsHaveTheSameHashes) {
  for (int step = 0; step < 400; ++step) {
    ApplyToBoth(SomeEdits());
    ExpectAlike();
    if (Below(10) == 0) {
      const BlockIndex begin = kFirst + Below(kBlocks);
      const Range range{StartOf(begin), StartOf(begin + Below(20))};
      ASSERT_EQ(fast_.Zero(range).value(), plain_.Zero(range).value());
    }
    if (Below(4) == 0) ASSERT_EQ(fast_.TakeSnapshot().value(), plain_.TakeSnapshot().value()) << step;
  }
}

TEST_P(StretchesTest, ARecipeOverOneIsShortenedAtTheSameEdit) {
  std::vector<Edit> whole;
  for (BlockIndex block = kFirst; block < kFirst + 40; ++block) whole.push_back(blobs_.Fill(RangeOf(block), 1));
  ApplyToBoth(whole);
  for (int i = 0; i < 6000; ++i) {
    const Address address = StartOf(kFirst) + Below(kBlockBytes);
    ApplyToBoth(std::array{blobs_.Fill({address, address + 1}, 2)});
    ASSERT_EQ(fast_.RecipeOf(kFirst)->edits.size(), plain_.RecipeOf(kFirst)->edits.size());
  }
}

TEST_P(StretchesTest, StagedOnesEndAsIfAppliedInTurn) {
  for (int round = 0; round < 30; ++round) {
    StagedEdits staged(fast_);
    std::vector<std::vector<Edit>> later;
    std::map<BlockIndex, Bitmap> written;
    for (int child = 0; child < 8; ++child) {
      std::vector<Edit> edits = SomeEdits();
      const bool overlaps =
          std::ranges::any_of(edits, [&](const Edit& e) { return e.mask.Overlaps(written[e.block]); });
      ASSERT_EQ(staged.Overlaps(edits), overlaps);
      if (overlaps) continue;
      for (const Edit& edit : edits) edit.mask.AddTo(written[edit.block]);
      ASSERT_TRUE(staged.Add(later.emplace_back(std::move(edits))));
    }
    for (int child = 0; child < 4; ++child) ApplyToBoth(SomeEdits());
    ASSERT_TRUE(staged.Apply());
    for (const Edit& edit : later | std::views::join) ASSERT_TRUE(plain_.ApplyBesidePatches(edit));
    ASSERT_EQ(fast_.TakeSnapshot().value(), plain_.TakeSnapshot().value()) << round;
  }
}

TEST_P(StretchesTest, ClashesAreTheSame) {
  for (int round = 0; round < 20; ++round) {
    History fast(fast_);
    History plain(plain_);
    std::vector<std::pair<History::ForkPoint, History::ForkPoint>> forks;
    for (std::uint32_t number = 0; number < 30; ++number) {
      if (number % 6 == 0) forks.emplace_back(fast.OpenFork({}), plain.OpenFork({}));
      const auto& [fast_fork, plain_fork] = forks[Below(forks.size())];
      const TaskId child = TaskId::Root().Child(number);
      const std::vector<Edit> edits = SomeEdits();
      std::optional<History::Clash> expected;
      for (const Edit& edit : edits)
        expected = History::Lower(expected, plain.CheckEdits(plain_fork, {&edit, 1}).value());
      const std::optional<History::Clash> found = fast.CheckEdits(fast_fork, edits).value();
      ASSERT_EQ(found.has_value(), expected.has_value());
      ASSERT_EQ(fast.MayClash(fast_fork, edits), expected.has_value());
      if (found) ASSERT_EQ(std::tie(found->address, found->other), std::tie(expected->address, expected->other));

      fast.MergedAll(child, edits);
      for (const Edit& edit : edits) plain.Merged(child, edit);
      if (Below(8) != 0) continue;
      const Address address = StartOf(kFirst + Below(kBlocks)) + 64;
      for (History* history : {&fast, &plain}) history->NoteFreed(child, Freed::Of({address, address + 64}));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StretchesTest, testing::Range(0U, 4U));

}  // namespace
}  // namespace tine
