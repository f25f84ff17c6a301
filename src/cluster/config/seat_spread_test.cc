#include "cluster/config/seat_spread.h"

#include <gtest/gtest.h>

#include <random>

namespace tine {
namespace {

using namespace std::chrono_literals;

// Each letter is a node's rack, or else its host.
ClusterConfig Plan(std::string_view letters, bool are_racks) {
  std::vector<HostPort> nodes;
  std::vector<std::string> racks;
  for (const char letter : letters) {
    const auto port = static_cast<std::uint16_t>(7420 + nodes.size());
    nodes.push_back({are_racks ? fmt::format("h{}", nodes.size()) : std::string(1, letter), port});
    if (are_racks) racks.emplace_back(1, letter);
  }
  return PlanCluster(nodes, {}, racks).value();
}

// The oracle is the plan of a new cluster.
TEST(SeatSpread, AfterAnyMovesTheSeatsEndAsWellSpreadAsAtFirst) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    std::string letters(6 + random() % 7, 'a');
    for (char& letter : letters) letter = static_cast<char>('a' + random() % (2 + seed % 5));
    const ClusterConfig first = Plan(letters, seed % 2 == 0);
    ClusterConfig cluster = first;
    for (int move = 0; move < 20; ++move) {
      const auto heir = NodeId(random() % letters.size());
      if (MoveSeat(cluster, random() % 5, {heir}, {})) ++cluster.generation;
    }
    for (int moves = 0; const auto crowded = FindCrowdedSeat(cluster, cluster.AllNodes()); ++moves) {
      ASSERT_LT(moves, 5) << letters;
      ASSERT_TRUE(MoveSeat(cluster, cluster.EtcdPosition(*crowded).value(), cluster.AllNodes(), {}));
    }
    EXPECT_FALSE(IsBetterSpread(first, cluster)) << letters;
  }
}

TEST(SeatSpread, TheDelayBeginsAgainAfterABreakAndDoublesAfterAChange) {
  SpreadDelay delay;
  const Deadline start = After(0s);
  EXPECT_FALSE(delay.Observe(true, 1, start));
  EXPECT_FALSE(delay.Observe(false, 1, start + 20s));
  EXPECT_FALSE(delay.Observe(true, 1, start + 30s));
  EXPECT_TRUE(delay.Observe(true, 1, start + 60s));
  EXPECT_FALSE(delay.Observe(true, 2, start + 61s));
  EXPECT_FALSE(delay.Observe(true, 2, start + 120s));
  EXPECT_TRUE(delay.Observe(true, 2, start + 121s));
}

}  // namespace
}  // namespace tine
