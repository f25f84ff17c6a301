#include "cluster/node/testing/model_administrator.h"

#include <spdlog/spdlog.h>

#include "cluster/config/plan.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

// Another command may have removed one meanwhile. The shipped command then says so, and is given again without it.
std::vector<NodeId> NotRemoved(const ClusterConfig& cluster, std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId node) { return cluster.state(node) == NodeState::kRemoved; });
  return nodes;
}

}  // namespace

template <class Request>
Result<typename Request::Reply> ModelAdministrator::Call(NodeId node, Request request) {
  const Bytes bytes = EncodeRequest(UserRequest(std::move(request)));
  const Bytes reply = TRY(cluster_.Ask(node, bytes, kAdministrator));
  if (is_interrupted()) return Fail(ErrorKind::kCancelled, "the command was killed");
  return DecodeReply<typename Request::Reply>(reply);
}

NodeId ModelAdministrator::ChooseNode() {
  constexpr int kMostDetours = 2;
  const auto is_ready = [&](NodeId node) {
    return cluster_.process(node) != nullptr && cluster_.process(node)->ready();
  };
  std::vector<NodeId> nodes = cluster_.config().AllNodes();
  std::ranges::rotate(nodes, std::ranges::find(nodes, cluster_.AnyNode()));
  for (int detours = 0; detours < kMostDetours && refusers_.contains(nodes[0]) && !is_ready(nodes[0]); ++detours) {
    std::ranges::rotate(nodes, nodes.begin() + 1);
  }
  return nodes[0];
}

void ModelAdministrator::Persist(const std::function<Result<>()>& attempt) {
  for (Result<> done; !is_interrupted() && !(done = attempt()); cluster_.threads().Sleep(300ms)) {
    obstacle_ = done.error().message;
    // A census has begun since. The shipped command then ends with this advice, and is given again, also for the nodes
    // that it names and that have been lost meanwhile.
    if (forced_.empty() || !obstacle_.contains("remove --force")) continue;
    const std::vector<NodeId> forced = std::exchange(forced_, {});
    std::set<NodeId> lost = broken_;
    lost.insert(forced.begin(), forced.end());
    RemoveUnheard({lost.begin(), lost.end()});
    forced_ = NotRemoved(cluster_.config(), forced);
  }
}

Result<> ModelAdministrator::Change(const std::function<Result<>(ClusterConfig&)>& change, bool may_force) {
  ClusterConfig& config = cluster_.config();
  // A write that seemed to fail may have been made.
  const ClusterConfig latest = TRY(Call(ReadConfig()));
  if (latest.generation > config.generation) config = latest;
  if (latest.generation < config.generation) TRY(Call(WriteConfig{config}));
  ClusterConfig next = config;
  TRY(change(next));
  if (next == config) return {};
  const bool is_forced = may_force && !ignores_census_ && !TRY(Call(ListUnheard())).all.empty();
  next.generation += is_forced ? ClusterConfig::kForcedStep : 1;
  TRY(is_forced || ignores_census_ ? Call(WriteConfig{next}) : Call(ChangeConfig{next}));
  config = next;
  std::string seats;
  for (const etcd::MemberAddress& seat : next.etcd) seats += " " + ToString(seat.node);
  spdlog::info("generation {} seats{}", next.generation, seats);
  return {};
}

bool ModelAdministrator::IsReady(NodeId node) {
  const SimulatedProcess* process = cluster_.process(node);
  return process != nullptr && !cluster_.paused(node) && !broken_.contains(node) && process->ready() &&
         process->cluster().generation >= cluster_.config().generation;
}

void ModelAdministrator::SeatEtcd() {
  std::vector<etcd::MemberAddress> settled = cluster_.config().etcd;
  Persist([&]() -> Result<> {
    TRY(Change(
        [&](ClusterConfig& next) -> Result<> {
          const auto is_active = [&](NodeId node) { return !next.inactive.contains(node) && next.CheckHas(node); };
          std::vector<NodeId> broken;
          std::ranges::copy_if(broken_, std::back_inserter(broken), is_active);
          if (!broken.empty()) return DrainNodes(next, broken);
          if (cluster_.has_site_etcd()) return {};
          std::set<NodeId> ready;
          std::ranges::copy_if(next.AllNodes(), std::inserter(ready, ready.end()),
                               [&](NodeId id) { return IsReady(id); });
          for (const etcd::MemberAddress& seat : next.etcd) {
            if (std::ranges::count(settled, seat) > 0 || ready.contains(seat.node) || broken_.contains(seat.node))
              continue;
            return Fail(ErrorKind::kUnavailable, "{} is not ready yet", ToString(seat.node));
          }
          settled = next.etcd;
          std::optional<std::size_t> vacant;
          for (const NodeId node : ready) {
            const SimulatedProcess* process = cluster_.process(node);
            if (process == nullptr) return Fail(ErrorKind::kUnavailable, "{} has just crashed", ToString(node));
            if (next.EtcdPosition(node)) vacant = std::min(vacant.value_or(SIZE_MAX), process->vacant_seats());
          }
          return IsWellSeated(next) ? Result<>() : ChangeOneSeat(next, ready, vacant.value_or(0));
        },
        /*may_force=*/true));
    if (cluster_.has_site_etcd()) return {};
    if (IsWellSeated(cluster_.config()) && settled == cluster_.config().etcd) return {};
    return Fail(ErrorKind::kUnavailable, "etcd's seats are being moved");
  });
}

void ModelAdministrator::Add(NodeId node) {
  spdlog::info("adding {}", ToString(node));
  Persist([&] {
    return Change([&](ClusterConfig& next) -> Result<> {
      if (std::to_underlying(node) >= next.nodes.size()) TRY(AddNode(next, SimulatedCluster::AddressOf(node)));
      return {};
    });
  });
  while (!is_interrupted() && !IsReady(node) && !broken_.contains(node)) {
    obstacle_ = ToString(node) + " is not ready yet";
    cluster_.threads().Sleep(300ms);
  }
  SeatEtcd();
}

void ModelAdministrator::Drain(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) spdlog::info("draining {}", ToString(node));
  Persist([&] { return Change([&](ClusterConfig& next) { return DrainNodes(next, NotRemoved(next, nodes)); }); });
  SeatEtcd();
}

void ModelAdministrator::AwaitIdle(const std::vector<NodeId>& nodes) {
  Deadline idle_enough = After(1s);
  Persist([&]() -> Result<> {
    const CountDuties::Reply duties = TRY(Call(CountDuties{nodes}));
    if (Encode(duties) != Encode(CountDuties::Reply())) idle_enough = After(1s);
    if (Passed(idle_enough)) return {};
    return Fail(ErrorKind::kUnavailable, "{} runs have yet to end, and {} to be copied elsewhere", duties.runs_led,
                duties.runs_held);
  });
}

void ModelAdministrator::Resume(const std::vector<NodeId>& nodes) {
  Persist([&] {
    return Change([&](ClusterConfig& next) -> Result<> {
      for (const NodeId node : NotRemoved(next, nodes)) next.inactive.erase(node);
      return {};
    });
  });
  SeatEtcd();
}

void ModelAdministrator::Remove(const std::vector<NodeId>& nodes) {
  Persist([&] {
    return Change([&](ClusterConfig& next) -> Result<> {
      for (const NodeId node : nodes) next.inactive[node] = NodeState::kRemoved;
      if (cluster_.has_site_etcd())
        std::erase_if(next.etcd, [&](const auto& seat) { return !next.CheckHas(seat.node); });
      return {};
    });
  });
}

std::vector<NodeId> ModelAdministrator::RemoveUnheard(std::vector<NodeId> nodes) {
  Persist([&]() -> Result<> {
    const ListUnheard::Reply unheard = TRY(Call(ListUnheard()));
    const auto remove = [&](ClusterConfig& next) -> Result<> {
      for (const NodeId node : nodes) {
        if (std::ranges::count(unheard.all, node) == 0) continue;
        if (std::ranges::count(unheard.down, node) == 0) return Fail(ErrorKind::kUnavailable, "it has its lease");
        next.inactive[node] = NodeState::kRemoved;
      }
      if (cluster_.has_site_etcd())
        std::erase_if(next.etcd, [&](const auto& seat) { return !next.CheckHas(seat.node); });
      return {};
    };
    return Change(remove, /*may_force=*/true);
  });
  return NotRemoved(cluster_.config(), std::move(nodes));
}

void ModelAdministrator::RemoveByForce(const std::vector<NodeId>& nodes) {
  const std::vector<NodeId> heard = RemoveUnheard(nodes);
  forced_ = heard;
  Drain(heard);
  Remove(heard);
  forced_.clear();
}

Result<> ModelAdministrator::Refresh() {
  return Change([](ClusterConfig& /*next*/) { return Result<>(); });
}

bool ModelAdministrator::IsToldToRecover(NodeId node) {
  const Result<Weights> weights = Call(node, WeighUsers());
  return !weights && weights.error().message.contains("tine cluster recover");
}

Result<> ModelAdministrator::Overrule(NodeId node) {
  TRY(Call(node, RecoverEtcd()));
  return {};
}

Result<> ModelAdministrator::Recover() {
  const std::vector<etcd::MemberAddress> members = cluster_.latest_config().etcd;
  std::vector<etcd::Candidate> candidates;
  for (const etcd::MemberAddress& member : members) {
    if (const Result<etcd::Candidate> candidate = Call(member.node, ShowCandidate())) candidates.push_back(*candidate);
  }
  if (candidates.empty()) return Fail(ErrorKind::kUnavailable, "no member answers");
  const etcd::Candidate& best = etcd::ChooseSurvivor(candidates, members.size());
  if (best.state != etcd::Candidate::State::kWaiting) return Fail(ErrorKind::kUnavailable, "there is nothing to do");
  TRY(Call(best.node, RecoverEtcd{best.has_log}));
  spdlog::info("the administrator has etcd start over from {}", ToString(best.node));
  return {};
}

}  // namespace tine::simulation
