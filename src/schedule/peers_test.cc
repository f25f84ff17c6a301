#include "schedule/peers.h"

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

}  // namespace
}  // namespace tine::schedule
