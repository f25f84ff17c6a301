#include "cluster/config/plan.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

using testing::ElementsAre;

ClusterConfig Plan(std::initializer_list<const char*> hosts) {
  std::vector<HostPort> nodes;
  for (const char* host : hosts) nodes.push_back(HostPort::Parse(host, 7420).value());
  return PlanCluster(nodes).value();
}

std::vector<std::string> EtcdPeers(const ClusterConfig& cluster) {
  std::vector<std::string> peers;
  for (const etcd::MemberAddress& member : cluster.etcd) peers.push_back(member.peer.ToString());
  return peers;
}

// The hosts of the seats after each step, until there is none to take.
std::vector<std::string> Reseat(ClusterConfig& cluster, std::initializer_list<std::uint32_t> down = {},
                                std::size_t vacant = 0) {
  std::set<NodeId> ready;
  for (const NodeId node : cluster.AllNodes()) ready.insert(node);
  for (const std::uint32_t node : down) ready.erase(NodeId{node});
  std::vector<std::string> steps;
  while (!IsWellSeated(cluster) && ChangeOneSeat(cluster, ready, vacant)) {
    std::string& hosts = steps.emplace_back();
    for (const etcd::MemberAddress& member : cluster.etcd) hosts += member.peer.host;
  }
  return steps;
}

TEST(Plan, ASeatGoesToASlowNodeOnlyForWantOfOthersAndNeverToOneThatHasFailed) {
  const auto successor = [](const UnfitToSeat& unfit) -> std::string {
    ClusterConfig cluster = Plan({"a", "b", "c", "d", "e", "f", "g"});
    const std::vector<NodeId> all = cluster.AllNodes();
    cluster.inactive[NodeId{0}] = NodeState::kDraining;
    return ChangeOneSeat(cluster, {all.begin(), all.end()}, 0, unfit) ? cluster.etcd[0].peer.host : "none";
  };
  EXPECT_EQ(successor({}), "f");
  EXPECT_EQ(successor({.failed = {NodeId{5}}}), "g");
  EXPECT_EQ(successor({.slow = {NodeId{5}}}), "g");
  EXPECT_EQ(successor({.slow = {NodeId{6}}, .failed = {NodeId{5}}}), "g");
  EXPECT_EQ(successor({.failed = {NodeId{5}, NodeId{6}}}), "none");
}

TEST(Plan, AThousandNodesRenewTheirLeasesNoMoreOftenInAllThanHalfAsMany) {
  const auto lease_of = [](std::uint16_t count) {
    std::vector<HostPort> nodes;
    for (std::uint16_t port = 1; port <= count; ++port) nodes.push_back({"a", port});
    return PlanCluster(nodes).value().lease;
  };
  EXPECT_EQ(lease_of(1000), 2 * lease_of(500));
}

TEST(Plan, SizesEtcdToTheCluster) {
  EXPECT_EQ(Plan({"a", "b"}).etcd.size(), 1);
  EXPECT_EQ(Plan({"a", "b", "c", "d"}).etcd.size(), 4);
  EXPECT_EQ(Plan({"a", "b", "c", "d", "e", "f"}).etcd.size(), 5);
}

TEST(Plan, SpreadsEtcdOverHostsAtPortsThatAreFree) {
  EXPECT_THAT(EtcdPeers(Plan({"a:1", "a:2", "b:1", "c:1", "d:1", "e:1"})),
              ElementsAre("a:4", "b:3", "c:3", "d:3", "e:3"));
  EXPECT_THAT(EtcdPeers(Plan({"a:1", "a:2", "a:3"})), ElementsAre("a:5", "a:7", "a:9"));
  EXPECT_FALSE(PlanCluster({{"a", 1}, {"a", 1}}));
  EXPECT_FALSE(PlanCluster({{"a", 65535}}));
}

TEST(Plan, EtcdGrowsAndShrinksByOneSeatAtATime) {
  ClusterConfig cluster = Plan({"a"});
  for (const char* host : {"b", "c", "d", "e"}) ASSERT_TRUE(AddNode(cluster, {host, 7420}));
  EXPECT_THAT(Reseat(cluster), ElementsAre("ab", "abc", "abcd", "abcde"));
  ASSERT_TRUE(DrainNodes(cluster, std::array{NodeId{1}}));
  EXPECT_THAT(Reseat(cluster), ElementsAre("abcd", "aecd"));
  ASSERT_TRUE(DrainNodes(cluster, std::array{NodeId{2}}));
  EXPECT_THAT(Reseat(cluster), ElementsAre("aec", "aed"));
}

TEST(Plan, NoSeatIsMovedAtTheCostOfTheQuorum) {
  ClusterConfig cluster = Plan({"a", "b", "c"});
  ASSERT_TRUE(AddNode(cluster, {"d", 7420}));
  ASSERT_TRUE(DrainNodes(cluster, std::array{NodeId{1}}));
  EXPECT_THAT(Reseat(cluster, /*down=*/{0}), ElementsAre());
  EXPECT_THAT(Reseat(cluster, /*down=*/{1}), ElementsAre("adc"));
}

TEST(Plan, FourSeatsBecomeThreePastADeadNodeOnlyOnceThatHasBeenEvicted) {
  ClusterConfig cluster = Plan({"a", "b", "c"});
  ASSERT_TRUE(AddNode(cluster, {"d", 7420}));
  EXPECT_THAT(Reseat(cluster, /*down=*/{1}), ElementsAre("abcd"));
  ASSERT_TRUE(DrainNodes(cluster, std::array{NodeId{1}}));
  EXPECT_THAT(Reseat(cluster, /*down=*/{1}), ElementsAre());
  EXPECT_THAT(Reseat(cluster, /*down=*/{1}, /*vacant=*/1), ElementsAre("abc", "adc"));
}

TEST(Plan, AfterARecoveryOnlyTheSeatsOfNodesThatAreLeavingCountAsVacant) {
  ClusterConfig cluster = Plan({"a", "b", "c", "d", "e"});
  ASSERT_TRUE(DrainNodes(cluster, std::array{NodeId{1}, NodeId{2}}));
  EXPECT_THAT(Reseat(cluster, /*down=*/{1, 2}), ElementsAre());
  EXPECT_THAT(Reseat(cluster, /*down=*/{1, 2, 3, 4}, /*vacant=*/4), ElementsAre());
  EXPECT_THAT(Reseat(cluster, /*down=*/{1, 2}, /*vacant=*/2), ElementsAre("abcd", "aecd", "aec", "aed"));
}

TEST(Plan, AMemberThatIsLostWhileEtcdShrinksDoesNotStopIt) {
  ClusterConfig cluster = Plan({"a", "b", "c", "d", "e"});
  ASSERT_TRUE(DrainNodes(cluster, std::array{NodeId{4}}));
  ASSERT_TRUE(ChangeOneSeat(cluster, {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}}, 0));
  ASSERT_TRUE(DrainNodes(cluster, std::array{NodeId{1}}));
  EXPECT_THAT(Reseat(cluster, /*down=*/{1}), ElementsAre("aecd", "aec", "adc"));
}

TEST(Plan, ThreeNodesMustStay) {
  ClusterConfig cluster = Plan({"a", "b", "c", "d"});
  EXPECT_FALSE(DrainNodes(cluster, std::array{NodeId{0}, NodeId{3}}));
}

TEST(Plan, ARemovedNodesAddressIsUsedAgainButNotItsId) {
  ClusterConfig cluster = Plan({"a", "b", "c", "d"});
  EXPECT_EQ(AddNode(cluster, {"d", 7420}), NodeId{3});
  cluster.inactive[NodeId{3}] = NodeState::kRemoved;
  EXPECT_EQ(AddNode(cluster, {"d", 7420}), NodeId{4});
}

TEST(Plan, TwoHistoriesAreMergedOnlyIfTheyShowThatTheyAreTwo) {
  using std::chrono::days;
  ClusterConfig first = Plan({"a", "b", "c"});
  first.generation = 1;
  ClusterConfig grown = first;
  grown.retention.ok = days(1);
  grown.generation = 2;
  ASSERT_TRUE(AddNode(grown, {"d", 7420}));
  EXPECT_FALSE(MergeHistories(first, first));
  EXPECT_FALSE(MergeHistories(first, grown));
  EXPECT_FALSE(MergeHistories(grown, first));

  for (const std::uint64_t generation : {2, 3}) {
    ClusterConfig other = first;
    other.retention.ok = days(9);
    other.generation = generation;
    ClusterConfig both = grown;
    both.retention.ok = days(9);
    both.generation = generation + ClusterConfig::kForcedStep;
    EXPECT_EQ(MergeHistories(grown, other), both);
    EXPECT_EQ(MergeHistories(other, grown), both);
    EXPECT_FALSE(MergeHistories(grown, both));
    ASSERT_TRUE(AddNode(other, {"e", 7420}));
    EXPECT_FALSE(MergeHistories(grown, other));
  }
}

TEST(Plan, AForcedRemovalUndoesNoChangeThatItDidNotKnowOf) {
  ClusterConfig forced = Plan({"a", "b", "c", "d"});
  ClusterConfig informed = forced;
  informed.generation = 3;
  informed.retention.ok = std::chrono::days(1);
  informed.inactive[NodeId{0}] = NodeState::kDraining;
  ASSERT_TRUE(AddNode(informed, {"e", 7420}));
  forced.generation = 2 * ClusterConfig::kForcedStep;
  forced.inactive[NodeId{3}] = NodeState::kRemoved;
  forced.etcd.pop_back();

  ClusterConfig both = informed;
  both.inactive[NodeId{3}] = NodeState::kRemoved;
  both.etcd = forced.etcd;
  both.generation = 3 * ClusterConfig::kForcedStep + 3;
  EXPECT_EQ(MergeHistories(forced, informed), both);
  EXPECT_EQ(MergeHistories(informed, forced), both);
  for (const ClusterConfig& earlier : {forced, informed}) {
    EXPECT_FALSE(MergeHistories(earlier, both));
    EXPECT_FALSE(MergeHistories(both, earlier));
  }
}

ClusterConfig PlanInRacks(std::string_view letters) {
  std::vector<HostPort> nodes;
  std::vector<std::string> racks;
  for (const char rack : letters) {
    nodes.push_back({fmt::format("h{}", nodes.size()), 7420});
    racks.emplace_back(1, rack);
  }
  return PlanCluster(nodes, {}, racks).value();
}

std::string RacksOfSeats(const ClusterConfig& cluster) {
  std::string racks;
  for (const etcd::MemberAddress& member : cluster.etcd) racks += cluster.rack(member.node);
  std::ranges::sort(racks);
  return racks;
}

TEST(Racks, NoneHasMostOfEtcdIfThereAreThree) {
  EXPECT_EQ(RacksOfSeats(PlanInRacks("aaaaabbbbbccccc")), "aaabbcc");
  EXPECT_EQ(RacksOfSeats(PlanInRacks("aabbccddeeff")), "aabcdef");
  EXPECT_EQ(RacksOfSeats(PlanInRacks("aaaabbbbccc")), "aabbc");
  EXPECT_EQ(RacksOfSeats(PlanInRacks("aabbccddeef")), "abcde");
}

TEST(Racks, SeatsMoveToNewOnesOneAtATimeAndOnlyWhileEveryMemberIsReady) {
  ClusterConfig cluster = PlanInRacks("aaaaa");
  EXPECT_FALSE(AddNode(cluster, {"new", 7420}));
  for (const char* rack : {"b", "b", "b", "c", "c"}) {
    ASSERT_TRUE(AddNode(cluster, {fmt::format("h{}", cluster.nodes.size()), 7420}, rack));
  }
  const std::vector<NodeId> all = cluster.AllNodes();
  EXPECT_FALSE(MoveSeatToEmptierRack(cluster, {all.begin() + 1, all.end()}));
  std::vector<std::string> steps;
  while (MoveSeatToEmptierRack(cluster, {all.begin(), all.end()})) steps.push_back(RacksOfSeats(cluster));
  EXPECT_EQ(steps, (std::vector<std::string>{"aaaab", "aaabc", "aabbc"}));
}

}  // namespace
}  // namespace tine
