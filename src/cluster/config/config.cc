#include "cluster/config/config.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/allowance.h"
#include "base/error_code.h"
#include "base/hash.h"
#include "base/memory/budget.h"
#include "base/small_file.h"
#include "cluster/config/plan.h"
#include "cluster/config/toml_file.h"
#include "net/authority.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::uint64_t kMinDefaultMemoryBytes = 128 * kMebibyte;
constexpr std::uint64_t kMaxMemoryMebibytes = 1 << 26;
constexpr std::uint64_t kMaxScrubMebibytes = 1 << 20;
constexpr std::chrono::seconds kLongestLease{3600};
constexpr std::string_view kRackNames = "a rack's name is 1 to 64 letters, digits, '.', '_' or '-'";
constexpr std::string_view kCopyAgain = "copy the file again from the cluster's folder";

// Reads addresses, no two of which may be the same.
class DistinctAddresses {
 public:
  explicit DistinctAddresses(const TomlFile& file) : file_(file) {}

  Result<HostPort> Read(const toml::node& value) {
    HostPort address = TRY(file_.ToAddress(value));
    if (!seen_.insert(address).second) return file_.Complain(value.source(), address.ToString() + " is used twice");
    return address;
  }

 private:
  const TomlFile& file_;
  std::set<HostPort> seen_;
};

Result<const toml::array*> List(const TomlFile& file, std::string_view key) {
  const toml::node* value = TRY(file.Require(file.root(), key));
  if (value->is_array() && !value->as_array()->empty()) return value->as_array();
  return file.Complain(value->source(), fmt::format("'{}' must be a list that is not empty", key));
}

constexpr std::pair<const char*, NodeState> kInactiveKeys[] = {{"draining", NodeState::kDraining},
                                                               {"removed", NodeState::kRemoved}};

Result<std::map<NodeId, NodeState>> InactiveNodes(const TomlFile& file, std::size_t nodes) {
  std::map<NodeId, NodeState> inactive;
  for (const auto& [key, state] : kInactiveKeys) {
    if (!file.root().contains(key)) continue;
    for (const toml::node& value : *TRY(List(file, key))) inactive[TRY(file.ToNode(value, key, nodes))] = state;
  }
  return inactive;
}

bool IsRackName(std::string_view name) {
  constexpr std::size_t kMostBytes = 64;
  const auto is_plain = [](unsigned char one) {
    return std::isalnum(one) != 0 || std::string_view("._-").contains(one);
  };
  return !name.empty() && name.size() <= kMostBytes && std::ranges::all_of(name, is_plain);
}

Result<std::map<NodeId, std::string>> ReadRacks(const TomlFile& file, std::size_t nodes) {
  std::map<NodeId, std::string> racks;
  if (!file.root().contains("racks")) return racks;
  const toml::array& names = *TRY(List(file, "racks"));
  if (names.size() != nodes) return file.Complain(names.source(), "'racks' must have one name for each node");
  for (std::uint32_t id = 0; id < nodes; ++id) {
    const std::string name = names[id].value_or(std::string("?"));
    if (name.empty()) continue;
    if (!IsRackName(name)) return file.Complain(names[id].source(), std::string(kRackNames));
    racks[NodeId{id}] = name;
  }
  return racks;
}

Result<ListedTools> ReadTools(const TomlFile& file) {
  if (!file.root().contains("tools")) return ListedTools();
  Result<ListedTools> tools = ListedTools::Parse(TRY(file.Text(file.root(), "tools")));
  if (!tools) return file.Complain(file.root().get("tools")->source(), tools.error().message);
  return tools;
}

using CountsByUser = std::map<std::string, std::uint64_t>;
constexpr std::pair<const char*, CountsByUser ClusterConfig::*> kUserTables[] = {
    {"revocations", &ClusterConfig::revocations}, {"quota_bytes", &ClusterConfig::quota_bytes}};

bool IsCountOfUser(const CountsByUser::value_type& one) {
  return Authority::CheckUserName(one.first) && one.second > 0 && one.second <= INT64_MAX;
}

Result<CountsByUser> ReadCountsByUser(const TomlFile& file, std::string_view key) {
  CountsByUser counts;
  const toml::node* value = file.root().get(key);
  if (!value) return counts;
  if (const toml::table* table = value->as_table()) {
    for (const auto& [user, count] : *table) counts.emplace(user.str(), count.value_or(std::int64_t{0}));
    if (std::ranges::all_of(counts, IsCountOfUser)) return counts;
  }
  return file.Complain(value->source(), fmt::format("'{}' is damaged; {}", key, kCopyAgain));
}

Result<std::chrono::seconds> Seconds(const TomlFile& file, std::string_view key, std::chrono::seconds longest,
                                     std::chrono::seconds otherwise = {}) {
  return std::chrono::seconds(TRY(file.Count(key, longest.count())).value_or(otherwise.count()));
}

Result<std::vector<etcd::MemberAddress>> ReadMembers(const TomlFile& file, std::size_t nodes,
                                                     DistinctAddresses& addresses) {
  std::vector<etcd::MemberAddress> members;
  for (const toml::node& value : *TRY(List(file, "etcd"))) {
    const toml::table* member = value.as_table();
    if (!member) return file.Complain(value.source(), "each member of etcd must be a table");
    TRY(file.CheckKeys(*member, {"node", "client", "peer"}));
    const NodeId node = TRY(file.Node(*member, "node", nodes));
    if (std::ranges::count(members, node, &etcd::MemberAddress::node) > 0)
      return file.Complain(value.source(), "a node can run only one member of etcd");
    HostPort client = TRY(addresses.Read(*TRY(file.Require(*member, "client"))));
    HostPort peer = TRY(addresses.Read(*TRY(file.Require(*member, "peer"))));
    members.push_back({node, std::move(client), std::move(peer)});
  }
  return members;
}

constexpr std::pair<const char*, std::string etcd::SiteEtcd::*> kSiteFiles[] = {
    {"cacert", &etcd::SiteEtcd::ca_file}, {"cert", &etcd::SiteEtcd::cert_file}, {"key", &etcd::SiteEtcd::key_file}};

// A node with another prefix would find no runs there, and take itself for the first of a new cluster.
std::string ChecksumOfPrefix(const etcd::SiteEtcd& site) {
  return HashValues("prefix", site.prefix).Hex().substr(0, 16);
}

Result<etcd::SiteEtcd> ReadSiteEtcd(const TomlFile& file, const toml::node& value) {
  const toml::table* table = value.as_table();
  if (!table) return file.Complain(value.source(), "'site_etcd' must be a table");
  TRY(file.CheckKeys(*table, {"endpoints", "prefix", "prefix_checksum", "cacert", "cert", "key"}));
  etcd::SiteEtcd site{.prefix = TRY(file.Text(*table, "prefix"))};
  if (const toml::node* sum = table->get("prefix_checksum");
      sum && sum->value<std::string>() != ChecksumOfPrefix(site)) {
    return file.Complain(sum->source(), fmt::format("'prefix' is damaged, or has been edited; {}", kCopyAgain));
  }
  for (const auto& [key, field] : kSiteFiles) {
    if (table->contains(key)) site.*field = TRY(file.Text(*table, key));
  }
  const toml::array* list = TRY(file.Require(*table, "endpoints"))->as_array();
  if (!list || list->empty()) return file.Complain(value.source(), "'endpoints' must be a list that is not empty");
  std::vector<std::string> urls;
  for (const toml::node& url : *list) urls.push_back(url.value_or(std::string()));
  if (const Result<> set = site.SetEndpoints(urls); !set) return file.Complain(list->source(), set.error().message);
  return site;
}

std::string SiteEtcdToml(const etcd::SiteEtcd& site) {
  toml::array urls;
  for (const std::string& url : site.Urls()) urls.push_back(url);
  toml::table table{{"endpoints", urls}, {"prefix", site.prefix}, {"prefix_checksum", ChecksumOfPrefix(site)}};
  for (const auto& [key, field] : kSiteFiles) {
    if (!(site.*field).empty()) table.insert(key, site.*field);
  }
  return (std::ostringstream() << "\n[site_etcd]\n" << table << "\n").str();
}

// The highest generation wins, all over the cluster. So one wrong digit could let an old file undo every change since,
// or pass on a setting that nobody made.
std::string ChecksumOf(const ClusterConfig& config) {
  return HashWithAddedFields("cluster.toml", config.Shared()).Hex().substr(0, 16);
}

Result<ClusterId> ReadId(const TomlFile& file) {
  const toml::node* value = file.root().get("cluster_id");
  if (!value) {
    return file.Complain(
        file.root().source(),
        fmt::format("it has no 'cluster_id', so it is damaged or of an earlier format; copy it again from the "
                    "cluster's folder. {}",
                    kIfOfEarlierFormat));
  }
  if (const std::optional<ClusterId> id = ParseClusterId(value->value_or(std::string()))) return *id;
  return file.Complain(value->source(), fmt::format("'cluster_id' is damaged; {}", kCopyAgain));
}

// Those that the release which wrote the file did not know. This one may.
Result<> ReadAddedFields(const TomlFile& file, ClusterConfig& config) {
  if (!file.root().contains("added_fields")) return {};
  const toml::array& list = *TRY(List(file, "added_fields"));
  Bytes bytes;
  for (const toml::node& byte : list) bytes.push_back(byte.value_or(std::uint8_t{0}));
  config.unknown_fields = UnknownFields(bytes);
  Result<ClusterConfig> decoded = Decode<ClusterConfig>(Encode(config), "configuration");
  if (!decoded) return file.Complain(list.source(), fmt::format("'added_fields' is damaged; {}", kCopyAgain));
  config.Adopt(*std::move(decoded));
  return {};
}

Result<fs::path> DataDir(const TomlFile& file) { return file.Path("data_dir", "data"); }

std::string TextWithResources(toml::table table, const NodeResources& resources) {
  if (resources.slots) table.insert_or_assign("slots", *resources.slots);
  if (const auto bytes = resources.memory_bytes) {
    table.insert_or_assign("memory_mib", static_cast<std::int64_t>((*bytes + kMebibyte - 1) / kMebibyte));
  }
  return (std::ostringstream() << table << "\n").str();
}

}  // namespace

Result<> CheckRacks(std::span<const std::string> racks, std::size_t nodes) {
  if (!racks.empty() && racks.size() != nodes) {
    return Fail(ErrorKind::kBadInput, "--racks names {} for {} nodes; give the rack of each node, in order",
                racks.size(), nodes);
  }
  if (std::ranges::all_of(racks, IsRackName)) return {};
  return Fail(ErrorKind::kBadInput, "--racks: {}", kRackNames);
}

Retention Longer(const Retention& a, const Retention& b) {
  const auto longer = [](std::chrono::seconds x, std::chrono::seconds y) {
    return std::min(x, y).count() == 0 ? std::chrono::seconds(0) : std::max(x, y);
  };
  return {longer(a.ok, b.ok), longer(a.not_ok, b.not_ok), longer(a.bin, b.bin), longer(a.files, b.files)};
}

Result<ClusterConfig> ClusterConfig::Load(const fs::path& path) {
  const TomlFile file = TRY(TomlFile::Parse(path));
  TRY(file.CheckKeys(file.root(), {"cluster_id",
                                   "nodes",
                                   "node_count",
                                   "etcd",
                                   "site_etcd",
                                   "lease_seconds",
                                   "generation",
                                   "checksum",
                                   "draining",
                                   "removed",
                                   "racks",
                                   "keep_ok_seconds",
                                   "keep_not_ok_seconds",
                                   "keep_bin_seconds",
                                   "keep_files_seconds",
                                   "level",
                                   "tools",
                                   "revocations",
                                   "quota_bytes",
                                   "added_fields"}));
  ClusterConfig config{.id = TRY(ReadId(file))};
  config.generation = TRY(file.Count("generation", INT64_MAX)).value_or(0);
  config.level = static_cast<Level>(TRY(file.Count("level", UINT32_MAX)).value_or(std::to_underlying(kFirstLevel)));
  config.lease = TRY(Seconds(file, "lease_seconds", kLongestLease, config.lease));
  config.retention = {TRY(Seconds(file, "keep_ok_seconds", Retention::kLongest)),
                      TRY(Seconds(file, "keep_not_ok_seconds", Retention::kLongest))};
  config.retention.files = TRY(Seconds(file, "keep_files_seconds", Retention::kLongest));
  // A count is never 0, and here leaving it out means the default.
  const bool bin_is_for_ever = file.root()["keep_bin_seconds"].value<std::int64_t>() == 0;
  config.retention.bin =
      bin_is_for_ever ? 0s : TRY(Seconds(file, "keep_bin_seconds", Retention::kLongest, config.retention.bin));

  const toml::array& nodes = *TRY(List(file, "nodes"));
  config.inactive = TRY(InactiveNodes(file, nodes.size()));
  config.racks = TRY(ReadRacks(file, nodes.size()));
  config.tools = TRY(ReadTools(file));
  for (const auto& [key, field] : kUserTables) config.*field = TRY(ReadCountsByUser(file, key));
  DistinctAddresses addresses(file);
  for (const toml::node& value : nodes) {
    const bool removed = config.state(NodeId(config.nodes.size())) == NodeState::kRemoved;
    config.nodes.push_back(TRY(removed ? file.ToAddress(value) : addresses.Read(value)));
  }
  if (const toml::node* site = file.root().get("site_etcd")) {
    if (file.root().contains("etcd")) return file.Complain(site->source(), "give 'etcd' or 'site_etcd', but not both");
    config.site_etcd = TRY(ReadSiteEtcd(file, *site));
  } else {
    config.etcd = TRY(ReadMembers(file, nodes.size(), addresses));
  }
  TRY(ReadAddedFields(file, config));
  // A file that no command has changed may be edited, and has no checksum. But one wrong byte can turn a node's line
  // into a comment, and a node that knows of only two keeps only two copies.
  if (const toml::node* count = file.root().get("node_count"); count && count->value<std::size_t>() != nodes.size()) {
    return file.Complain(count->source(), fmt::format("'nodes' or 'node_count' is damaged; {}", kCopyAgain));
  }
  if (const toml::node* sum = file.root().get("checksum"); sum && sum->value<std::string>() != ChecksumOf(config)) {
    return file.Complain(
        sum->source(), fmt::format("'generation' is damaged, or another value is, or has been edited; {}", kCopyAgain));
  }
  return config;
}

std::string ClusterConfig::ToToml() const {
  std::string text = fmt::format("lease_seconds = {}\nnode_count = {}\nnodes = [\n", lease.count(), nodes.size());
  for (std::size_t i = 0; i < nodes.size(); ++i) text += fmt::format("  \"{}\",  # n{}\n", nodes[i].ToString(), i);
  text += fmt::format("]\ncluster_id = \"{}\"\n", ToString(id));
  for (const auto& [key, state] : kInactiveKeys) {
    std::vector<std::string> names;
    for (const NodeId node : NodesIn(state)) names.push_back(ToString(node));
    if (!names.empty()) text += fmt::format("{} = [\"{}\"]\n", key, fmt::join(names, "\", \""));
  }
  if (!racks.empty()) {
    text += "racks = [\n";
    for (std::uint32_t i = 0; i < nodes.size(); ++i) text += fmt::format("  \"{}\",  # n{}\n", rack(NodeId{i}), i);
    text += "]\n";
  }
  if (tools != ListedTools()) text += fmt::format("tools = \"{}\"\n", tools.ToString());
  for (const auto& [key, field] : kUserTables) {
    for (const auto& [user, count] : this->*field) text += fmt::format("{}.\"{}\" = {}\n", key, user, count);
  }
  const auto add_count = [&](std::string_view key, std::uint64_t count) {
    if (count != 0) text += fmt::format("{} = {}\n", key, count);
  };
  add_count("keep_ok_seconds", retention.ok.count());
  add_count("keep_not_ok_seconds", retention.not_ok.count());
  if (retention.bin != Retention().bin) text += fmt::format("keep_bin_seconds = {}\n", retention.bin.count());
  add_count("keep_files_seconds", retention.files.count());
  add_count("level", std::to_underlying(level));
  if (const ByteView added = unknown_fields.bytes(); !added.empty())
    text += fmt::format("added_fields = [{}]\n", fmt::join(added, ", "));
  add_count("generation", generation);
  if (generation != 0) text += fmt::format("checksum = \"{}\"\n", ChecksumOf(*this));
  if (site_etcd) text += SiteEtcdToml(*site_etcd);
  for (const auto& [node, client, peer] : etcd) {
    text += fmt::format("\n[[etcd]]\nnode = \"{}\"\nclient = \"{}\"\npeer = \"{}\"\n", ToString(node),
                        client.ToString(), peer.ToString());
  }
  return text;
}

void ClusterConfig::Adopt(ClusterConfig later) {
  later.site_etcd = std::move(site_etcd);
  *this = std::move(later);
}

ClusterConfig ClusterConfig::Shared() const {
  ClusterConfig shared = *this;
  shared.site_etcd.reset();
  return shared;
}

Result<> ClusterConfig::CheckLevel() const {
  if (OwnLevels().Contains(level)) return {};
  return Fail(ErrorKind::kBadInput, ErrorCode::kOtherLevel, "the cluster is at level {}, and Tine {} works at {}; {}",
              std::to_underlying(level), OwnRelease(), OwnLevels().ToString(),
              level > OwnLevels().newest ? "install the release that the other nodes run"
                                         : "first use a release in between, and its `tine cluster finish-upgrade`");
}

std::string ClusterConfig::Greeting() const { return ToString(id) + (site_etcd ? " under " + site_etcd->prefix : ""); }

std::optional<std::size_t> ClusterConfig::EtcdPosition(NodeId node) const {
  const auto member = std::ranges::find(etcd, node, &etcd::MemberAddress::node);
  if (member == etcd.end()) return std::nullopt;
  return member - etcd.begin();
}

bool ClusterConfig::PublishesRoster(NodeId node) const {
  if (!etcd.empty()) return EtcdPosition(node).has_value();
  // If they are all down, nobody learns who else is. So they are spread out, since neighbours tend to share a rack.
  constexpr std::size_t kPublishers = 8;
  std::vector<NodeId> active = NodesIn(NodeState::kActive);
  std::ranges::sort(active, {}, [&](NodeId one) { return std::pair(rack(one), one); });
  const std::size_t place = std::ranges::find(active, node) - active.begin();
  return place < active.size() && place * kPublishers % active.size() < kPublishers;
}

std::vector<NodeId> ClusterConfig::NodesIn(NodeState wanted) const {
  std::vector<NodeId> found;
  for (std::uint32_t id = 0; id < nodes.size(); ++id) {
    if (state(NodeId{id}) == wanted) found.push_back(NodeId{id});
  }
  return found;
}

std::vector<NodeId> ClusterConfig::Leaving() const {
  std::vector<NodeId> leaving;
  for (const auto& [node, state] : inactive) {
    if (state == NodeState::kDraining || EtcdPosition(node)) leaving.push_back(node);
  }
  return leaving;
}

std::vector<NodeId> ClusterConfig::AllNodes() const {
  std::vector<NodeId> all;
  std::ranges::merge(NodesIn(NodeState::kActive), NodesIn(NodeState::kDraining), std::back_inserter(all));
  return all;
}

Result<> ClusterConfig::CheckHas(NodeId node) const {
  if (std::to_underlying(node) < nodes.size() && state(node) != NodeState::kRemoved) return {};
  return Fail(ErrorKind::kBadInput, "the cluster has no node {}; see `tine cluster status`", ToString(node));
}

bool ClusterConfig::Valid() const {
  const auto is_racked = [&](const auto& one) {
    return std::to_underlying(one.first) < nodes.size() && IsRackName(one.second);
  };
  if (!std::ranges::all_of(racks, is_racked)) return false;
  for (const auto& [key, field] : kUserTables) {
    if (!std::ranges::all_of(this->*field, IsCountOfUser)) return false;
  }
  const auto is_seated = [&](const etcd::MemberAddress& member) {
    return std::to_underlying(member.node) < nodes.size();
  };
  const auto is_inactive = [&](const auto& node) {
    return std::to_underlying(node.first) < nodes.size() && node.second != NodeState::kActive;
  };
  return std::ranges::all_of(etcd, is_seated) && std::ranges::all_of(inactive, is_inactive) &&
         inactive.size() < nodes.size() && lease.count() > 0 && lease <= kLongestLease;
}

Result<NodeConfig> NodeConfig::Load(const fs::path& path) {
  const TomlFile file = TRY(TomlFile::Parse(path));
  const toml::table& root = file.root();
  TRY(file.CheckKeys(
      root, {"id", "listen", "data_dir", "slots", "memory_mib", "scrub_mib_per_second", "credentials", "cluster"}));
  const toml::node& listen = *TRY(file.Require(root, "listen"));

  NodeConfig config;
  config.listen = TRY(file.ToAddress(listen));
  if (!IsIpAddress(config.listen.host)) {
    return file.Complain(listen.source(), "listen at an IP address, such as 0.0.0.0");
  }
  config.data_dir = TRY(DataDir(file));
  config.credentials = TRY(file.Path("credentials", kCredentialsFolder));
  const NodeResources given{
      TRY(file.Count("slots", kMaxSlots)),
      TRY(file.Count("memory_mib", kMaxMemoryMebibytes)).transform([](auto mib) { return mib * kMebibyte; })};
  const Result<NodeResources> resources = given.OnThisHost();
  if (!resources) return file.Complain(root.source(), resources.error().message);
  config.slots = *resources->slots;
  config.memory_bytes = *resources->memory_bytes;
  if (const auto mib = TRY(file.Count("scrub_mib_per_second", kMaxScrubMebibytes))) {
    config.scrub_bytes_per_second = *mib * kMebibyte;
  }
  config.cluster_file = TRY(file.Path("cluster", kClusterFile));
  config.cluster = TRY(ClusterConfig::Load(config.cluster_file));
  const Result<ClusterConfig> saved = ClusterConfig::Load(config.data_dir / kClusterFile);
  if (saved && saved->id == config.cluster.id) config.cluster.Adopt(Latest(*saved, config.cluster));
  config.id = TRY(file.Node(root, "id", config.cluster.nodes.size()));
  return config;
}

Result<NodeResources> NodeResources::OnThisHost(unsigned nodes) const {
  const unsigned cores = AllowedCores();
  const std::uint64_t least_bytes = LeastMemoryBytes(slots.value_or(1));
  const std::uint64_t bytes =
      memory_bytes.value_or(std::max({AllowedMemoryBytes() / 2 / nodes, kMinDefaultMemoryBytes, least_bytes}));
  if (bytes < least_bytes) {
    return Fail(ErrorKind::kBadInput, "a node{} cannot stay within {} MiB of memory; give it at least {} MiB",
                slots ? fmt::format(" with {} slots", *slots) : "", bytes / kMebibyte, least_bytes / kMebibyte);
  }
  return NodeResources{slots.value_or(std::min((cores + nodes - 1) / nodes, MostSlotsWithin(bytes))), bytes};
}

HostPort ListenAddress(const HostPort& address) {
  if (IsIpAddress(address.host)) return address;
  return {address.host == "localhost" ? "127.0.0.1" : "0.0.0.0", address.port};
}

Result<> WriteNodeFile(const fs::path& file, NodeId id, const HostPort& listen, const fs::path& data_dir,
                       const NodeResources& resources) {
  const toml::table table{{"id", ToString(id)}, {"listen", listen.ToString()}, {"data_dir", data_dir.string()}};
  return WriteSmallFile(file, TextWithResources(table, resources));
}

Result<> UpdateNodeFile(const fs::path& file, const NodeResources& resources) {
  const std::string text = TextWithResources(TRY(TomlFile::Parse(file)).root(), resources);
  return ReadSmallFile(file) == text ? Result<>() : WriteSyncedFile(file, text);
}

Result<fs::path> DataDirIn(const fs::path& node_file) { return DataDir(TRY(TomlFile::Parse(node_file))); }

Result<ClientConfig> ClientConfig::Load(const fs::path& folder) {
  if (access((folder / kClusterFile).c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR)) {
    return Fail(ErrorKind::kBadInput,
                "there is no cluster in {0}; start one with `tine cluster up --cluster {0} --nodes N`",
                folder.string());
  }
  ClientConfig config;
  config.cluster = TRY(ClusterConfig::Load(folder / kClusterFile));
  config.credentials = TRY(Credentials::Load(folder / kCredentialsFolder));
  if (std::holds_alternative<NodeId>(config.credentials.identity())) {
    return Fail(ErrorKind::kBadInput, "{} is a node's folder; name the cluster's, or a user's", folder.string());
  }
  return config;
}

}  // namespace tine
