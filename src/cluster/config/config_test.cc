#include "cluster/config/config.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/small_file.h"
#include "cluster/config/cluster_folder.h"
#include "cluster/config/plan.h"
#include "net/testing/test_nodes.h"

namespace tine {
namespace {

using testing::HasSubstr;

ClusterConfig Plan() { return Must(PlanCluster({{"a", 7420}, {"10.0.0.2", 7420}, {"c", 7420}})); }

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { Must(folder_.Create(Plan(), {.slots = 3, .memory_bytes = 1 << 30})); }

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
  EXPECT_EQ(config.cluster.ToToml(), Plan().ToToml());
  EXPECT_EQ(Must(Credentials::Load(config.credentials)).identity(), Identity(NodeId{2}));
}

TEST_F(ConfigTest, ANodeStartsFromTheLaterOfItsFileAndWhatItSaved) {
  ClusterConfig later = Plan();
  later.nodes.insert(later.nodes.end(), 2, {"d", 7420});
  later.inactive = {{NodeId{0}, NodeState::kDraining}, {NodeId{3}, NodeState::kRemoved}};
  later.retention.ok = std::chrono::days(7);
  later.generation = 4;
  Must(WriteSmallFile(folder_.node_folder(NodeId{1}) / "data" / kClusterFile, later.ToToml()));
  EXPECT_TRUE(Must(NodeConfig::Load(folder_.node_file(NodeId{1}))).cluster == later);
}

TEST_F(ConfigTest, KeepsItsLevelAndWhatALaterReleaseHasAdded) {
  ClusterConfig later = Plan();
  later.generation = 4;
  later.level = Level{7};
  later.unknown_fields = UnknownFields(Encode(100U, std::string("zones")));
  const std::filesystem::path file = folder_.node_folder(NodeId{1}) / kClusterFile;
  Must(WriteSmallFile(file, later.ToToml()));
  EXPECT_TRUE(Must(ClusterConfig::Load(file)) == later);
  EXPECT_THAT(ErrorAfter(kClusterFile, "level = 7", "level = 6"), testing::HasSubstr("damaged"));
  EXPECT_THAT(ErrorAfter(kClusterFile, "[100, 5,", "[100, 6,"), testing::HasSubstr("damaged"));
  EXPECT_THAT(ErrorAfter(kClusterFile, "[100, 5,", "[101, 5,"), testing::HasSubstr("damaged"));
}

TEST_F(ConfigTest, AWrongDigitCannotMakeAnOldFileTheLatest) {
  ClusterConfig changed = Plan();
  changed.generation = 1;
  Must(folder_.Update(changed));
  EXPECT_THAT(ErrorAfter(kClusterFile, "generation = 1", "generation = 9"), HasSubstr("'generation' is damaged"));
}

TEST_F(ConfigTest, AFileWithAWrongByteNeverOutranksEtcd) {
  ClusterConfig later = Plan();
  later.inactive = {{NodeId{0}, NodeState::kDraining}};
  later.retention.ok = std::chrono::days(7);
  later.generation = 4;
  const std::filesystem::path file = folder_.path() / "flipped.toml";
  for (std::size_t bit = 0; bit < 8 * later.ToToml().size(); ++bit) {
    std::string text = later.ToToml();
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << bit % 8));
    Must(WriteSmallFile(file, text));
    const Result<ClusterConfig> loaded = ClusterConfig::Load(file);
    ASSERT_TRUE(!loaded || *loaded == later) << text;
  }
}

TEST_F(ConfigTest, NoWrongByteChangesTheNodesOrThePlaceInASitesEtcd) {
  ClusterConfig config = Plan();
  config.etcd.clear();
  config.site_etcd = {.endpoints = {{"e", 2379}}, .prefix = "/tine/12/"};
  const std::filesystem::path file = folder_.path() / "flipped.toml";
  for (const std::uint64_t generation : {0, 4}) {
    config.generation = generation;
    const std::string good = config.ToToml();
    for (std::size_t place = 0; place < good.size(); ++place) {
      for (const char wrong : {'#', '9', '\n'}) {
        std::string text = good;
        text[place] = wrong;
        Must(WriteSmallFile(file, text));
        const Result<ClusterConfig> loaded = ClusterConfig::Load(file);
        if (!loaded) continue;
        ASSERT_EQ(loaded->nodes.size(), config.nodes.size()) << text;
        ASSERT_EQ(loaded->generation, generation) << text;
        ASSERT_EQ(loaded->site_etcd->prefix, config.site_etcd->prefix) << text;
      }
    }
  }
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
