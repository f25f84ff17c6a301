#include "data/workspace/history.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "data/workspace/test_blobs.h"

namespace tine {
namespace {

constexpr Address kAt = abi::kHeap.begin;

class HistoryTest : public testing::Test {
 protected:
  static TaskId Child(std::uint32_t number) { return TaskId::Root().Child(number); }
  History::ForkPoint Fork() { return history_.OpenFork(workspace_.TakeSnapshot().value()); }
  Edit Store(Address offset, std::size_t size) { return blobs_.Fill({kAt + offset, kAt + offset + size}, 1); }

  void ParentChangesUnmarked(std::uint8_t value) {
    const Edit edit = blobs_.Fill({kAt, kAt + 1}, value);
    history_.Wrote(edit.block, {}, edit.mask);
    ASSERT_TRUE(workspace_.Apply(edit));
  }

  static std::string Show(const std::optional<History::Clash>& clash) {
    return clash ? fmt::format("{} at {}", clash->other.ToString(), clash->address - kAt) : "none";
  }
  std::string Check(const History::ForkPoint& fork, const Edit& edit) {
    return Show(history_.CheckEdits(fork, {&edit, 1}).value());
  }

  TestBlobs blobs_;
  SnapshotTrees trees_{blobs_};
  Workspace workspace_{trees_, blobs_, Ref()};
  History history_{workspace_};
};

TEST_F(HistoryTest, ReportsTheLowestByteAndItsLastWriter) {
  const auto fork = Fork();
  for (std::uint32_t i = 0; i < 100; ++i) history_.Merged(Child(i), Store(100 + 2 * i, 1));
  EXPECT_EQ(Check(fork, Store(101, 1)), "none");
  EXPECT_EQ(Check(fork, Store(133, 50)), "0.17 at 134");
  history_.Wrote(BlockOf(kAt), Mask::Span(134, 135), {});
  EXPECT_EQ(Check(fork, Store(133, 50)), "0 at 134");
}

TEST_F(HistoryTest, AgreesWithAPlainListAsWritesCoverEachOther) {
  constexpr Address kPiece = kBlockBytes / 4;
  constexpr std::size_t kPieces = 24;
  std::mt19937 random(1);
  std::vector<std::pair<History::ForkPoint, std::array<TaskId, kPieces>>> forks;  // Each with the last writers since.
  for (std::uint32_t child = 0; child < 3000; ++child) {
    if (child % 7 == 0) forks.emplace_back(Fork(), std::array<TaskId, kPieces>());
    if (forks.size() > 4) {
      const auto closed = forks.begin() + 1 + random() % 3;
      history_.CloseFork(closed->first);
      forks.erase(closed);
    }
    const std::size_t first = random() % kPieces;
    const std::size_t end = std::min(kPieces, first + 1 + random() % (child / 500 % 2 == 0 ? 14 : 3));
    RangeSet{{{kAt + first * kPiece, kAt + end * kPiece}}}.ForEachBlock(
        [&](BlockIndex block, const Mask& mask) { history_.Merged(Child(child), {block, mask}); });
    for (auto& [fork, writers] : forks) {
      std::fill(&writers[first], writers.data() + end, Child(child));
      const std::size_t piece = random() % kPieces;
      ASSERT_EQ(Check(fork, Store(piece * kPiece, 1)),
                writers[piece].empty() ? "none" : fmt::format("{} at {}", writers[piece].ToString(), piece * kPiece));
    }
  }
}

TEST_F(HistoryTest, FreesAgreeWithAPlainList) {
  constexpr Address kPiece = 3 * kBlockBytes / 8;  // Over several sections, and across the edges of blocks.
  constexpr std::size_t kPieces = 200;
  std::mt19937 random(1);
  const auto some_pieces = [&] {
    const std::size_t first = random() % kPieces;
    const std::size_t end = std::min(kPieces, first + 1 + random() % (random() % 8 == 0 ? 90 : 3));
    return Range(kAt + first * kPiece, kAt + end * kPiece);
  };
  std::deque<std::pair<History::ForkPoint, std::array<TaskId, kPieces>>> forks;  // Each with the last writers since.
  for (std::uint32_t child = 0; child < 3000; ++child) {
    if (child % 5 == 0) forks.emplace_back(Fork(), std::array<TaskId, kPieces>());
    if (forks.size() > 3) {
      history_.CloseFork(forks.front().first);
      forks.pop_front();
    }
    const Range written = some_pieces();
    if (random() % 2 == 0) {
      history_.NoteFreed(Child(child), Freed::Of(written));
    } else {
      RangeSet{{written}}.ForEachBlock(
          [&](BlockIndex block, const Mask& mask) { history_.Merged(Child(child), {block, mask}); });
    }
    for (auto& [fork, writers] : forks) {
      for (Address at = written.begin; at < written.end; at += kPiece) writers[(at - kAt) / kPiece] = Child(child);
      const Range probe = some_pieces();
      std::string expected = "none";
      for (Address at = probe.begin; at < probe.end && expected == "none"; at += kPiece) {
        const TaskId& writer = writers[(at - kAt) / kPiece];
        if (!writer.empty()) expected = fmt::format("{} at {}", writer.ToString(), at - kAt);
      }
      std::vector<Edit> edits;
      RangeSet{{probe}}.ForEachBlock([&](BlockIndex block, const Mask& mask) { edits.push_back({block, mask}); });
      ASSERT_EQ(Show(history_.CheckEdits(fork, edits).value()), expected);
      ASSERT_EQ(Show(history_.CheckFrees(fork, std::array{Freed::Of(probe)}).value()), expected);
    }
  }
}

TEST(FreeLog, KeepsLikeNeighboursAsOneRowAndStillNamesEach) {
  FreeLog log;
  for (const Range block :
       {Range(kAt + 96, kAt + 144), {kAt, kAt + 48}, {kAt + 48, kAt + 96}, {kAt + 144, kAt + 160}}) {
    log.Add(Freed::Of(block));
  }
  EXPECT_EQ(log.Within({{abi::kHeap}}).size(), 2);
  log.Remove({kAt + 10, kAt + 50});
  const std::vector<Freed> rows = log.Within({{abi::kHeap}});
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[0].bytes, Range(kAt, kAt + 10));
  EXPECT_EQ(rows[1].bytes, Range(kAt + 50, kAt + 144));
  EXPECT_EQ(rows[1].AllocationAt(kAt + 100), Range(kAt + 96, kAt + 144));
  EXPECT_EQ(rows[2].AllocationAt(kAt + 150), Range(kAt + 144, kAt + 160));
}

TEST_F(HistoryTest, CountsOnlyWritesSinceThatChildsFork) {
  const auto early = Fork();
  history_.Merged(Child(9), Store(0, 8));
  const auto late = Fork();
  EXPECT_EQ(Check(late, Store(0, 8)), "none");
  history_.CloseFork(late);
  EXPECT_EQ(Check(early, Store(0, 8)), "0.9 at 0");
}

TEST_F(HistoryTest, ForgivesAnUnmarkedChangeThatWasUndone) {
  const auto first = Fork();
  ParentChangesUnmarked(7);
  EXPECT_EQ(Check(first, Store(0, 8)), "0 at 0");
  const auto second = Fork();
  ParentChangesUnmarked(0);
  EXPECT_EQ(Check(first, Store(0, 8)), "none");
  EXPECT_EQ(Check(second, Store(0, 8)), "0 at 0");
}

TEST_F(HistoryTest, AReductionClashesOnlyWithAnotherChildsStore) {
  const RangeSet place{{{kAt, kAt + 8}}};
  const auto fork = Fork();
  history_.Wrote(BlockOf(kAt), Mask::Span(0, 8), {});
  history_.Reduced(Child(0), place);
  EXPECT_EQ(Show(history_.CheckReductions(fork, place)), "none");
  EXPECT_EQ(Check(fork, Store(4, 8)), "0.0 at 4");
  history_.Merged(Child(1), Store(6, 1));
  EXPECT_EQ(Show(history_.CheckReductions(fork, place)), "0.1 at 6");
}

}  // namespace
}  // namespace tine
