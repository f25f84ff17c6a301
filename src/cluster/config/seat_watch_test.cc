#include "cluster/config/seat_watch.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum etcd::Vote;

constexpr NodeId kA{1}, kB{2}, kC{3};
constexpr Deadline kStart = Deadline() + 1h;

TEST(SeatWatch, WaitsLongerForALiveNodeAndLongestForALearner) {
  const auto first_due = [](etcd::Vote vote, const std::set<NodeId>& live) {
    SeatWatch watch;
    std::chrono::seconds waited{};
    while (waited < 1h && !watch.Observe({{kA, vote}, {kB, kVoting}}, live, kStart + waited)) ++waited;
    return waited;
  };
  EXPECT_EQ(first_due(kNone, {}), 30s);
  EXPECT_EQ(first_due(kNone, {kA}), 90s);
  EXPECT_EQ(first_due(kCatchingUp, {kA}), 10min);
  EXPECT_EQ(first_due(kVoting, {}), 1h);
}

TEST(SeatWatch, TimeWithoutAQuorumDoesNotCount) {
  SeatWatch watch;
  EXPECT_FALSE(watch.Observe({{kA, kNone}}, {}, kStart));
  EXPECT_FALSE(watch.Observe({}, {}, kStart + 20s));
  EXPECT_FALSE(watch.Observe({{kA, kNone}}, {}, kStart + 40s));
  EXPECT_EQ(watch.Observe({{kA, kNone}}, {}, kStart + 70s), kA);
}

TEST(SeatWatch, MovesOneSeatAtATimeAndThatOfANewcomerFirst) {
  SeatWatch watch;
  EXPECT_FALSE(watch.Observe({{kA, kNone}, {kB, kNone}}, {}, kStart));
  EXPECT_EQ(watch.Observe({{kA, kNone}, {kB, kNone}}, {}, kStart + 30s), kB);
  EXPECT_FALSE(watch.Observe({{kA, kNone}, {kC, kNone}}, {}, kStart + 31s));
  EXPECT_EQ(watch.unseated(), std::set{kB});
  EXPECT_EQ(watch.Observe({{kA, kNone}, {kC, kNone}}, {}, kStart + 61s), kC);
  EXPECT_EQ(watch.Observe({{kA, kNone}, {kC, kVoting}}, {}, kStart + 62s), kA);
}

}  // namespace
}  // namespace tine
