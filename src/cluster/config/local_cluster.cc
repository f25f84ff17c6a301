#include "cluster/config/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <random>
#include <thread>

#include "base/fd.h"
#include "base/process.h"
#include "base/small_file.h"
#include "cluster/config/data_folder.h"
#include "cluster/config/node_process.h"
#include "cluster/config/plan.h"
#include "cluster/config/survey.h"
#include "cluster/etcd/server_process.h"
#include "net/deadline.h"
#include "net/socket.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kLowestPort = 10'000;
constexpr unsigned kHighestPort = 30'000;  // Below those that the kernel hands out.
constexpr std::size_t kCrowd = 200;  // Among more busy nodes, an equal share of the host starves a member of etcd.
constexpr int kPlacementAttempts = 20;
constexpr std::chrono::seconds kWaitForProgress{60};
constexpr std::chrono::seconds kWaitForQuorum{10};
constexpr std::chrono::milliseconds kPollInterval{20};

// Held while a command starts or stops nodes.
Result<Fd> Lock(const ClusterFolder& folder) {
  TRY(MakePrivateFolder(folder.path() / "nodes"));  // Any account could lock one that it can read.
  Fd lock = TRY(Fd::Open(folder.path() / "nodes", O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX) != 0) return FailWithErrno("cannot lock " + folder.path().string());
  return lock;
}

Result<> CheckPortsAreFree(const ClusterConfig& cluster) {
  for (const HostPort& address : AddressesOf(cluster)) TRY(ListenOn(address));
  return {};
}

// With an address of its own, a cluster loses no port to another, even if both start at once or it is down for a while.
Result<ClusterConfig> PlanOnLoopback(unsigned nodes, const LocalClusterOptions& options) {
  std::random_device entropy;
  for (int attempt = 1;; ++attempt) {
    const std::string host = RandomLoopbackHost();
    const unsigned first_port = std::uniform_int_distribution(kLowestPort, kHighestPort - nodes)(entropy);
    std::vector<HostPort> addresses;
    addresses.reserve(nodes);
    for (unsigned i = 0; i < nodes; ++i) addresses.push_back({host, static_cast<std::uint16_t>(first_port + i)});
    ClusterConfig cluster = TRY(PlanCluster(std::move(addresses), options.site_etcd, options.racks));
    cluster.tools = options.tools;
    const Result<> free = CheckPortsAreFree(cluster);
    if (free) return cluster;
    if (attempt == kPlacementAttempts) return std::unexpected(free.error());
  }
}

// Otherwise the nodes would start, and wait for it in vain.
Result<> CheckReaches(const etcd::SiteEtcd& site) {
  const std::vector<Result<>> probes = site.Probe();
  if (std::ranges::any_of(probes, [](const Result<>& probe) { return probe.has_value(); })) return {};
  return Fail(ErrorKind::kUnavailable, "cannot use etcd at {}: {}; check its endpoints and TLS files",
              site.Urls().front(), probes.front().error().message);
}

Result<> Create(const ClusterFolder& folder, const LocalClusterOptions& options) {
  if (*options.nodes == 0 || *options.nodes > kMaxLocalNodes) {
    return Fail(ErrorKind::kBadInput, "a local cluster has from 1 to {} nodes", kMaxLocalNodes);
  }
  const NodeResources each = TRY(options.resources.OnThisHost(*options.nodes));
  if (options.site_etcd) TRY(CheckReaches(*options.site_etcd));
  ClusterConfig cluster = TRY(PlanOnLoopback(*options.nodes, options));
  cluster.id = NewClusterId();
  return folder.Create(cluster, each);
}

std::vector<NodeId> EtcdNodes(const ClusterConfig& cluster) {
  std::vector<NodeId> nodes;
  nodes.reserve(cluster.etcd.size());
  for (const etcd::MemberAddress& member : cluster.etcd) {
    if (cluster.CheckHas(member.node)) nodes.push_back(member.node);
  }
  return nodes;
}

// The node's own configuration, if that is later than `cluster`.
std::optional<ClusterConfig> SavedLater(const ClusterFolder& folder, ClusterConfig cluster, NodeId node) {
  const Result<NodeConfig> own = NodeConfig::Load(folder.node_file(node));
  if (!own || own->cluster.id != cluster.id || own->cluster.generation <= cluster.generation) return std::nullopt;
  cluster.Adopt(own->cluster);
  return cluster;
}

// A command that was interrupted may have told the nodes of a change, and not the folder. Returns whether it had.
bool CatchUp(const ClusterFolder& folder, ClusterConfig& cluster) {
  const std::uint64_t before = cluster.generation;
  for (const NodeId node : cluster.AllNodes()) cluster = SavedLater(folder, cluster, node).value_or(cluster);
  if (cluster.generation == before) return false;
  // If this fails, the next command that reaches the cluster sees to it.
  const Result<Fd> lock = folder.TryLockConfig();
  const Result<ClusterConfig> saved = ClusterConfig::Load(folder.path() / kClusterFile);
  if (lock && saved && saved->generation < cluster.generation) std::ignore = folder.Update(cluster);
  return true;
}

// Starts nodes and waits for them.
class Launcher {
 public:
  Launcher(const ClusterFolder& folder, const ClientConfig& client, const LocalClusterOptions& options)
      : folder_(folder), client_(client), options_(options) {}

  // Those of `nodes` that are not there.
  Result<> Start(std::vector<NodeId> nodes) {
    std::erase_if(nodes, [&](NodeId node) { return IsThere(folder_, node); });
    TRY(KillNodeProcesses(folder_, nodes));
    for (const NodeId node : nodes) {
      if (options_.resources.any()) {
        TRY(UpdateNodeFile(folder_.node_file(node), options_.resources));
      }
      // The administrator's own folder would know if the cluster had grown.
      if (NeedsFounding(client_.cluster, node)) TRY(FoundDataFolder(TRY(NodeConfig::Load(folder_.node_file(node)))));
      TRY(StartNodeProcess(folder_, node, options_.die_with_caller));
      if (client_.cluster.nodes.size() > kCrowd && client_.cluster.EtcdPosition(node)) FavourNodeProcess(folder_, node);
      started_.push_back(node);
    }
    return {};
  }

  enum class Until { kReady, kReadyOrWaiting };

  // Until all are ready, and know of each other; or one knows of a later configuration, which may have other nodes.
  // kAbort if etcd needs `tine cluster recover`.
  Result<> Await(const std::vector<NodeId>& nodes, Until until) const {
    std::map<NodeId, std::int64_t> ready;  // With the newest incarnation that each knew of.
    std::int64_t newest = 0;
    std::uint64_t generation = 0;  // The latest of any node. One that is behind judges by seats that have since moved.
    std::vector<NodeId> pending = nodes;
    std::size_t fewest_pending = pending.size();
    for (Deadline give_up = After(kWaitForProgress);; std::this_thread::sleep_for(kPollInterval)) {
      const std::vector<NodeReport> reports = TRY(Ask(pending));
      for (const NodeReport& report : reports) generation = std::max(generation, report.status.generation);
      for (const NodeReport& report : reports) {
        if (report.status.needs_recover && report.status.generation == generation)
          return Fail(ErrorKind::kAbort, "{}", report.status.waiting);
        if (report.status.generation > client_.cluster.generation && SavedLater(folder_, client_.cluster, report.id))
          return {};
        if (until == Until::kReadyOrWaiting && !report.status.waiting.empty()) return {};
        if (!report.status.ready) continue;
        // A node that restarts meanwhile must not set the others back, or we might never finish.
        if (ready.insert_or_assign(report.id, report.status.newest_incarnation).second) {
          newest = std::max(newest, report.status.newest_incarnation);
        }
      }
      pending = nodes;
      std::erase_if(pending, [&](NodeId node) { return ready.contains(node) && ready.at(node) >= newest; });
      if (pending.empty()) return {};
      if (pending.size() < fewest_pending) fewest_pending = pending.size(), give_up = After(kWaitForProgress);
      if (Passed(give_up)) return NotReady(pending.front());
    }
  }

  // Returns whether the node is ready. It need not be, but it must answer.
  Result<bool> AwaitRestart(NodeId node) const {
    const Deadline enough = After(kWaitForQuorum);
    for (const Deadline give_up = After(kWaitForProgress); !Passed(give_up);
         std::this_thread::sleep_for(kPollInterval)) {
      const NodeReport report = TRY(Ask({node}))[0];
      if (report.status.ready) return true;
      if (report.state == NodeReport::State::kUp &&
          (Passed(enough) || !MostOfEtcdIsRunning() || report.status.needs_recover))
        return false;
    }
    return NotReady(node);
  }

  void KillStarted() const { std::ignore = KillNodeProcesses(folder_, started_); }

 private:
  bool MostOfEtcdIsRunning() const {
    if (client_.cluster.site_etcd) return true;  // For all that we know.
    const auto running = [&](const etcd::MemberAddress& member) {
      return FindNodeProcess(folder_, member.node).value_or(NodeProcess()).state == NodeProcess::State::kRunning;
    };
    return std::cmp_greater(2 * std::ranges::count_if(client_.cluster.etcd, running), client_.cluster.etcd.size());
  }

  // Fails if waiting is of no use.
  Result<std::vector<NodeReport>> Ask(const std::vector<NodeId>& nodes) const {
    std::vector<NodeReport> reports = Survey(folder_, client_, nodes);
    for (const NodeReport& report : reports) {
      const std::string name = ToString(report.id);
      if (report.state == NodeReport::State::kDown) {
        return Fail(ErrorKind::kBadInput, "node {} did not start: {}", name, LastWords(folder_, report.id));
      }
      if (!report.status.trouble.empty()) {
        return Fail(ErrorKind::kUnavailable, "node {}: {}", name, report.status.trouble);
      }
      if (report.rejected()) return std::unexpected(*report.problem);
      if (report.state == NodeReport::State::kPaused && std::ranges::count(started_, report.id) == 0) {
        return Fail(ErrorKind::kUnavailable, "node {0} is paused; resume it, or use `tine cluster restart --node {0}`",
                    name);
      }
    }
    return reports;
  }

  std::unexpected<Error> NotReady(NodeId node) const {
    return Fail(ErrorKind::kUnavailable, "node {} is not ready after {} s: {}", ToString(node),
                kWaitForProgress.count(), LastWords(folder_, node));
  }

  const ClusterFolder& folder_;
  const ClientConfig& client_;
  const LocalClusterOptions options_;
  std::vector<NodeId> started_;
};

// etcd's nodes go first, so that a thousand others do not crowd it while it starts. But they may be waiting for those.
Result<> StartAll(Launcher& launcher, const ClusterFolder& folder, ClusterConfig& cluster) {
  do {
    TRY(launcher.Start(EtcdNodes(cluster)));
    TRY(launcher.Await(EtcdNodes(cluster), Launcher::Until::kReadyOrWaiting));
    TRY(launcher.Start(cluster.AllNodes()));
    TRY(launcher.Await(cluster.AllNodes(), Launcher::Until::kReady));
  } while (CatchUp(folder, cluster));
  return {};
}

}  // namespace

Result<> StartLocalCluster(const fs::path& path, const LocalClusterOptions& options) {
  TRY(options.resources.OnThisHost());
  const ClusterFolder folder(path);
  if (options.nodes) {
    const Result<> made = MakeSyncedFolder(folder.path());
    if (!made) return Fail(ErrorKind::kBadInput, "{}; name another folder", made.error().message);
  } else {
    TRY(ClientConfig::Load(path));
  }
  const Fd lock = TRY(Lock(folder));
  if (options.nodes && !folder.has_cluster()) TRY(Create(folder, options));

  ClientConfig client = TRY(ClientConfig::Load(path));
  if (const std::size_t nodes = client.cluster.AllNodes().size(); options.nodes.value_or(nodes) != nodes) {
    return Fail(ErrorKind::kBadInput, "the cluster in {0} has {1} nodes; use --nodes {1}, or another folder",
                path.string(), nodes);
  }
  const auto rack_of = [&](NodeId node) { return client.cluster.rack(node); };
  if (!options.racks.empty() && !std::ranges::equal(options.racks, client.cluster.AllNodes(), {}, {}, rack_of)) {
    return Fail(ErrorKind::kBadInput, "the cluster in {} has other racks; leave out --racks, or use another folder",
                path.string());
  }
  const std::optional<etcd::SiteEtcd>& site = client.cluster.site_etcd;
  if (options.site_etcd && (!site || site->Urls() != options.site_etcd->Urls())) {
    return Fail(ErrorKind::kBadInput, "the cluster in {} has another etcd; leave out --etcd, or use another folder",
                path.string());
  }
  if (site) TRY(CheckReaches(*site));
  Launcher launcher(folder, client, options);
  const Result<> started = StartAll(launcher, folder, client.cluster);
  // Then the nodes still give out what they keep, and `tine cluster recover` needs them.
  const bool needs_recover = !started && started.error().kind == ErrorKind::kAbort;
  if (needs_recover) TRY(launcher.Start(client.cluster.AllNodes()));
  if (!started && !needs_recover) launcher.KillStarted();
  return started;
}

Result<bool> RestartLocalNode(const fs::path& path, NodeId node) {
  const ClusterFolder folder(path);
  const ClientConfig client = TRY(ClientConfig::Load(path));
  TRY(client.cluster.CheckHas(node));
  Launcher launcher(folder, client, {});
  {
    const Fd lock = TRY(Lock(folder));
    TRY(KillNodeProcesses(folder, {&node, 1}));
    TRY(launcher.Start({node}));
  }
  return launcher.AwaitRestart(node);
}

Result<std::vector<HostPort>> FreeLocalAddresses(const ClusterConfig& cluster, unsigned count) {
  std::vector<HostPort> addresses;
  for (HostPort next = *AddressesOf(cluster).rbegin(); addresses.size() < count;) {
    if (++next.port == 0) return Fail(ErrorKind::kBadInput, "no port is left on {}", next.host);
    if (ListenOn(next)) addresses.push_back(next);
  }
  return addresses;
}

void SaveLocalTasks(const fs::path& path) {
  constexpr std::chrono::seconds kLongestSaving{11};  // A node gives up after ten.
  const ClusterFolder folder(path);
  const Result<ClientConfig> client = ClientConfig::Load(path);
  if (!client) return;
  std::vector<NodeId> nodes = folder.ListNodes();
  std::erase_if(nodes, [&](NodeId node) { return !IsThere(folder, node); });
  const std::vector<NodeReport> reports = Survey(folder, *client, nodes);
  if (std::ranges::none_of(reports, [](const NodeReport& report) { return report.status.has_runs; })) return;
  std::vector<Process> stopping;
  for (const NodeReport& report : reports) {
    auto process = report.state == NodeReport::State::kUp && report.pid ? Process::Find(*report.pid) : std::nullopt;
    if (process) stopping.emplace_back(*std::move(process)).Signal(SIGTERM);
  }
  const Deadline give_up = After(kLongestSaving);
  while (!Passed(give_up) && !std::ranges::all_of(stopping, &Process::ended))
    std::this_thread::sleep_for(kPollInterval);
}

Result<> StopLocalCluster(const fs::path& path) {
  const ClusterFolder folder(path);
  // Not by cluster.toml: a cluster can be stopped even when its configuration has been spoilt.
  const std::vector<NodeId> nodes = folder.ListNodes();
  if (nodes.empty()) return Fail(ErrorKind::kBadInput, "there is no local cluster in {}", path.string());
  const Fd lock = TRY(Lock(folder));
  TRY(KillNodeProcesses(folder, nodes));
  for (const NodeId node : nodes) {
    if (const auto data_dir = DataDirIn(folder.node_file(node))) etcd::ReleaseUnusedSpace(*data_dir / kEtcdFolder);
  }
  return {};
}

}  // namespace tine
