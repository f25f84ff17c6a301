#include "cluster/etcd/survivor.h"

#include <gtest/gtest.h>

namespace tine::etcd {
namespace {

using State = Candidate::State;

// Five that all hear each other, and have equal logs.
class SurvivorTest : public testing::Test {
 protected:
  SurvivorTest() {
    for (std::uint32_t id = 0; id < 5; ++id) {
      Candidate& member = members_.emplace_back(Candidate{.node = NodeId{id}, .has_log = true, .revision = 7});
      for (std::uint32_t step = 1; step < 5; ++step) member.hears.push_back(NodeId{(id + step) % 5});
    }
  }
  NodeId Chosen() const { return ChooseSurvivor(members_, 5).node; }

  std::vector<Candidate> members_;
};

TEST_F(SurvivorTest, TheLatestLogIsChosen) {
  members_[3].revision = 8;
  EXPECT_EQ(Chosen(), NodeId{3});
  members_[2].restorations = 1;
  EXPECT_EQ(Chosen(), NodeId{2});
  members_[2].has_log = false;
  members_[3].has_slow_disk = true;
  EXPECT_EQ(Chosen(), NodeId{0});
}

TEST_F(SurvivorTest, OneThatIsCutOffEitherWayIsPassedOverEvenWithTheOnlyLog) {
  for (Candidate& member : members_) member.has_log = member.node == NodeId{3};
  const std::vector<NodeId> heard = std::exchange(members_[3].hears, {});
  EXPECT_NE(Chosen(), NodeId{3});
  members_[3].hears = heard;
  EXPECT_EQ(Chosen(), NodeId{3});
  for (Candidate& member : members_) std::erase(member.hears, NodeId{3});
  EXPECT_NE(Chosen(), NodeId{3});
}

TEST_F(SurvivorTest, AVoterIsLeftAloneUnlessItIsCutOffFromMore) {
  members_[0].revision = 8;
  members_[3].state = State::kVoting;
  members_[3].voters = 1;
  EXPECT_EQ(Chosen(), NodeId{3});
  members_[3].hears.clear();
  EXPECT_EQ(Chosen(), NodeId{0});
  members_[3].voters = 3;
  EXPECT_EQ(Chosen(), NodeId{3});
}

}  // namespace
}  // namespace tine::etcd
