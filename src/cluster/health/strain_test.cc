#include "cluster/health/strain.h"

#include <gmock/gmock.h>

#include "cluster/health/brake.h"
#include "cluster/health/turns.h"

namespace tine::health {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Duration kTick = 100ms;
constexpr Duration kLease = 5s;

class StrainTest : public testing::Test {
 protected:
  void Run(Duration time, Duration lateness = {}) {
    for (const Time end = now_ + time; now_ < end;) {
      const Time due = now_ + kTick;
      strain_.OnTick(due, now_ = due + lateness);
      brake_.Tick(strain_, now_);
    }
  }
  // Of the first `live` nodes. Returns how many the view then has.
  std::size_t SetRoster(std::uint32_t live) {
    etcd::LiveNodes roster;
    for (std::uint32_t id = 0; id < live; ++id) roster[NodeId{id}] = etcd::Incarnation{1};
    return brake_.OnRoster(roster, strain_, now_).size();
  }

  Time now_ = Time() + 1h;
  Strain strain_;
  Brake brake_{NodeId{0}, kLease};
};

TEST_F(StrainTest, FollowsLateTicksUpAndDown) {
  Run(10s, 40ms);
  EXPECT_EQ(strain_.factor(), 1);
  Run(2s, 400ms);
  EXPECT_EQ(strain_(1s), 8s);
  Run(20s, 5s);
  EXPECT_EQ(strain_.factor(), Strain::kMost);
  Run(13s);
  EXPECT_EQ(strain_.factor(), 1);
}

TEST_F(StrainTest, OnePauseIsSoonForgotten) {
  Run(1s, 1min);
  EXPECT_EQ(strain_.factor(), 2);
  Run(4s);
  EXPECT_EQ(strain_.factor(), 1);
}

TEST_F(StrainTest, TwoSlowPeersMayBeFaultyButThreeAreASignOfLoad) {
  for (const std::uint32_t id : {1U, 2U, 3U}) strain_.OnAnswer(NodeId{id}, id < 3 ? 1s : 0s, now_);
  Run(1s);
  EXPECT_EQ(strain_.factor(), 1);
  strain_.OnAnswer(NodeId{4}, 1s, now_);
  Run(1s);
  EXPECT_EQ(strain_.factor(), 5);
}

TEST_F(StrainTest, TheNodesOfOneHostCountAsOne) {
  std::vector<std::uint32_t> hosts(50);
  for (std::uint32_t id = 0; id < hosts.size(); ++id) hosts[id] = id / 10;
  strain_.SetHosts(hosts);
  for (std::uint32_t id = 1; id < hosts.size(); ++id) strain_.OnAnswer(NodeId{id}, id < 30 ? 0s : 1s, now_);
  Run(1s);
  EXPECT_EQ(strain_.factor(), 1);
  strain_.OnAnswer(NodeId{29}, 1s, now_);
  Run(1s);
  EXPECT_EQ(strain_.factor(), 5);
}

TEST_F(StrainTest, TheBrakeLetsATenthGoAtOnceAndHoldsMoreForTwoLeases) {
  SetRoster(100);
  EXPECT_EQ(SetRoster(90), 90);
  EXPECT_EQ(SetRoster(80), 90);
  Run(2 * kLease - kTick);
  EXPECT_EQ(SetRoster(80), 90);
  Run(kTick);
  EXPECT_EQ(SetRoster(80), 80);
}

TEST_F(StrainTest, ARackIsLetGoOnceItHasLapsedWholeUnlessThisNodeIsStrainedOrOthersLapseToo) {
  std::vector<std::uint32_t> racks(100);
  for (std::uint32_t id = 0; id < racks.size(); ++id) racks[id] = id / 20;
  brake_.SetRacks(racks);
  SetRoster(100);
  EXPECT_EQ(SetRoster(81), 100);
  EXPECT_EQ(SetRoster(80), 80);

  const auto start_afresh = [&] { SetRoster(100), Run(1min); };
  start_afresh();
  Run(5s, 400ms);
  EXPECT_EQ(SetRoster(80), 100);
  Run(7s);
  EXPECT_EQ(SetRoster(80), 80);

  start_afresh();
  EXPECT_EQ(SetRoster(65), 100);
  start_afresh();
  EXPECT_EQ(SetRoster(40), 100);
}

TEST_F(StrainTest, HostsThatLapseOneAfterAnotherAreNotEachTakenForARack) {
  for (const std::uint32_t per_host : {1U, 10U}) {
    std::vector<std::uint32_t> hosts(100);
    for (std::uint32_t id = 0; id < hosts.size(); ++id) hosts[id] = id / per_host;
    brake_.SetRacks(hosts);
    SetRoster(100);
    Run(1min);
    for (std::uint32_t live = 100; live > 60; live -= per_host) SetRoster(live);
    EXPECT_EQ(SetRoster(60), per_host == 1 ? 90 : 80);
  }
}

// The oracle: all who wait speak, unless they have heard of another's report by then.
TEST(WaitToReport, LetsOnlyAFewOfAnyNumberSpeakAtOnce) {
  constexpr std::size_t kNodes = 1000;
  constexpr std::uint64_t kRounds = 200;
  for (const std::uint32_t waiting : {1U, 30U, 1000U}) {
    for (const Duration round_trip : {Duration(10ms), Duration(2s)}) {
      std::size_t spoken = 0;
      for (std::uint64_t draw = 0; draw < kRounds; ++draw) {
        std::vector<Duration> waits(waiting);
        for (std::uint32_t id = 0; id < waiting; ++id) waits[id] = WaitToReport(NodeId{id}, draw, kNodes, round_trip);
        const auto [first, last] = std::ranges::minmax(waits);
        EXPECT_LE(last, std::max<Duration>(8s, 32 * round_trip));
        spoken += std::ranges::count_if(waits, [&](Duration wait) { return wait <= first + round_trip; });
      }
      EXPECT_LE(spoken, 3 * kRounds) << waiting;
    }
  }
  EXPECT_EQ(WaitToReport(NodeId{1}, 1, 63, 1s), Duration());
}

TEST_F(StrainTest, AStrainedNodeHoldsEvenOneAndItsTimeRunsSlowly) {
  SetRoster(9);
  Run(5s, 400ms);
  EXPECT_EQ(SetRoster(8), 9);
  Run(1min, 400ms);
  EXPECT_EQ(SetRoster(8), 9);
  Run(30s, 400ms);
  EXPECT_EQ(SetRoster(8), 8);
}

TEST_F(StrainTest, HeldNodesAreDialledSlowlyUntilOneRefusesAndIsLetGo) {
  SetRoster(30);
  SetRoster(20);
  EXPECT_THAT(brake_.TakeDueDials(strain_, now_), SizeIs(1));
  EXPECT_THAT(brake_.TakeDueDials(strain_, now_), IsEmpty());
  Run(1s);
  for (const std::size_t expected : {1, 2, 4, 2, 0}) {
    const std::vector<NodeId> due = brake_.TakeDueDials(strain_, now_);
    ASSERT_THAT(due, SizeIs(expected));
    for (const NodeId node : due) EXPECT_TRUE(brake_.OnRefused(node));
  }
  EXPECT_EQ(SetRoster(20), 21);
}

}  // namespace
}  // namespace tine::health
