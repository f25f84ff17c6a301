#include "tools/client/administrator.h"

#include <ranges>
#include <thread>

#include "base/worker_pool.h"
#include "cluster/catalog/census.h"
#include "cluster/config/node_process.h"
#include "cluster/config/plan.h"
#include "cluster/config/survey.h"
#include "net/authority.h"
#include "tools/client/cluster_link.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 300ms;
constexpr auto kQuietTime = 2s;  // Between two reports, and before the first.
constexpr auto kRecoveryPatience = 90s;
constexpr auto kPatienceWithUnheard = 45s;

template <class Request>
Result<typename Request::Reply> Ask(const ClientConfig& client, NodeId node, Request request) {
  const Deadline deadline = After(3s);
  ClientConnection connection =
      TRY(ClientConnection::Open(node, client.cluster.address(node), client.credentials, deadline));
  return DecodeReply<typename Request::Reply>(TRY(connection.Call(EncodeRequest(UserRequest(request)), deadline)));
}

// The nodes move seats by themselves, so the folder may not know who has them; and without etcd it cannot be told.
std::vector<NodeId> FindMembers(const ClusterFolder& folder, const ClientConfig& client) {
  const std::vector<NodeReport> reports = Survey(folder, client, client.cluster.AllNodes());
  std::uint64_t latest = client.cluster.generation;
  for (const NodeReport& report : reports) latest = std::max(latest, report.status.generation);
  std::vector<NodeId> members;
  for (const NodeReport& report : reports) {
    const bool is_member = latest == client.cluster.generation
                               ? client.cluster.EtcdPosition(report.id).has_value()
                               : report.status.generation == latest && Ask(client, report.id, ShowCandidate());
    if (is_member) members.push_back(report.id);
  }
  return members;
}

Result<etcd::Candidate> FindSurvivor(const ClientConfig& client, std::span<const NodeReport> members) {
  std::vector<etcd::Candidate> candidates;
  for (const NodeReport& member : members) {
    if (member.state != NodeReport::State::kUp) continue;
    Result<etcd::Candidate> candidate = Ask(client, member.id, ShowCandidate());
    if (!candidate && candidate.error().kind == ErrorKind::kBadInput) return candidate;
    if (candidate) candidates.push_back(*std::move(candidate));
  }
  if (!candidates.empty()) return etcd::ChooseSurvivor(candidates, client.cluster.etcd.size());
  return Fail(ErrorKind::kAbort,
              "no node that runs a member of etcd answers and has a working disk; start at least one, on any machine "
              "that can take its address");
}

Result<std::optional<NodeId>> OverruleWitnesses(const ClientConfig& client) {
  // The weights can be read only once etcd is proved, for which this gives the nodes time.
  if (ClusterLink(client).Call(ReadWeightsRevision())) return std::nullopt;
  return TRY(ClusterLink(client).Call(RecoverEtcd()));
}

// Until a command has changed it, the file has no checksum. So there is no telling which of the two is right.
Result<> CheckAgree(const ClusterFolder& folder, const ClusterConfig& own, NodeId node, const ClusterConfig& nodes) {
  const std::string file = folder.path() / kClusterFile;
  if (own.id != nodes.id) {
    return Fail(ErrorKind::kBadInput,
                "{} describes another cluster than {} is in; if that folder was made for new credentials, copy its "
                "authority and credentials into the cluster's own folder, and use that",
                file, ToString(node));
  }
  if (own.generation != 0 || nodes.generation != 0 || own.Shared() == nodes) return {};
  return Fail(ErrorKind::kBadInput,
              "{0} differs from the one that {1} started with; mend whichever is damaged or was not edited, and "
              "restart {1} if it was that one",
              file, ToString(node));
}

// With the folder's lock held.
Result<> RefreshLocked(const ClusterFolder& folder, ClientConfig& client) {
  ClusterConfig own = TRY(ClusterConfig::Load(folder.path() / kClusterFile));
  const ClusterConfig saved = own;
  if (own.generation >= client.cluster.generation) client.cluster = std::move(own);
  ClusterLink link(client);
  ClusterConfig latest = TRY(link.Call(ReadConfig()));
  TRY(CheckAgree(folder, client.cluster, link.node(), latest));
  // etcd has gone back, and the nodes that heard of the last change are out of reach, or they would have put it back.
  if (latest.generation < client.cluster.generation) {
    TRY(link.Call(WriteConfig{client.cluster}));
  } else {
    client.cluster.Adopt(std::move(latest));
  }
  return client.cluster == saved ? Result<>() : folder.Update(client.cluster);
}

// As far as any node can say.
std::set<NodeId> LackRoomForSeat(const ClientConfig& client) {
  std::set<NodeId> nodes;
  for (const SurveyedNode& node : ClusterLink(client).Call(SurveyNodes()).value_or(SurveyNodes::Reply())) {
    if (node.load && node.load->free_disk_bytes < kSeatBytes) nodes.insert(node.id);
  }
  return nodes;
}

Result<> CheckAreDraining(const ClusterConfig& cluster, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    if (cluster.state(node) != NodeState::kActive) continue;
    return Fail(ErrorKind::kBadInput, "someone else has just resumed {}; run the command again if you still mean it",
                ToString(node));
  }
  return {};
}

Result<> CheckMayLimit(const ClusterConfig& cluster, std::span<const std::string> users) {
  for (const std::string& user : users) TRY(Authority::CheckUserName(user));
  return CheckHasOwners(cluster.level);
}

// One that does not answer may be gone already. One of 0.7.0 names no levels.
Result<> CheckTransientsHave(const ClientConfig& client, Level level) {
  constexpr std::chrono::seconds kPatienceWithTransient{3};
  constexpr std::size_t kAskedAtOnce = 64;
  const etcd::Transients listed = TRY(ClusterLink(client).Call(ListTransients()));
  const std::vector<std::pair<NodeId, etcd::Transient>> transients(listed.begin(), listed.end());
  std::vector<Result<>> checked(transients.size());
  ForEachInParallel(transients.size(), kAskedAtOnce, [&](std::size_t i) {
    const auto& [node, transient] = transients[i];
    const Deadline deadline = After(kPatienceWithTransient);
    Result<ClientConnection> opened = ClientConnection::Open(node, transient.address, client.credentials, deadline);
    const Result<NodeStatus> status = opened ? opened->Probe(deadline) : std::unexpected(opened.error());
    if (!status || status->levels.Contains(level)) return;
    checked[i] = Fail(ErrorKind::kBadInput,
                      "the transient node {} at {} runs a release that lacks level {}; stop it or restart it with {} "
                      "first, or give --force, which makes it exit",
                      ToString(node), transient.address.ToString(), std::to_underlying(level), OwnRelease());
  });
  for (const Result<>& one : checked) TRY(one);
  return {};
}

}  // namespace

Result<std::optional<NodeId>> RecoverCluster(const ClusterFolder& folder) {
  const ClientConfig client = TRY(ClientConfig::Load(folder.path()));
  if (client.cluster.etcd.empty()) return OverruleWitnesses(client);
  // This also gives members that have only just started the time to prove themselves.
  const Result<ClusterConfig> read = ClusterLink(client).Call(ReadConfig());
  if (!read && read.error().kind != ErrorKind::kUnavailable) return std::unexpected(read.error());
  if (read && !WitnessesOf(*read).empty() && !ClusterLink(client).Call(ReadWeightsRevision()))
    return OverruleWitnesses(client);

  const std::vector<NodeId> members = FindMembers(folder, client);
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
      // One with an empty disk cannot tell that etcd has gone back, so it waits for the witnesses that are away.
      if (best.node == *ordered && !WitnessesOf(client.cluster).empty()) {
        std::ignore = Ask(client, best.node, RecoverEtcd{best.has_log});
      }
    } else if (best.state == etcd::Candidate::State::kStartingOver) {
      ordered = best.node;
    } else if (Result<NodeId> taken = Ask(client, best.node, RecoverEtcd{best.has_log}); taken || !ordered) {
      ordered = std::move(taken);
    }
  }
  return Fail(ErrorKind::kUnavailable, "etcd has not started over from the log of {}; see that node's own log",
              ToString(TRY(ordered)));
}

Result<> RefreshConfig(const ClusterFolder& folder, ClientConfig& client) {
  const Fd lock = TRY(folder.TryLockConfig());
  return RefreshLocked(folder, client);
}

Result<Administrator> Administrator::Open(const ClusterFolder& folder, Report report) {
  Administrator administrator(folder, TRY(ClientConfig::Load(folder.path())), std::move(report));
  TRY(administrator.LockLatest());
  return administrator;
}

Result<std::vector<NodeId>> Administrator::Add(const ChooseAddresses& choose, std::span<const std::string> racks,
                                               const NodeResources& resources, const std::filesystem::path& data_root) {
  TRY(CheckMayGrow());
  std::vector<NodeId> nodes;
  TRY(Change([&](ClusterConfig& next) -> Result<> {
    const std::vector<HostPort> addresses = TRY(choose(cluster()));
    TRY(CheckRacks(racks, addresses.size()));
    for (std::size_t i = 0; i < addresses.size(); ++i)
      nodes.push_back(TRY(AddNode(next, addresses[i], racks.empty() ? "" : racks[i])));
    for (std::size_t id = cluster().nodes.size(); id < next.nodes.size(); ++id) {
      TRY(folder_.AddNode(next, NodeId(id), resources, data_root));
    }
    return {};
  }));
  return nodes;
}

Result<> Administrator::CheckMayGrow() const {
  if (IsSmall(cluster())) {
    return Fail(ErrorKind::kBadInput,
                "a cluster of fewer than three nodes does not grow; make a new one of three or more, and move the runs "
                "with `tine export --all` and `tine import`");
  }
  // A node with an old disk goes by that file. Up to this many, such nodes could be a quorum of the cluster as it was.
  constexpr std::size_t kMostThatMustRemember = 3;
  if (cluster().AllNodes().size() > kMostThatMustRemember) return {};
  for (const NodeReport& report : Survey(folder_, client_, cluster().AllNodes())) {
    if (!report.status.cluster_file_is_fixed) continue;
    return Fail(ErrorKind::kBadInput,
                "{0} may not rewrite its cluster.toml, so an old disk would make it forget the new nodes; let it write "
                "in that file's folder, and restart {0}",
                ToString(report.id));
  }
  return {};
}

Result<> Administrator::AwaitReady(std::span<const NodeId> nodes) {
  return Persist([&]() -> Result<> {
    TRY(LockLatest());
    for (const NodeId node : nodes) TRY(cluster().CheckHas(node));
    const std::set<NodeId> ready = TRY(Ready(nodes));
    for (const NodeId node : nodes) {
      if (ready.contains(node)) continue;
      if (!unfit_.failed.contains(node)) {
        return Fail(ErrorKind::kUnavailable, "{} is not ready yet{}", ToString(node),
                    waiting_.empty() ? "" : ": " + waiting_);
      }
      return Fail(ErrorKind::kUnavailable, "{} has failed (see `tine cluster status`); mend it, or remove it too",
                  ToString(node));
    }
    return {};
  });
}

Result<> Administrator::SeatEtcd(std::span<const NodeId> draining) {
  const auto must_stay_alone = [&] {
    const std::vector<etcd::MemberAddress>& seats = cluster().etcd;
    return !draining.empty() && seats.size() == 1 && std::ranges::count(draining, seats[0].node) == 0;
  };
  while (!IsWellSeated(cluster()) && !must_stay_alone() && !LacksNodes(cluster())) {
    const ClusterConfig before = cluster();
    TRY(Persist([&]() -> Result<> {
      // A write that seemed to fail may have been made.
      TRY(LockLatest());
      if (cluster().generation != before.generation) return {};
      const std::set<NodeId> ready = TRY(Ready(cluster().AllNodes()));
      unfit_.slow.merge(LackRoomForSeat(client_));
      return ChangeNow([&](ClusterConfig& next) {
        return next.generation == before.generation ? ChangeOneSeat(next, ready, vacant_seats_, unfit_) : Result<>();
      });
    }));
    TRY(CheckAreDraining(cluster(), draining));
    TRY(AwaitNewMembers(before));
  }
  return SpreadSeatsOverRacks();
}

// It waits for no node: a rack that is down must not hold up a change.
Result<> Administrator::SpreadSeatsOverRacks() {
  while (!cluster().racks.empty()) {
    const ClusterConfig before = cluster();
    TRY(Persist([&]() -> Result<> {
      TRY(LockLatest());
      if (cluster().generation != before.generation) return {};
      const std::set<NodeId> ready = TRY(Ready(cluster().AllNodes()));
      unfit_.slow.merge(LackRoomForSeat(client_));
      if (ClusterConfig trial = before; !MoveSeatToEmptierRack(trial, ready, unfit_)) return {};
      return ChangeNow([&](ClusterConfig& next) -> Result<> {
        if (next.generation == before.generation) MoveSeatToEmptierRack(next, ready, unfit_);
        return {};
      });
    }));
    if (cluster().generation == before.generation) break;
    TRY(AwaitNewMembers(before));
  }
  return {};
}

Result<> Administrator::AwaitNewMembers(const ClusterConfig& before) {
  std::vector<NodeId> seated;
  for (const etcd::MemberAddress& member : cluster().etcd) {
    if (!before.EtcdPosition(member.node)) seated.push_back(member.node);
  }
  TRY(AwaitReady(seated));
  for (const NodeId node : seated) report_(fmt::format("{} now runs a member of etcd", ToString(node)));
  return {};
}

Result<> Administrator::Drain(std::span<const NodeId> nodes) {
  TRY(Change([&](ClusterConfig& next) { return DrainNodes(next, nodes); }));
  return SeatEtcd(nodes);
}

Result<> Administrator::AwaitIdle(std::vector<NodeId> nodes) {
  // Some node may have been about to give them more, before it heard of the change.
  Deadline idle_enough = After(1s);
  constexpr auto kLongestSaving = 60s;  // A task may be unable to take a checkpoint, as on a full disk.
  Deadline saved_enough = After(kLongestSaving);
  return Persist([&]() -> Result<> {
    TRY(LockLatest());
    TRY(CheckAreDraining(cluster(), nodes));
    const auto [led, held] = TRY(ClusterLink(client_).Call(CountDuties{nodes}));
    if (led + held > 0) idle_enough = After(1s);
    if (!Passed(idle_enough)) {
      saved_enough = After(kLongestSaving);
      return Fail(ErrorKind::kUnavailable, "{} runs have yet to end, and {} to be copied elsewhere", led, held);
    }
    for (const NodeReport& report : Survey(folder_, client_, nodes)) {
      if (!report.status.is_saving_tasks || Passed(saved_enough)) continue;
      return Fail(ErrorKind::kUnavailable, "{} is saving its tasks", ToString(report.id));
    }
    return {};
  });
}

Result<> Administrator::Resume(std::span<const NodeId> nodes) {
  // Two members that are down may have been evicted. A later `recover` can be sure to tell that only while they drain.
  std::vector<NodeId> leaving = cluster().NodesIn(NodeState::kDraining);
  std::erase_if(leaving, [&](NodeId node) { return !cluster().EtcdPosition(node); });
  const bool may_lack_two = leaving.size() >= 2 && WitnessesOf(cluster()).empty();
  if (may_lack_two && TRY(Ready(leaving)).size() + 2 <= leaving.size()) TRY(SeatEtcd());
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
    TRY(CheckAreDraining(next, nodes));
    for (const NodeId node : nodes) next.inactive[node] = NodeState::kRemoved;
    if (std::ranges::none_of(nodes, [&](NodeId node) { return next.EtcdPosition(node).has_value(); })) return {};
    return Fail(ErrorKind::kBadInput, "someone else has just given one of them a seat in etcd; run the command again");
  }));
  return KillNodeProcesses(folder_, nodes);
}

Result<std::vector<NodeId>> Administrator::RemoveUnheard(std::vector<NodeId> nodes) {
  // One that is up is about to be heard, and one that has just died is about to lose its lease.
  Result<ListUnheard::Reply> unheard;
  TRY(Persist([&]() -> Result<> {
    unheard = ClusterLink(client_).Call(ListUnheard());
    if (!unheard) return {};
    for (const NodeId node : nodes) {
      if (std::ranges::count(unheard->all, node) == std::ranges::count(unheard->down, node)) continue;
      return Fail(ErrorKind::kUnavailable, "{} is up, and has yet to say which runs it keeps; stop it if it cannot",
                  ToString(node));
    }
    return {};
  }));
  std::vector<NodeId> removed = TRY(unheard).down;
  std::erase_if(removed, [&](NodeId node) { return std::ranges::count(nodes, node) == 0; });
  if (removed.empty()) return nodes;
  TRY(ChangeNow([&](ClusterConfig& next) -> Result<> {
    for (const NodeId node : removed) next.inactive[node] = NodeState::kRemoved;
    if (!next.NodesIn(NodeState::kActive).empty() && !IsSmall(next)) return {};
    return Fail(ErrorKind::kBadInput,
                "too few nodes would be left; start them again, with empty data folders if need be");
  }));
  TRY(KillNodeProcesses(folder_, removed));
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(removed, node) > 0; });
  return nodes;
}

Result<Retention> Administrator::Retain(const RetentionChange& change) {
  // The configuration has a shorter one than was last asked for, if that of another history has replaced it.
  const auto in_force = [&]() -> Result<Retention> {
    const Retention& configured = cluster().retention;
    const Result<NoteRetention::Reply> asked = ClusterLink(client_).Call(NoteRetention());
    if (!asked && asked.error().kind == ErrorKind::kBadInput) {
      return Fail(ErrorKind::kBadInput, "{}; if some nodes run an earlier release, finish the upgrade first",
                  asked.error().message);
    }
    return Longer(configured, TRY(asked));
  };
  if (change.empty()) return in_force().value_or(cluster().retention);  // While no node can say, no run expires.
  TRY(Change([&](ClusterConfig& next) -> Result<> {
    const Retention before = TRY(in_force());
    next.retention = {change.ok.value_or(before.ok), change.not_ok.value_or(before.not_ok),
                      change.bin.value_or(before.bin), change.files.value_or(before.files)};
    if (next.retention.files.count() != 0 && next.level < kLevelOfLists) {
      return Fail(ErrorKind::kBadInput,
                  "--files-days needs level {}; upgrade every node, and run `tine cluster finish-upgrade`",
                  std::to_underlying(kLevelOfLists));
    }
    return {};
  }));
  TRY(ClusterLink(client_).Call(NoteRetention{change}));
  return cluster().retention;
}

Result<> Administrator::ListTools(const ListedTools& tools) {
  return Change([&](ClusterConfig& next) -> Result<> {
    if (next.level < kLevelOfLists) {
      return Fail(ErrorKind::kBadInput, "the cluster's level has no tools; first use `tine cluster finish-upgrade`");
    }
    next.tools = tools;
    return {};
  });
}

Result<> Administrator::Revoke(std::span<const std::string> users) {
  if (std::ranges::count(users, kAdministrator) > 0) {
    return Fail(ErrorKind::kBadInput,
                "the administrator cannot be revoked; if that key is stolen, move the runs to a new cluster with "
                "`tine export --all` and `tine import`");
  }
  return ChangeNow([&](ClusterConfig& next) -> Result<> {
    TRY(CheckMayLimit(next, users));
    for (const std::string& user : users) ++next.revocations[user];
    return {};
  });
}

Result<> Administrator::SetQuota(std::span<const std::string> users, std::uint64_t bytes) {
  return Change([&](ClusterConfig& next) -> Result<> {
    TRY(CheckMayLimit(next, users));
    for (const std::string& user : users) next.quota_bytes[user] = std::min<std::uint64_t>(bytes, INT64_MAX);
    std::erase_if(next.quota_bytes, [](const auto& one) { return one.second == 0; });
    return {};
  });
}

Result<> Administrator::FinishUpgrade(IfNodeIsSilent silent) {
  return Change([&](ClusterConfig& next) -> Result<> {
    next.level = std::max(next.level, OwnLevels().newest);
    for (const NodeReport& report : Survey(folder_, client_, next.AllNodes())) {
      if (report.rejected()) return std::unexpected(*report.problem);
      if (report.state == NodeReport::State::kUp && !report.status.levels.Contains(next.level)) {
        return Fail(ErrorKind::kBadInput, "{} runs Tine {}, which lacks level {}; restart it with {} first",
                    ToString(report.id), report.status.release, std::to_underlying(next.level), OwnRelease());
      }
      if (report.state != NodeReport::State::kUp && silent == IfNodeIsSilent::kRefuse) {
        return Fail(ErrorKind::kBadInput,
                    "{} does not answer, so its release is not known; start it or remove it, or give --force and "
                    "upgrade it before it starts again",
                    ToString(report.id));
      }
    }
    return silent == IfNodeIsSilent::kGoOn ? Result<>() : CheckTransientsHave(client_, next.level);
  });
}

Result<Fd> Administrator::LockLatest() {
  Fd lock;
  TRY(Persist([&]() -> Result<> {
    lock = TRY(folder_.TryLockConfig());
    return {};
  }));
  TRY(RefreshLocked(folder_, client_));
  return lock;
}

Result<> Administrator::Change(const Edit& edit) {
  TRY(AwaitCensus());
  return Write(edit, /*is_forced=*/false);
}

Result<> Administrator::ChangeNow(const Edit& edit) {
  return Write(edit, /*is_forced=*/!TRY(ClusterLink(client_).Call(ListUnheard())).all.empty());
}

Result<> Administrator::Write(const Edit& edit, bool is_forced) {
  const Fd lock = TRY(LockLatest());
  ClusterConfig next = cluster();
  TRY(edit(next));
  if (next == cluster()) return {};
  next.generation += is_forced ? ClusterConfig::kForcedStep : 1;
  ClusterLink link(client_);
  TRY(is_forced ? link.Call(WriteConfig{next}) : link.Call(ChangeConfig{next}));
  client_.cluster = std::move(next);
  TRY(folder_.Update(cluster()));
  return AwaitSaved();
}

Result<> Administrator::AwaitCensus() {
  const Deadline give_up = After(kPatienceWithUnheard);
  Result<ListUnheard::Reply> unheard;
  TRY(Persist([&]() -> Result<> {
    unheard = ClusterLink(client_).Call(ListUnheard());
    if (!unheard || unheard->all.empty()) return {};
    if (unheard->down.empty()) {
      return Fail(ErrorKind::kUnavailable,
                  "{} have yet to say which runs they keep; stop any that cannot, and remove it by force",
                  NameNodes(unheard->all));
    }
    // Any other disk may be an old one, so nothing can show that these know no more than etcd.
    return Fail(Passed(give_up) ? ErrorKind::kAbort : ErrorKind::kUnavailable,
                "{} may have the last copy of a run, or of a change of the cluster, that etcd lacks; start them, or if "
                "they are lost for good, use `tine cluster remove --force`",
                NameNodes(unheard->down));
  }));
  TRY(unheard);
  return {};
}

// So that the census would find the change, if etcd forgot it. A node that is sick, or out of touch, is not waited for.
Result<> Administrator::AwaitSaved() {
  const auto lags = [&](const NodeReport& report) {
    return report.status.ready && report.status.health == "ok" && report.status.generation < cluster().generation;
  };
  for (std::vector<NodeId> pending = cluster().AllNodes(); !pending.empty();) {
    std::vector<NodeReport> reports = Survey(folder_, client_, std::exchange(pending, {}));
    for (const NodeReport& report : reports | std::views::filter(lags)) pending.push_back(report.id);
    if (!pending.empty()) std::this_thread::sleep_for(kPollInterval / 10);
  }
  return {};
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
  waiting_.clear();
  for (const NodeReport& report : Survey(folder_, client_, nodes)) {
    if (report.status.ready && report.status.generation >= cluster().generation) ready.insert(report.id);
    if (waiting_.empty()) waiting_ = report.status.waiting;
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
