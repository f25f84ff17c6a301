#include "execute/task/checkpoint_series.h"

#include <gmock/gmock.h>

#include "data/store/file.h"
#include "execute/task/checkpoint_thinning.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

class Series : public testing::Test {
 protected:
  static Bytes StateAt(std::chrono::nanoseconds work) { return Encode(work); }

  // Each has a blob of its own, and one that they all share.
  void TakeEveryThreeSeconds(std::chrono::seconds until) {
    for (auto work = 3s; work <= until; work += 3s) {
      CheckpointSeries::Writer writer(series_);
      for (const Bytes& blob : {StateAt(0s), StateAt(work)}) writer.Add(HashBytes(blob), blob);
      ASSERT_NE(std::move(writer).Finish({.work = work}, work), nullptr);
    }
  }

  std::chrono::nanoseconds LongestGap() {
    std::chrono::nanoseconds last{};
    std::chrono::nanoseconds longest{};
    for (const auto& entry : series_.entries()) {
      longest = std::max(longest, entry->head().work - last);
      last = entry->head().work;
    }
    return longest;
  }

  const std::filesystem::path folder_ = testing::TempDir();
  CheckpointSeries series_{folder_};
};

TEST_F(Series, TenMinutesKeepNoLongGapAndAreDenseAtTheirEnd) {
  TakeEveryThreeSeconds(10min);
  EXPECT_LE(LongestGap(), kUsualCheckpointGap);
  EXPECT_LT(series_.entries().size(), CheckpointSeries::kMostCheckpoints);
  EXPECT_EQ(series_.Rank().checkpoints.at(0)->head().work, 600s);
  EXPECT_EQ(series_.Rank().checkpoints.at(1)->head().work, 597s);
}

TEST_F(Series, HoursKeepABoundedNumberEvenly) {
  TakeEveryThreeSeconds(3h);
  EXPECT_EQ(series_.entries().size(), CheckpointSeries::kMostCheckpoints);
  EXPECT_LE(LongestGap(), 8min);
}

TEST_F(Series, WhatIsKeptIsWholeThoughDroppedPlacesAreUsedAgain) {
  TakeEveryThreeSeconds(10min);
  for (const auto& entry : series_.entries()) {
    for (const Bytes& blob : {StateAt(0s), StateAt(entry->head().work)}) {
      EXPECT_EQ(ToBytes(entry->Get({.hash = HashBytes(blob)}).value().bytes()), blob);
    }
  }
}

TEST_F(Series, WholeChunksOfFilesAreOnlyNamed) {
  const Bytes whole(kChunkBytes, 1);
  const Bytes tail(10, 2);
  CheckpointSeries::Writer writer(series_);
  for (const Bytes& chunk : {whole, tail}) writer.AddChunk(HashBytes(chunk), chunk);
  EXPECT_TRUE(writer.RetainChunk(HashBytes(whole)));
  EXPECT_FALSE(writer.Retain(HashBytes(whole)));  // A block of memory may have the same bytes.
  EXPECT_THAT(std::move(writer).Finish({}, 1s)->ListBlobs(), testing::ElementsAre(HashBytes(tail)));
  EXPECT_THAT(series_.Rank().chunks, testing::ElementsAre(HashBytes(whole)));
}

}  // namespace
}  // namespace tine
