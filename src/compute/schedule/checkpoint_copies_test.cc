#include "compute/schedule/checkpoint_copies.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

// In a minute, with a holder that answers from `answers_from` on.
int CountRequests(Duration work, Time answers_from = {}) {
  constexpr NodeId kHolder{1};
  Node node({});
  node.peers.SetLive({kHolder});
  Link link(node, {});
  CheckpointCopies copies(link);
  copies.OnTaken(TaskId::Root(), work);
  int requests = 0;
  for (; node.now < 1min; node.now += 100ms, copies.Tick()) {
    node.peers.OnHeard(kHolder);
    if (std::exchange(node.effects, {}).empty()) continue;
    ++requests;
    if (node.now >= answers_from) copies.OnKept(kHolder, {TaskId::Root(), work});
  }
  EXPECT_EQ(copies.StateOf(TaskId::Root()), CheckpointCopies::State::kCopied);
  return requests;
}

TEST(CheckpointCopies, AreAskedAfterEveryFiveSeconds) { EXPECT_EQ(CountRequests(1s), 12); }

TEST(CheckpointCopies, OneOfNextToNoWorkIsAskedForOnlyUntilItIsMade) {
  EXPECT_EQ(CountRequests(10ms), 1);
  EXPECT_EQ(CountRequests(10ms, /*answers_from=*/3s), 4);
}

TEST(CheckpointCopies, WordOfOneThatNamesNoTaskIsRefused) {
  EXPECT_TRUE(Decode<CheckpointKept>(Encode(CheckpointKept{TaskId::Root(), 1s}), "message"));
  EXPECT_FALSE(Decode<CheckpointKept>(Encode(CheckpointKept{TaskId(), 1s}), "message"));
}

}  // namespace
}  // namespace tine::schedule
