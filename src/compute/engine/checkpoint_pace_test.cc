#include "compute/engine/checkpoint_pace.h"

#include <gtest/gtest.h>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;
using Duration = CheckpointPace::Duration;

CheckpointKeeper::Occasion Of(std::uint64_t size_bytes, bool is_last = false) {
  return {is_last, [=] { return size_bytes; }};
}

Duration TimeUntilDue(CheckpointPace& pace, std::uint64_t size_bytes) {
  Duration time{};
  while (!pace.IsDue(time, Of(size_bytes))) time += 10ms;
  return time;
}

TEST(CheckpointPace, AShortTaskTakesNoneAndALargeOneWaitsLonger) {
  CheckpointPace small(/*is_root=*/true);
  EXPECT_FALSE(small.IsDue(1s, Of(1 << 20, /*is_last=*/true)));
  EXPECT_EQ(TimeUntilDue(small, 1 << 20), CheckpointPace::kShortestInterval);
  CheckpointPace large(/*is_root=*/true);
  EXPECT_FALSE(large.IsDue(10s, Of(1 << 30, /*is_last=*/true)));
  EXPECT_GT(TimeUntilDue(large, 1 << 30), 100s);
}

TEST(CheckpointPace, FollowsWhatTheLastOneCost) {
  CheckpointPace pace(/*is_root=*/false);
  TimeUntilDue(pace, 1 << 30);
  pace.OnTaken({.processor = 100ms});
  const Duration interval = TimeUntilDue(pace, 1 << 30);
  EXPECT_GT(interval, 10s);
  EXPECT_LT(interval, 13s);
}

TEST(CheckpointPace, ATaskThatNeverStopsGrowingStillTakesThem) {
  CheckpointPace pace(/*is_root=*/false);
  Duration time{};
  while (time < 1h && !pace.IsDue(time, Of(4000 * (time / 1ms)))) time += 100ms;
  EXPECT_GE(time, CheckpointPace::kLongInterval);
  EXPECT_LT(time, CheckpointPace::kLongInterval + 1s);
}

}  // namespace
}  // namespace tine::engine
