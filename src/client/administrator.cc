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
constexpr auto kRecoveryPatience = 90s;

template <class Request>
Result<typename Request::Reply> Ask(const ClientConfig& client, NodeId node, Request request) {
  const Deadline deadline = After(3s);
  ClientConnection connection =
      TRY(ClientConnection::Open(node, client.cluster.address(node), client.credentials, deadline));
  return DecodeReply<typename Request::Reply>(TRY(connection.Call(EncodeRequest(UserRequest(request)), deadline)));
}

Result<etcd::Candidate> FindSurvivor(const ClientConfig& client, std::span<const NodeReport> members) {
  std::vector<etcd::Candidate> candidates;
  for (const NodeReport& member : members) {
    if (member.state != NodeReport::State::kUp) continue;
    Result<etcd::Candidate> candidate = Ask(client, member.id, ShowCandidate());
    if (!candidate && candidate.error().kind == ErrorKind::kBadInput) return candidate;
    if (candidate) candidates.push_back(*std::move(candidate));
  }
  if (!candidates.empty()) return etcd::ChooseSurvivor(candidates, members.size());
  return Fail(ErrorKind::kAbort,
              "no node that runs a member of etcd answers and has a working disk; start at least one, on any machine "
              "that can take its address");
}

Result<std::optional<NodeId>> OverruleWitnesses(const ClientConfig& client) {
  // The weights can be read only once etcd is proved, for which this gives the nodes time.
  if (ClusterLink(client).Call(WeighUsers())) return std::nullopt;
  return TRY(ClusterLink(client).Call(RecoverEtcd()));
}

}  // namespace

Result<std::optional<NodeId>> RecoverCluster(const ClusterFolder& folder) {
  const ClientConfig client = TRY(ClientConfig::Load(folder.path()));
  if (client.cluster.etcd.empty()) return OverruleWitnesses(client);
  // This also gives members that have only just started the time to prove themselves.
  const Result<ClusterConfig> read = ClusterLink(client).Call(ReadConfig());
  if (!read && read.error().kind != ErrorKind::kUnavailable) return std::unexpected(read.error());
  if (read && HasTooFewSeats(*read) && !ClusterLink(client).Call(WeighUsers())) return OverruleWitnesses(client);

  std::vector<NodeId> members;
  for (const etcd::MemberAddress& member : client.cluster.etcd) members.push_back(member.node);
  Result<NodeId> ordered = Fail(ErrorKind::kUnavailable, "etcd has not finished starting over; try again");
  for (const Deadline give_up = After(kRecoveryPatience); !Passed(give_up);
       std::this_thread::sleep_for(kPollInterval)) {
    const std::vector<NodeReport> reports = Survey(folder, client, members);
    const auto is_ready = [](const NodeReport& report) { return report.status.ready; };
    // A quorum may be one member that the others cannot reach. But one that has only just formed must be left alone.
    if (read && !ordered && std::ranges::none_of(reports, is_ready)) return std::nullopt;
    const etcd::Candidate best = TRY(FindSurvivor(client, reports));
    if (best.state == etcd::Candidate::State::kVoting) {
      if (!ordered) return std::nullopt;
      if (is_ready(*std::ranges::find(reports, best.node, &NodeReport::id))) return *ordered;
    } else if (Result<NodeId> taken = Ask(client, best.node, RecoverEtcd()); taken || !ordered) {
      ordered = std::move(taken);
    }
  }
  return Fail(ErrorKind::kUnavailable, "etcd has not started over from the log of {}; see that node's own log",
              ToString(TRY(ordered)));
}

Result<> RefreshConfig(const ClusterFolder& folder, ClientConfig& client) {
  ClusterConfig latest = TRY(ClusterLink(client).Call(ReadConfig()));
  // etcd has gone back, and the nodes that heard of the last change are out of reach, or they would have put it back.
  if (latest.generation < client.cluster.generation) TRY(ClusterLink(client).Call(WriteConfig{client.cluster}));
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
      if (ready.contains(node)) continue;
      if (!unfit_.failed.contains(node)) return Fail(ErrorKind::kUnavailable, "{} is not ready yet", ToString(node));
      return Fail(ErrorKind::kUnavailable, "{} has failed (see `tine cluster status`); mend it, or remove it too",
                  ToString(node));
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
      return Change([&](ClusterConfig& next) { return ChangeOneSeat(next, ready, vacant_seats_, unfit_); });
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
  std::optional<std::size_t> vacant;
  unfit_ = {};
  for (const NodeReport& report : Survey(folder_, client_, nodes)) {
    if (report.status.ready && report.status.generation >= cluster().generation) ready.insert(report.id);
    if (report.status.health == "slow") unfit_.slow.insert(report.id);
    if (report.status.health == "failed") unfit_.failed.insert(report.id);
    if (ready.contains(report.id) && cluster().EtcdPosition(report.id)) {
      vacant = std::min(vacant.value_or(SIZE_MAX), report.status.vacant_seats);
    }
    if (!report.status.trouble.empty() && !cluster().inactive.contains(report.id)) {
      return Fail(ErrorKind::kAbort, "node {}: {}", ToString(report.id), report.status.trouble);
    }
  }
  vacant_seats_ = vacant.value_or(0);
  return ready;
}

}  // namespace tine
