#include <arpa/inet.h>
#include <iostream>
#include <random>

#include "base/error_code.h"
#include "cluster/config/data_folder.h"
#include "cluster/config/local_cluster.h"
#include "cluster/config/plan.h"
#include "cluster/config/survey.h"
#include "net/authority.h"
#include "tools/cli/command_line.h"
#include "tools/client/administrator.h"
#include "tools/client/cluster_link.h"
#include "tools/report/json.h"

namespace tine {
namespace {

constexpr std::uint16_t kDefaultPort = 7420;
constexpr std::chrono::seconds kCountingTime{3};

// The flags of all the commands.
struct Flags {
  std::string folder;
  std::optional<unsigned> nodes;
  NodeResources resources;
  std::string node;
  bool json = false;
  bool kill = false;
  std::vector<std::string> hosts;
  std::vector<std::string> racks;
  std::uint16_t port = kDefaultPort;
  std::string data_dir;
  std::string cluster_id;
  std::vector<std::string> users;
  Groups groups;
  std::string pool;
  std::uint32_t pool_size = 1000;
  std::uint32_t weight = 0;
  std::vector<std::string> etcd_urls;
  etcd::SiteEtcd site{.prefix = "/tine/"};
};

bool IsLoopback(const HostPort& address) {
  in_addr number{};
  if (inet_pton(AF_INET, address.host.c_str(), &number) == 1) return ntohl(number.s_addr) >> 24 == IN_LOOPBACKNET;
  return address.host == "localhost" || address.host == "::1";
}

Result<std::optional<etcd::SiteEtcd>> SiteEtcdOf(const Flags& flags) {
  if (flags.etcd_urls.empty()) return std::nullopt;
  etcd::SiteEtcd site = flags.site;
  TRY(site.SetEndpoints(flags.etcd_urls));
  if (site.cert_file.empty() && !std::ranges::all_of(site.endpoints, IsLoopback)) {
    return Fail(ErrorKind::kBadInput,
                "anybody who reaches an etcd that asks for no certificate could delete runs; use https:// with "
                "--etcd-cert and --etcd-key, or leave out --etcd");
  }
  for (std::string* file : {&site.ca_file, &site.cert_file, &site.key_file}) {
    if (file->empty()) continue;
    std::error_code error;
    const std::filesystem::path whole = std::filesystem::absolute(*file, error);
    if (error) return Fail(ErrorKind::kBadInput, "cannot find {}: {}", *file, error.message());
    *file = whole;
  }
  // Two clusters that shared keys would take each other's nodes for their own, so no choice of prefixes can cause that.
  std::random_device entropy;
  site.prefix += fmt::format("{}{:08x}{:08x}/", site.prefix.ends_with('/') ? "" : "/", entropy(), entropy());
  return site;
}

void AddSiteEtcdOptions(CLI::App& command, Flags& flags) {
  CLI::Option* urls = command.add_option("--etcd", flags.etcd_urls, "Use the site's etcd, and run no members of one")
                          ->delimiter(',')
                          ->type_name("URL,...");
  const auto add = [&](const char* name, std::string& value, const char* type, const char* description) {
    command.add_option(name, value, description)->type_name(type)->needs(urls);
  };
  add("--etcd-prefix", flags.site.prefix, "TEXT",
      "The cluster's keys go in a new folder below this; by default /tine/");
  add("--etcd-cacert", flags.site.ca_file, "FILE", "Who certifies that etcd; by default, the host's authorities");
  add("--etcd-cert", flags.site.cert_file, "FILE",
      "The nodes' certificate for it. Each file must be there on every host");
  add("--etcd-key", flags.site.key_file, "FILE", "The key of that certificate");
}

// As seen from this host, which may lack the nodes' TLS files.
Json SiteEtcdJson(const etcd::SiteEtcd& site) {
  Json endpoints = Json::array();
  for (const Result<>& probe : site.Probe()) {
    endpoints.push_back(
        {{"url", site.Urls()[endpoints.size()]}, {"problem", probe ? Json() : Json(probe.error().message)}});
  }
  return {{"prefix", site.prefix}, {"endpoints", endpoints}};
}

void PrintSiteEtcd(const etcd::SiteEtcd& site) {
  std::cout << fmt::format("\netcd is the site's, under {}\n", site.prefix);
  for (std::size_t i = 0; const Result<>& probe : site.Probe()) {
    std::cout << fmt::format("      {}: {}\n", site.Urls()[i++],
                             probe ? "answers" : "from here, " + probe.error().message);
  }
}

Result<> Up(const Flags& flags) {
  TRY(StartLocalCluster(
      flags.folder,
      {.nodes = flags.nodes, .resources = flags.resources, .site_etcd = TRY(SiteEtcdOf(flags)), .racks = flags.racks}));
  std::cerr << fmt::format("the cluster is up; use it with --cluster {}\n", flags.folder);
  return {};
}

Result<> Restart(const Flags& flags) {
  if (!TRY(RestartLocalNode(flags.folder, TRY(ParseNodeName(flags.node))))) {
    std::cerr << fmt::format("{} is running, but takes no jobs until etcd has a quorum\n", flags.node);
  }
  return {};
}

Result<> Recover(const Flags& flags) {
  const std::optional<NodeId> survivor = TRY(RecoverCluster(ClusterFolder(flags.folder)));
  if (!survivor) {
    std::cerr << "etcd has a quorum, so there is nothing to recover\n";
    return {};
  }
  std::cerr << fmt::format(
      "{}. It takes new jobs unless the nodes that are away could go on with the old etcd. Runs that were under way "
      "are not run again: once "
      "every node is up or removed, each has its result put back, or is aborted\n"
      "start the nodes that are down, or use `tine cluster remove --force` on them\n",
      TRY(ClientConfig::Load(flags.folder)).cluster.site_etcd
          ? "the cluster goes on as if etcd had gone back"
          : "etcd has started over from the log of " + ToString(*survivor));
  return {};
}

Result<> Down(const Flags& flags) {
  if (!flags.kill) SaveLocalTasks(flags.folder);
  return StopLocalCluster(flags.folder);
}

std::string_view Name(NodeReport::State state) {
  return state == NodeReport::State::kUp ? "up" : state == NodeReport::State::kDown ? "down" : "unresponsive";
}

// Of the first node that is fit to say. Nothing if none can tell in time.
template <class Request>
std::optional<typename Request::Reply> AskOne(const ClientConfig& client, const std::vector<NodeReport>& reports,
                                              const Request& request) {
  const auto asked = std::ranges::find_if(
      reports, [](const NodeReport& one) { return one.status.ready && one.status.health == "ok"; });
  if (asked == reports.end()) return std::nullopt;
  const Deadline deadline = After(kCountingTime);
  const auto reply = [&]() -> Result<typename Request::Reply> {
    auto connection =
        TRY(ClientConnection::Open(asked->id, client.cluster.address(asked->id), client.credentials, deadline));
    return DecodeReply<typename Request::Reply>(TRY(connection.Call(EncodeRequest(UserRequest(request)), deadline)));
  }();
  return reply ? std::optional(*reply) : std::nullopt;
}

std::optional<std::uint64_t> AskForShortRuns(const ClientConfig& client, const std::vector<NodeReport>& reports) {
  CountShortRuns request;
  for (const NodeReport& report : reports) {
    if (report.state != NodeReport::State::kUp || report.status.health == "failed") request.absent.push_back(report.id);
  }
  return AskOne(client, reports, request);
}

Json TransientsJson(const etcd::Transients& transients) {
  Json nodes = Json::array();
  for (const auto& [id, node] : transients) {
    nodes.push_back(
        {{"id", ToString(id)}, {"pool", node.pool.name}, {"address", node.address.ToString()}, {"slots", node.slots}});
  }
  return nodes;
}

void PrintPools(const etcd::Transients& transients) {
  std::map<std::string, std::pair<std::size_t, std::uint64_t>> pools;
  for (const auto& [id, node] : transients) {
    ++pools[node.pool.name].first;
    pools[node.pool.name].second += node.slots;
  }
  for (const auto& [name, counts] : pools) {
    std::cout << fmt::format("transient nodes of the pool {}: {}; slots: {}\n", name, counts.first, counts.second);
  }
}

Json LevelsJson(const NodeReport& report) {
  if (report.state != NodeReport::State::kUp) return {};
  return {{"oldest", std::to_underlying(report.status.levels.oldest)},
          {"newest", std::to_underlying(report.status.levels.newest)}};
}

void PrintLevel(const ClusterConfig& cluster, const std::vector<NodeReport>& reports) {
  std::map<std::string, std::size_t> releases;
  bool can_rise = true;
  for (const NodeReport& report : reports) {
    if (report.state != NodeReport::State::kUp) continue;
    ++releases[report.status.release];
    can_rise &= report.status.levels.newest > cluster.level;
  }
  std::cout << fmt::format("level {}", std::to_underlying(cluster.level));
  for (const auto& [release, nodes] : releases)
    std::cout << fmt::format("; Tine {} on {} of {} nodes", release, nodes, reports.size());
  std::cout << (can_rise && !releases.empty() ? "; `tine cluster finish-upgrade` raises the level\n" : "\n");
}

void PrintJson(const ClusterFolder& folder, const ClusterConfig& cluster, const std::vector<NodeReport>& reports,
               std::optional<std::uint64_t> short_runs, const std::optional<etcd::Transients>& transients) {
  Json nodes = Json::array();
  for (const NodeReport& report : reports) {
    const Result<std::filesystem::path> data_dir = DataDirIn(folder.node_file(report.id));
    nodes.push_back({{"id", ToString(report.id)},
                     {"state", Name(report.state)},
                     {"ready", report.status.ready},
                     {"health", report.state == NodeReport::State::kUp ? Json(report.status.health) : Json()},
                     {"health_reason", report.status.health_reason},
                     {"waiting", report.status.waiting.empty() ? Json() : Json(report.status.waiting)},
                     {"draining", cluster.state(report.id) == NodeState::kDraining},
                     {"release", report.state == NodeReport::State::kUp ? Json(report.status.release) : Json()},
                     {"levels", LevelsJson(report)},
                     {"pid", report.pid ? Json(*report.pid) : Json()},
                     {"address", cluster.address(report.id).ToString()},
                     {"rack", cluster.racks.contains(report.id) ? Json(cluster.rack(report.id)) : Json()},
                     {"data_dir", data_dir ? Json(data_dir->string()) : Json()},
                     {"bytes_sent", report.status.bytes_sent},
                     {"bytes_received", report.status.bytes_received},
                     {"messages_sent", report.status.messages_sent},
                     {"messages_received", report.status.messages_received},
                     {"connections", report.status.connections},
                     {"memory_bytes", report.status.memory_bytes},
                     {"peak_memory_bytes", report.status.peak_memory_bytes},
                     {"etcd", cluster.EtcdPosition(report.id).has_value()}});
  }
  std::cout << Dump({{"nodes", nodes},
                     {"transient_nodes", transients ? TransientsJson(*transients) : Json()},
                     {"level", std::to_underlying(cluster.level)},
                     {"runs_short_of_copies", short_runs ? Json(*short_runs) : Json()},
                     {"site_etcd", cluster.site_etcd ? SiteEtcdJson(*cluster.site_etcd) : Json()}});
}

void PrintTable(const ClusterConfig& cluster, const std::vector<NodeReport>& reports) {
  const auto print_row = [](const auto&... cells) {
    std::cout << fmt::format("{:<6}{:<15}{:<9}{:<24}{:<6}{:>14}{:>16}\n", cells...);
  };
  print_row("NODE", "STATE", "PID", "ADDRESS", "ETCD", "BYTES SENT", "BYTES RECEIVED");
  for (const NodeReport& report : reports) {
    const bool waiting = report.state == NodeReport::State::kUp && !report.status.ready;
    print_row(ToString(report.id), waiting ? "up, not ready" : Name(report.state),
              report.pid ? std::to_string(*report.pid) : "-", cluster.address(report.id).ToString(),
              cluster.EtcdPosition(report.id) ? "yes" : "", report.status.bytes_sent, report.status.bytes_received);
    if (cluster.state(report.id) == NodeState::kDraining) std::cout << "      draining\n";
    if (!report.status.health_reason.empty()) {
      std::cout << fmt::format("      {}: {}\n", report.status.health, report.status.health_reason);
    }
    if (!report.status.waiting.empty()) std::cout << fmt::format("      {}\n", report.status.waiting);
    if (!report.status.trouble.empty()) std::cout << fmt::format("      {}\n", report.status.trouble);
    if (report.problem && report.problem->code == ErrorCode::kOtherLevel)
      std::cout << fmt::format("      {}\n", report.problem->message);
  }
  PrintLevel(cluster, reports);
  if (cluster.site_etcd) PrintSiteEtcd(*cluster.site_etcd);
}

Result<> Status(const Flags& flags) {
  const ClusterFolder folder(flags.folder);
  ClientConfig client = TRY(ClientConfig::Load(flags.folder));
  std::vector<NodeReport> reports = Survey(folder, client, client.cluster.AllNodes());
  if (std::ranges::any_of(reports,
                          [&](const auto& report) { return report.status.generation > client.cluster.generation; })) {
    std::ignore = RefreshConfig(folder, client);  // The folder may be read-only.
    reports = Survey(folder, client, client.cluster.AllNodes());
  }
  const auto rejected = std::ranges::find_if(reports, &NodeReport::rejected);
  if (rejected != reports.end() && std::ranges::count(reports, NodeReport::State::kUp, &NodeReport::state) == 0) {
    return std::unexpected(*rejected->problem);
  }
  const std::optional<std::uint64_t> short_runs = AskForShortRuns(client, reports);
  const std::optional<etcd::Transients> transients = AskOne(client, reports, ListTransients());
  if (flags.json) {
    PrintJson(folder, client.cluster, reports, short_runs, transients);
    return {};
  }
  PrintTable(client.cluster, reports);
  if (transients) PrintPools(*transients);
  std::cout << fmt::format("runs short of copies: {}\n", short_runs ? std::to_string(*short_runs) : "unknown");
  if (std::ranges::count(reports, NodeReport::State::kUp, &NodeReport::state) > 0) return {};
  return Fail(ErrorKind::kUnavailable, "no node is up");
}

Result<> IssueToUsers(const Flags& flags) {
  const ClusterFolder folder(flags.folder);
  for (const std::string& user : flags.users) {
    const std::optional<User> earlier = folder.FindUser(user);
    TRY(folder.AddUser(user, flags.groups));
    const auto is_kept = [&](const std::string& group) { return std::ranges::count(flags.groups, group) > 0; };
    if (earlier && !std::ranges::all_of(earlier->groups, is_kept) &&
        !IsRevoked(*earlier, TRY(ClientConfig::Load(flags.folder)).cluster.revocations)) {
      std::cerr << fmt::format(
          "the earlier credential of {} keeps its groups; to end it, `revoke` and add them again\n", user);
    }
    std::cerr << fmt::format("give {} to {}, for use with --cluster\n", folder.user_folder(user).string(), user);
  }
  return {};
}

Result<> AddUsers(const Flags& flags) {
  // That brings the folder's revocations up to date. Users may also be added before any node runs.
  std::ignore = Administrator::Open(ClusterFolder(flags.folder), [](const std::string& /*line*/) {});
  return IssueToUsers(flags);
}

Result<> AddPool(const Flags& flags) {
  const ClusterFolder folder(flags.folder);
  std::ignore = Administrator::Open(folder, [](const std::string& /*line*/) {});  // As for a user.
  TRY(folder.AddPool(flags.pool, flags.pool_size));
  std::cerr << fmt::format(
      "copy {} to each host that is to lend its slots, and there run `tine node --transient FOLDER`\n",
      folder.user_folder(flags.pool).string());
  return {};
}

Result<> Weigh(const Flags& flags) {
  WeighUsers request;
  for (const std::string& user : flags.users) request.changes[user] = flags.weight;
  ClusterLink link(TRY(ClientConfig::Load(flags.folder)));
  if (!request.changes.empty()) request.seen = TRY(link.Call(ReadWeightsRevision()));
  const Weights weights = TRY(link.Call(request));
  if (flags.json) {
    std::cout << Dump(weights);
    return {};
  }
  std::cout << "WEIGHT  USER\n";
  for (const auto& [user, weight] : weights) std::cout << fmt::format("{:>6}  {}\n", weight, user);
  std::cout << fmt::format("{:>6}  (everybody else)\n", WeightTable::kDefault);
  return {};
}

Result<> Init(const Flags& flags) {
  std::vector<HostPort> nodes;
  nodes.reserve(flags.hosts.size());
  for (const std::string& host : flags.hosts) nodes.push_back(TRY(HostPort::Parse(host, flags.port)));
  for (const std::string& user : flags.users) TRY(Authority::CheckUserName(user));
  const ClusterFolder folder(flags.folder);
  TRY(flags.resources.OnThisHost());
  ClusterConfig cluster = TRY(PlanCluster(nodes, TRY(SiteEtcdOf(flags)), flags.racks));
  const std::optional<ClusterId> id = flags.cluster_id.empty() ? NewClusterId() : ParseClusterId(flags.cluster_id);
  if (!id) return Fail(ErrorKind::kBadInput, "'{}' is not a cluster's id; see its cluster.toml", flags.cluster_id);
  cluster.id = *id;
  TRY(folder.Create(cluster, flags.resources, flags.data_dir));
  std::cerr << fmt::format("copy {} to {}, and so on, and on each host run `tine node --config FOLDER/node.toml`\n",
                           folder.node_folder(NodeId{0}).string(), nodes[0].host);
  if (NeedsFounding(cluster, NodeId{0})) {
    std::cerr << fmt::format("on {}, first run that once with --found\n", nodes[0].host);
  }
  return IssueToUsers(flags);
}

}  // namespace

void AddClusterCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.root().add_subcommand("cluster", "Set up, start, inspect and stop a cluster");
  const auto flags = std::make_shared<Flags>();
  const auto add = [&](const char* name, const char* description, Result<> (*act)(const Flags&)) -> CLI::App& {
    CLI::App& command = command_line.Add(group, name, description, [flags, act]() -> Result<ExitCode> {
      TRY(act(*flags));
      return ExitCode::kOk;
    });
    AddClusterOption(command, flags->folder)->required(flags->folder.empty());
    return command;
  };
  const auto add_racks = [&](CLI::App& command) {
    command.add_option("--racks", flags->racks, "The rack of each node, in order; copies go to different ones")
        ->delimiter(',')
        ->type_name("RACK,...");
  };
  const auto add_users = [&](CLI::App& command) {
    return command.add_option("--user", flags->users, "Who gets a credential")->delimiter(',')->type_name("NAME");
  };

  CLI::App& up = add("up", "Start a cluster on this host, or resume one", Up);
  AddNodesOption(up, flags->nodes, "How many nodes; needed for a new cluster");
  AddResourceOptions(up, flags->resources);
  add_racks(up);
  AddSiteEtcdOptions(up, *flags);

  add("status", "Show each node's state", Status).add_flag("--json", flags->json, "Write JSON");
  add("restart", "Start a local node again, killing it if it is there", Restart)
      .add_option("--node", flags->node, "Which, such as n3")
      ->type_name("ID")
      ->required();
  add("recover", "Go on without proof that etcd has forgotten nothing, when members are lost for good", Recover);
  // --kill saves 2 to 10 s. It is off because running tasks then lose work. Give it when their jobs are not wanted, or
  // to try a crash. See journal/preemption.md.
  add("down", "Stop a local cluster, and keep its data", Down)
      .add_flag("--kill", flags->kill, "Do not let the nodes save their running tasks first");

  CLI::App& init = add("init", "Write the configuration and credentials for real hosts", Init);
  init.add_option("--hosts", flags->hosts, "One for each node")
      ->delimiter(',')
      ->type_name("HOST[:PORT],...")
      ->required();
  init.add_option("--port", flags->port, "For a host without one; etcd takes the next two")
      ->check(CLI::Range(1, 65533))
      ->capture_default_str();
  init.add_option("--data-dir", flags->data_dir, "Node n3 keeps its data in DIR/n3; by default, beside its node.toml")
      ->type_name("DIR");
  // For tine-slurm, whose cluster has other hosts in each allocation.
  init.add_option("--cluster-id", flags->cluster_id)->group("");
  AddResourceOptions(init, flags->resources);
  add_racks(init);
  AddSiteEtcdOptions(init, *flags);
  add_users(init);

  CLI::App& add_user = add("add-user", "Issue a credential for another user", AddUsers);
  add_users(add_user)->required();
  add_user.add_option("--group", flags->groups, "A group's members can read each other's runs")
      ->delimiter(',')
      ->type_name("GROUP,...");

  CLI::App& add_pool = add("add-pool", "Issue a credential with which transient nodes join by themselves", AddPool);
  add_pool.add_option("--pool", flags->pool, "Its name, by which `revoke --user` ends it")
      ->type_name("NAME")
      ->required();
  add_pool.add_option("--size", flags->pool_size, "How many of its nodes may run at once")
      ->check(CLI::Range(1U, Pool::kMostNodes))
      ->capture_default_str();

  CLI::App& weights =
      add("weights", "Show the users' shares of a busy cluster, or set some for their later runs", Weigh);
  CLI::Option* weight = weights.add_option("--weight", flags->weight, "A user of weight 3 gets three times the slots");
  weight->check(CLI::Range(1U, WeightTable::kMax))->needs(add_users(weights)->description("Whose")->needs(weight));
  weights.add_flag("--json", flags->json, "Write JSON");
}

}  // namespace tine
