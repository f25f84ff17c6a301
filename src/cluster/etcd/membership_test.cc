#include "cluster/etcd/membership.h"

#include <algorithm>

#include "cluster/etcd/memory_store.h"
#include "cluster/etcd/roster.h"
#include "net/testing/test_nodes.h"

namespace tine::etcd {
namespace {

// Holds while that incarnation of the node is registered. For incarnation 0: while none is.
Unchanged IsRegistered(NodeId node, Incarnation incarnation) {
  return {RegistrationKey(node), RevisionOf(incarnation)};
}

// Nodes 0 and 1 publish the roster.
class MembershipTest : public testing::Test {
 protected:
  MembershipTest() {
    for (const std::uint32_t node : {0, 1, 2, 3}) Start(NodeId{node});
    EXPECT_TRUE(AllAgree());
  }

  void Start(NodeId node) {
    nodes_.erase(node);
    const MembershipOptions options{node, std::chrono::seconds(1), /*publishes_roster=*/node < NodeId{2}};
    nodes_.try_emplace(node, store_, options).first->second.Start();
  }
  Registration RegistrationOf(NodeId node) { return nodes_.at(node).registration().value(); }
  bool Holds(const Unchanged& condition) { return Must(store_.Commit({{condition}})).succeeded; }

  // That the live nodes are exactly those that run, as they are now registered.
  [[nodiscard]] bool AllAgree() {
    return Eventually([&] {
      LiveNodes expected;
      for (const auto& [id, node] : nodes_) {
        const std::optional<Registration> registration = node.registration();
        if (!registration || !Holds(IsRegistered(id, registration->incarnation))) return false;
        expected[id] = registration->incarnation;
      }
      return std::ranges::all_of(nodes_, [&](const auto& node) { return node.second.live() == expected; });
    });
  }

  MemoryStore store_;
  std::map<NodeId, Membership> nodes_;
};

TEST_F(MembershipTest, ANodeWhoseLeaseEndsIsDroppedEvenIfItWasAPublisher) {
  const Registration gone = RegistrationOf(NodeId{0});
  nodes_.erase(NodeId{0});
  store_.ExpireLease(gone.lease);
  EXPECT_TRUE(AllAgree());
  EXPECT_TRUE(Holds(IsRegistered(NodeId{0}, Incarnation{0})));
}

TEST_F(MembershipTest, ANodeThatOutlivesItsLeaseComesBackAsANewIncarnation) {
  const Registration before = RegistrationOf(NodeId{3});
  store_.ExpireLease(before.lease);
  EXPECT_TRUE(AllAgree());
  EXPECT_GT(RegistrationOf(NodeId{3}).incarnation, before.incarnation);
}

TEST_F(MembershipTest, ARestartedNodeReplacesItsOldSelfAndDoesNotGoWithTheOldLease) {
  const Registration before = RegistrationOf(NodeId{3});
  Start(NodeId{3});
  EXPECT_TRUE(AllAgree());
  EXPECT_FALSE(Holds(IsRegistered(NodeId{3}, before.incarnation)));
  store_.ExpireLease(before.lease);
  EXPECT_TRUE(Holds(IsRegistered(NodeId{3}, RegistrationOf(NodeId{3}).incarnation)));
}

TEST_F(MembershipTest, ANodeThatStartsWithoutAQuorumRegistersOnceThereIsOne) {
  store_.SetQuorum(false);
  Start(NodeId{4});
  EXPECT_EQ(nodes_.at(NodeId{4}).live(), LiveNodes());
  store_.SetQuorum(true);
  EXPECT_TRUE(AllAgree());
}

TEST(Membership, AnIncarnationDoesNotRepeatAfterEtcdHasBeenEmptied) {
  const auto register_in_empty_store = [] {
    MemoryStore store;
    Membership node(store, {NodeId{3}});
    node.Start();
    EXPECT_TRUE(Eventually([&] { return node.registration().has_value(); }));
    return node.registration().value().incarnation;
  };
  EXPECT_NE(register_in_empty_store(), register_in_empty_store());
}

}  // namespace
}  // namespace tine::etcd
