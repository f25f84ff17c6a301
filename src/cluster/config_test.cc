#include "cluster/config.h"

#include <gmock/gmock.h>

#include "base/small_file.h"
#include "cluster/cluster_folder.h"
#include "net/test_nodes.h"

namespace tine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

ClusterConfig Plan(std::initializer_list<const char*> hosts) {
  std::vector<HostPort> nodes;
  nodes.reserve(hosts.size());
  for (const char* host : hosts) nodes.push_back(Must(HostPort::Parse(host, 7420)));
  return Must(PlanCluster(nodes));
}

std::vector<std::string> EtcdPeers(const ClusterConfig& cluster) {
  std::vector<std::string> peers;
  peers.reserve(cluster.etcd.size());
  for (const etcd::MemberAddress& member : cluster.etcd) peers.push_back(member.peer.ToString());
  return peers;
}

TEST(PlanCluster, SizesEtcdToTheCluster) {
  EXPECT_EQ(Plan({"a", "b"}).etcd.size(), 1);
  EXPECT_EQ(Plan({"a", "b", "c", "d"}).etcd.size(), 3);
  EXPECT_EQ(Plan({"a", "b", "c", "d", "e", "f"}).etcd.size(), 5);
}

TEST(PlanCluster, SpreadsEtcdOverHostsAtPortsThatAreFree) {
  EXPECT_THAT(EtcdPeers(Plan({"a:1", "a:2", "b:1", "c:1"})), ElementsAre("a:4", "b:3", "c:3"));
  EXPECT_THAT(EtcdPeers(Plan({"a:1", "a:2", "a:3"})), ElementsAre("a:5", "a:7", "a:9"));
  EXPECT_FALSE(PlanCluster({{"a", 1}, {"a", 1}}));
  EXPECT_FALSE(PlanCluster({{"a", 65535}}));
}

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { Must(folder_.Create(Plan({"a", "10.0.0.2", "c"}), {.slots = 3, .memory_bytes = 1 << 30})); }

  // The error from loading n1 once `from` has become `to` in one of its files.
  std::string ErrorAfter(const char* name, std::string_view from, std::string_view to) {
    const std::filesystem::path file = folder_.node_folder(NodeId{1}) / name;
    const std::string good = Must(ReadSmallFile(file));
    Must(WriteSmallFile(file, std::string(good).replace(good.find(from), from.size(), to)));
    const Result<NodeConfig> config = NodeConfig::Load(folder_.node_file(NodeId{1}));
    Must(WriteSmallFile(file, good));
    return config ? "none" : config.error().message;
  }

  const TestNodes scratch_{0};
  const ClusterFolder folder_{scratch_.folder() / "cluster"};
};

TEST_F(ConfigTest, ANodesFolderWorksWhereverItIsMoved) {
  const std::filesystem::path moved = scratch_.folder() / "moved";
  std::filesystem::rename(folder_.node_folder(NodeId{2}), moved);
  std::filesystem::remove_all(folder_.path());
  const NodeConfig config = Must(NodeConfig::Load(moved / "node.toml"));
  EXPECT_EQ(config.id, NodeId{2});
  EXPECT_EQ(config.listen.ToString(), "0.0.0.0:7420");
  EXPECT_EQ(config.data_dir, moved / "data");
  EXPECT_EQ(config.slots, 3);
  EXPECT_EQ(config.memory_bytes, 1 << 30);
  EXPECT_EQ(config.cluster.ToToml(), Plan({"a", "10.0.0.2", "c"}).ToToml());
  EXPECT_EQ(Must(Credentials::Load(config.credentials)).identity(), Identity(NodeId{2}));
}

TEST_F(ConfigTest, UpdatingANodeKeepsWhatIsNotGiven) {
  Must(UpdateNodeFile(folder_.node_file(NodeId{0}), {.slots = 9}));
  const NodeConfig config = Must(NodeConfig::Load(folder_.node_file(NodeId{0})));
  EXPECT_EQ(config.slots, 9);
  EXPECT_EQ(config.memory_bytes, 1 << 30);
}

TEST_F(ConfigTest, AMistakeIsNamedWithItsFileAndLine) {
  EXPECT_THAT(ErrorAfter("node.toml", "slots", "slot"), HasSubstr("node.toml:5: unknown key 'slot'"));
  EXPECT_THAT(ErrorAfter("node.toml", "= 3", "= 0"), HasSubstr("node.toml:5: 'slots' must be a whole number"));
  EXPECT_THAT(ErrorAfter("node.toml", "= 3", "3"), HasSubstr("node.toml:5: "));
  EXPECT_THAT(ErrorAfter("node.toml", "n1", "n3"), HasSubstr("'id' must name a node, from n0 to n2"));
  EXPECT_THAT(ErrorAfter("node.toml", "listen", "#"), HasSubstr("'listen' is missing"));
  EXPECT_THAT(ErrorAfter("node.toml", "10.0.0.2", "b"), HasSubstr("listen at an IP address"));
  EXPECT_THAT(ErrorAfter("cluster.toml", "c:7420", "c"), HasSubstr("cluster.toml:6: 'c' is not an address"));
  EXPECT_THAT(ErrorAfter("cluster.toml", "a:7421", "a:7420"), HasSubstr("a:7420 is used twice"));
  EXPECT_THAT(ErrorAfter("cluster.toml", "\"n1\"", "\"n0\""), HasSubstr("only one member"));
}

TEST_F(ConfigTest, AClientNeedsAUsersFolder) {
  Must(folder_.AddUser("alice"));
  EXPECT_EQ(Must(ClientConfig::Load(folder_.user_folder("alice"))).credentials.identity(), Identity("alice"));
  EXPECT_FALSE(folder_.AddUser("../nodes/n0"));
  EXPECT_THAT(ClientConfig::Load(folder_.node_folder(NodeId{0})).error().message, HasSubstr("is a node's folder"));
  EXPECT_THAT(ClientConfig::Load(scratch_.folder()).error().message, HasSubstr("there is no cluster"));
}

}  // namespace
}  // namespace tine
