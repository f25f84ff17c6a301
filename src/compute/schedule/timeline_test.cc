#include "compute/schedule/timeline.h"

#include <gmock/gmock.h>

#include <random>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Span::Kind;
using Time = TimelineBuilder::Time;

TaskId Child(std::uint32_t number) { return TaskId::Root().Child(number); }

std::vector<Span::Kind> KindsOf(const Timeline& timeline) {
  std::vector<Span::Kind> kinds;
  for (const Span& span : timeline.spans) kinds.push_back(span.kind);
  return kinds;
}

// Keeps 8 slots on each of 16 nodes busy with tasks whose lengths have that mean.
Timeline Busy(std::uint32_t tasks, Time mean) {
  std::minstd_rand random(1);
  const auto draw = [&] {
    return Time(static_cast<std::int64_t>(std::exponential_distribution()(random) * mean.count()));
  };
  std::multimap<Time, std::pair<NodeId, Time>> by_end;
  for (std::uint32_t slot = 0; slot < 128; ++slot) by_end.insert({draw(), {NodeId{slot / 8}, 0s}});
  TimelineBuilder builder(0s);
  for (std::uint32_t task = 0; task < tasks; ++task) {
    const auto ended = by_end.extract(by_end.begin());
    const auto [node, start] = ended.mapped();
    builder.Add(Child(task), node, kFinished, start, ended.key());
    by_end.insert({ended.key() + draw(), {node, ended.key()}});
  }
  return builder.Take(by_end.begin()->first);
}

TEST(Timeline, TellsARetryFromABackupAndFromALateFirstAttempt) {
  TimelineBuilder builder(0s);
  builder.Add(Child(0), NodeId{1}, kLost, 0s, 1s);
  builder.Add(Child(1), NodeId{2}, kSlow, 0s, 1s);
  builder.Add(Child(2), NodeId{3}, kLost, 0s, 1s);
  builder.Add(Child(0), NodeId{4}, kFinished, 1s, 2s);
  builder.Add(Child(1), NodeId{4}, kFinished, 1s, 2s);
  builder.Add(Child(2), NodeId{3}, kFinished, 0s, 2s);
  EXPECT_THAT(KindsOf(builder.Take(2s)), testing::ElementsAre(kLost, kSlow, kLost, kRetry, kBackup, kFinished));
}

TEST(Timeline, ShowsEachOf60000LongTasks) { EXPECT_GT(Busy(60'000, 10s).spans.size(), 59'900); }

TEST(Timeline, StaysBoundedAndCountsEveryAttemptInLanesThatDoNotOverlap) {
  for (const Time mean : {Time(10us), Time(40ms), Time(10s)}) {
    const Timeline timeline = Busy(500'000, mean);
    EXPECT_TRUE(timeline.complete);
    EXPECT_LE(timeline.spans.size(), TimelineBuilder::kMostSpans);
    std::uint64_t attempts = 0;
    std::map<std::pair<NodeId, int>, std::chrono::microseconds> ends;
    for (const Span& span : timeline.spans) {
      attempts += span.attempts;
      ASSERT_GE(span.start, std::exchange(ends[{span.node, span.lane}], span.end()));
    }
    EXPECT_EQ(attempts, 500'000);
  }
}

TEST(Timeline, StopsGrowingWhenNothingCanBeMerged) {
  TimelineBuilder builder(0s);
  for (std::uint32_t task = 0; task < 3 * TimelineBuilder::kMostSpans; ++task) {
    builder.Add(Child(task), NodeId{}, task % 2 == 0 ? kError : kStopped, task * 1s, (task + 1) * 1s);
  }
  const Timeline timeline = builder.Take(1000h);
  EXPECT_FALSE(timeline.complete);
  EXPECT_LE(timeline.spans.size(), TimelineBuilder::kMostSpans);
}

TEST(Timeline, PutsAnotherNodesSpansOnItsOwnClock) {
  TimelineBuilder theirs(500s);
  theirs.Add(Child(0), NodeId{1}, kFinished, 501s, 503s);
  TimelineBuilder ours(0s);
  ours.Merge(theirs.Take(504s), 10s);
  const Timeline timeline = ours.Take(10s);
  ASSERT_EQ(timeline.spans.size(), 1);
  EXPECT_EQ(timeline.spans[0].start, 7s);
  EXPECT_EQ(timeline.spans[0].length, 2s);
}

}  // namespace
}  // namespace tine
