#include "compute/trail/selection.h"

#include <gtest/gtest.h>

#include "compute/trail/reader.h"
#include "data/workspace/test_blobs.h"
#include "data/workspace/workspace.h"

namespace tine {
namespace {

constexpr std::uint64_t kPlenty = 1 << 30;

// A root that fills blocks and forks, and the trail that is chosen for it.
class TrailTest : public testing::Test {
 protected:
  // Each block comes from a child, and has contents of its own. Returns their hashes.
  std::vector<Hash> ForkAfterFilling(std::uint32_t blocks) {
    std::vector<Hash> hashes;
    for (std::uint32_t i = 0; i < blocks; ++i, ++filled_) {
      Edit edit = blobs_.Fill(RangeOf(BlockOf(abi::kHeap.begin) + position_++), 1 + filled_);
      hashes.push_back(edit.bytes.ref()->hash);
      workspace_.Apply(std::move(edit)).value();
    }
    const ForkSpec fork{.parent = TaskId::Root(), .count = 1, .snapshot = workspace_.TakeSnapshot().value()};
    events_.emplace_back(event::Forked{std::make_shared<const ForkSpec>(fork)});
    selection_.Add(std::span(events_).last(1));
    return hashes;
  }

  void Spend(std::uint64_t budget_bytes) {
    selection_.KeepEvents(budget_bytes).value();
    while (selection_.KeepSomeBlobs(budget_bytes).value()) {
    }
  }

  Trail Finish() { return std::move(selection_).Finish().value(); }
  std::size_t CountKept(const Trail& trail, std::span<const Hash> hashes) {
    TrailReader reader(saved_, trail);
    return std::ranges::count_if(hashes, [&](const Hash& hash) { return reader.Find(hash).has_value(); });
  }

  TestBlobs blobs_;
  SnapshotTrees trees_{blobs_};
  Workspace workspace_{trees_, blobs_, Ref()};
  std::uint32_t filled_ = 0;
  std::uint32_t position_ = 0;  // Of the next block to fill.
  std::vector<TaskEvent> events_;
  MemoryBlobs saved_;
  TrailSelection selection_{blobs_, saved_, kPlenty};
};

TEST_F(TrailTest, WithNoBudgetNothingIsReadOrWritten) {
  ForkAfterFilling(4);
  blobs_.reads = 0;
  Spend(0);
  EXPECT_EQ(Finish().size_bytes(), 0);
  EXPECT_EQ(blobs_.reads + saved_.size(), 0);
}

TEST_F(TrailTest, ARoundThatIsTooLargeIsLeftWholeAndALaterOneIsStillKept) {
  const std::vector<Hash> large = ForkAfterFilling(100);
  const std::vector<Hash> small = ForkAfterFilling(3);
  Spend(50 * kBlockBytes);
  const Trail trail = Finish();
  EXPECT_EQ(TrailReader(saved_, trail).ReadJournal().size(), 2);
  EXPECT_EQ(CountKept(trail, large), 0);
  EXPECT_EQ(CountKept(trail, small), 3);
}

TEST_F(TrailTest, ARoundIsKeptOnceWhenTheBudgetHasGrown) {
  const std::vector<Hash> round = ForkAfterFilling(100);
  Spend(50 * kBlockBytes);
  ForkAfterFilling(0);
  Spend(kPlenty);
  const Trail trail = Finish();
  EXPECT_EQ(CountKept(trail, round), 100);
  EXPECT_LT(trail.size_bytes(), 101 * kBlockBytes);
}

TEST_F(TrailTest, PuttingTheLatestFirstKeepsItsWholeSnapshotAndNothingTwice) {
  const std::vector<Hash> first = ForkAfterFilling(20);
  Spend(25 * kBlockBytes);
  const std::vector<Hash> overwritten = ForkAfterFilling(20);
  Spend(25 * kBlockBytes);
  position_ -= 20;
  const std::vector<Hash> latest = ForkAfterFilling(20);
  selection_.PutLatestFirst(events_);
  Spend(50 * kBlockBytes);
  const Trail trail = Finish();
  EXPECT_EQ(CountKept(trail, first), 20);
  EXPECT_EQ(CountKept(trail, overwritten), 0);
  EXPECT_EQ(CountKept(trail, latest), 20);
  EXPECT_LT(trail.size_bytes(), 41 * kBlockBytes);
}

TEST_F(TrailTest, ACutJournalGivesItsWholeEvents) {
  ForkAfterFilling(1);
  ForkAfterFilling(1);
  Spend(kPlenty);
  Bytes journal = FileReader(saved_, Finish().journal).ReadAll().value();
  journal.pop_back();
  EXPECT_EQ(TrailReader(saved_, {.journal = WriteFile(saved_, journal).value()}).ReadJournal().size(), 1);
}

}  // namespace
}  // namespace tine
