#include "compute/schedule/peers.h"

#include <gtest/gtest.h>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

TEST(Peers, ABlobThatWasLostIsNotWaitedForBehindLaterOnes) {
  constexpr NodeId kHolder{1};
  const Time due = Time() + 1s, now = due + 2s;
  Peers peers(NodeId{0}, now);
  peers.OnCargo(kHolder);
  peers.OnAnswered(kHolder, due + 10ms);
  EXPECT_TRUE(peers.MayHaveQueued(kHolder, due));
  peers.OnAnswered(kHolder, due + 1s);
  peers.OnCargo(kHolder);
  EXPECT_FALSE(peers.MayHaveQueued(kHolder, due));
}

TEST(Peers, ASuspectThatHasLeftTheClusterIsProbedOnlyIfItIsSaidToBeWorking) {
  constexpr NodeId kGone{1};
  Time now = Time() + 1min;
  Peers peers(NodeId{0}, now);
  peers.Suspect(kGone);
  EXPECT_TRUE(peers.TakeDueProbes().empty());
  peers.OnVouchedFor(kGone);
  EXPECT_EQ(peers.TakeDueProbes(), std::vector{kGone});
  now += 1min;
  EXPECT_TRUE(peers.TakeDueProbes().empty());
}

TEST(Peers, ARumourMakesItAvoidAStrangerForAWhileButNotDialIt) {
  constexpr NodeId kAcquaintance{1}, kStranger{2};
  Time now = Time() + 1min;
  Peers peers(NodeId{0}, now);
  peers.SetLive({kAcquaintance, kStranger});
  peers.OnHeard(kAcquaintance);
  now += 2s;
  for (const NodeId node : peers.live()) peers.OnRumour(node);
  EXPECT_TRUE(peers.Trusted().empty());
  EXPECT_EQ(peers.TakeDueProbes(), std::vector{kAcquaintance});
  now += 1min;
  EXPECT_EQ(peers.Trusted(), std::vector{kStranger});
}

TEST(Peers, ProbesNoMoreOftenHoweverManyAreSuspects) {
  Time now = Time() + 1min;
  Peers peers(NodeId{0}, now);
  std::vector<NodeId> others;
  for (std::uint32_t id = 1; id <= 400; ++id) others.push_back(NodeId{id});
  peers.SetLive(others);
  for (const NodeId node : others) peers.Suspect(node);
  EXPECT_EQ(peers.TakeDueProbes(), others);
  std::size_t probes = 0;
  for (const Time end = now + 1min; now < end; now += 100ms) probes += peers.TakeDueProbes().size();
  EXPECT_GE(probes, others.size());
  EXPECT_LE(probes, 16 * 60);
}

}  // namespace
}  // namespace tine::schedule
