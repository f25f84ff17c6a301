#include "client/administrator.h"

#include <thread>

#include "client/cluster_link.h"
#include "cluster/node_process.h"
#include "cluster/plan.h"
#include "cluster/survey.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 300ms;
constexpr auto kQuietTime = 2s;  // Between two reports, and before the first.

}  // namespace

Result<> RefreshConfig(const ClusterFolder& folder, ClientConfig& client) {
  ClusterConfig latest = TRY(ClusterLink(client).Call(ReadConfig()));
  if (latest.generation <= client.cluster.generation) return {};
  client.cluster.Adopt(std::move(latest));
  return folder.Update(client.cluster);
}

Result<Administrator> Administrator::Open(const ClusterFolder& folder, Report report) {
  ClientConfig client = TRY(ClientConfig::Load(folder.path()));
  TRY(RefreshConfig(folder, client));
  return Administrator(folder, std::move(client), std::move(report));
}

Result<std::vector<NodeId>> Administrator::Add(std::span<const HostPort> addresses, const NodeResources& resources,
                                               const std::filesystem::path& data_root) {
  std::vector<NodeId> nodes;
  TRY(Change([&](ClusterConfig& next) -> Result<> {
    for (const HostPort& address : addresses) nodes.push_back(TRY(AddNode(next, address)));
    for (std::size_t id = cluster().nodes.size(); id < next.nodes.size(); ++id) {
      TRY(folder_.AddNode(next, NodeId(id), resources, data_root));
    }
    return {};
  }));
  return nodes;
}

Result<> Administrator::AwaitReady(std::span<const NodeId> nodes) {
  return Persist([&]() -> Result<> {
    const std::set<NodeId> ready = TRY(Ready(nodes));
    for (const NodeId node : nodes) {
      if (!ready.contains(node)) return Fail(ErrorKind::kUnavailable, "{} is not ready yet", ToString(node));
    }
    return {};
  });
}

Result<> Administrator::SeatEtcd() {
  while (!IsWellSeated(cluster())) {
    const ClusterConfig before = cluster();
    TRY(Persist([&]() -> Result<> {
      // A write that seemed to fail may have been made.
      TRY(RefreshConfig(folder_, client_));
      if (cluster().generation != before.generation) return {};
      const std::set<NodeId> ready = TRY(Ready(cluster().AllNodes()));
      return Change([&](ClusterConfig& next) { return ChangeOneSeat(next, ready); });
    }));
    std::vector<NodeId> seated;
    for (const etcd::MemberAddress& member : cluster().etcd) {
      if (!before.EtcdPosition(member.node)) seated.push_back(member.node);
    }
    TRY(AwaitReady(seated));
    for (const NodeId node : seated) report_(fmt::format("{} now runs a member of etcd", ToString(node)));
  }
  return {};
}

Result<> Administrator::Drain(std::span<const NodeId> nodes) {
  TRY(Change([&](ClusterConfig& next) { return DrainNodes(next, nodes); }));
  return SeatEtcd();
}

Result<> Administrator::AwaitIdle(std::span<const NodeId> nodes) {
  // Some node may have been about to give them more, before it heard of the change.
  Deadline idle_enough = After(1s);
  return Persist([&]() -> Result<> {
    const auto [led, held] = TRY(ClusterLink(client_).Call(CountDuties{{nodes.begin(), nodes.end()}}));
    if (led + held > 0) idle_enough = After(1s);
    if (Passed(idle_enough)) return {};
    return Fail(ErrorKind::kUnavailable, "{} runs have yet to end, and {} to be copied elsewhere", led, held);
  });
}

Result<> Administrator::Resume(std::span<const NodeId> nodes) {
  TRY(Change([&](ClusterConfig& next) -> Result<> {
    for (const NodeId node : nodes) {
      TRY(next.CheckHas(node));
      next.inactive.erase(node);
    }
    return {};
  }));
  return SeatEtcd();
}

Result<> Administrator::Remove(std::span<const NodeId> nodes) {
  TRY(Change([&](ClusterConfig& next) -> Result<> {
    for (const NodeId node : nodes) next.inactive[node] = NodeState::kRemoved;
    return {};
  }));
  return KillNodeProcesses(folder_, nodes);
}

Result<> Administrator::Retain(const Retention& retention) {
  return Change([&](ClusterConfig& next) -> Result<> {
    next.retention = retention;
    return {};
  });
}

Result<> Administrator::Change(const std::function<Result<>(ClusterConfig&)>& change) {
  ClusterConfig next = cluster();
  TRY(change(next));
  if (next == cluster()) return {};
  ++next.generation;
  TRY(ClusterLink(client_).Call(WriteConfig{next}));
  client_.cluster = std::move(next);
  return folder_.Update(cluster());
}

Result<> Administrator::Persist(const std::function<Result<>()>& attempt) {
  std::string reported;
  for (Deadline quiet_until = After(kQuietTime);; std::this_thread::sleep_for(kPollInterval)) {
    const Result<> done = attempt();
    if (done || done.error().kind != ErrorKind::kUnavailable) return done;
    if (!Passed(quiet_until) || std::exchange(reported, done.error().message) == done.error().message) continue;
    report_("waiting: " + reported);
    quiet_until = After(kQuietTime);
  }
}

Result<std::set<NodeId>> Administrator::Ready(std::span<const NodeId> nodes) {
  std::set<NodeId> ready;
  for (const NodeReport& report : Survey(folder_, client_, nodes)) {
    if (report.status.ready && report.status.generation >= cluster().generation) ready.insert(report.id);
    if (!report.status.trouble.empty() && !cluster().inactive.contains(report.id)) {
      return Fail(ErrorKind::kAbort, "node {}: {}", ToString(report.id), report.status.trouble);
    }
  }
  return ready;
}

}  // namespace tine
