#include "cluster/node/reseater.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "cluster/config/plan.h"

namespace tine {
namespace {

constexpr std::chrono::seconds kInterval{1};
constexpr std::chrono::seconds kRetryInterval{3};
constexpr int kMostCandidatesAsked = 8;

// Whether `nodes` have all taken up that configuration, so that none of them still goes by the seats before it.
bool HaveApplied(const ClusterConfig& cluster, std::span<const NodeId> nodes, Errand& errand) {
  if (cluster.generation == 0) return true;
  return std::ranges::all_of(errand.AskAll(nodes, ShowConfig{cluster.generation - 1}), [&](const auto& reply) {
    return reply && *reply && (*reply)->generation == cluster.generation;
  });
}

}  // namespace

Reseater::Reseater(const Catalog& catalog, const etcd::ProvedStore& proved, ConfigTable& configs,
                   const ConfigRelay& applied, AskMember ask_member)
    : catalog_(catalog), proved_(proved), configs_(configs), applied_(applied), ask_member_(std::move(ask_member)) {
  if (ask_member_) thread_ = std::jthread(std::bind_front(&Reseater::Run, this));
}

void Reseater::Run(const std::stop_token& stop) {
  std::string last_obstacle;
  for (std::chrono::seconds pause = kInterval; Sleep(pause, stop);) {
    const std::optional<NodeId> due = FindDueSeat();
    pause = due ? kRetryInterval : kInterval;
    if (!due) continue;
    const Result<> moved = MoveSeatOf(*due, stop);
    const std::string obstacle = moved ? "" : moved.error().message;
    if (std::exchange(last_obstacle, obstacle) != obstacle && !moved && !stop.stop_requested()) {
      spdlog::warn("the member of etcd on {} has no vote, and cannot be replaced yet: {}", ToString(*due), obstacle);
    }
  }
}

std::optional<NodeId> Reseater::FindDueSeat() {
  const etcd::Votes votes = ask_member_();
  if (votes.empty()) return watch_.Observe({}, {}, After(std::chrono::seconds(0)));
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  std::set<NodeId> live;
  for (const auto& [node, vote] : votes) {
    if (view->live.contains(node)) live.insert(node);
  }
  return watch_.Observe(votes, live, After(std::chrono::seconds(0)));
}

Result<> Reseater::MoveSeatOf(NodeId node, const std::stop_token& stop) {
  const ClusterConfig cluster = applied_.config();
  if (catalog_.peers.health().SuspectsOverload()) return Fail(ErrorKind::kUnavailable, "the cluster may be overloaded");
  if (!IsWellSeated(cluster)) return Fail(ErrorKind::kUnavailable, "an administrator's command is moving seats");
  Errand errand(catalog_.peers, stop);
  ClusterConfig next = TRY(PlanMove(cluster, node, errand));

  // A change must be made with knowledge of all before it. See journal/one-history.md.
  TRY(proved_.Check());
  TRY(catalog_.census.ReadComplete());
  std::vector<NodeId> voters = {catalog_.peers.self()};
  for (const auto& [other, vote] : ask_member_()) {
    if (vote == etcd::Vote::kVoting) voters.push_back(other);
  }
  if (2 * voters.size() <= cluster.etcd.size() || !HaveApplied(cluster, voters, errand) ||
      TRY(configs_.Read()).generation != cluster.generation || FindDueSeat() != node) {
    return Fail(ErrorKind::kUnavailable, "the members are changing");
  }
  ++next.generation;
  TRY(configs_.Write(next));
  const NodeId heir = next.etcd[*cluster.EtcdPosition(node)].node;
  spdlog::warn("the member of etcd on {} has long had no vote, so {} takes its seat", ToString(node), ToString(heir));
  return {};
}

Result<ClusterConfig> Reseater::PlanMove(const ClusterConfig& cluster, NodeId node, Errand& errand) {
  const std::optional<std::size_t> seat = cluster.EtcdPosition(node);
  if (!seat) return Fail(ErrorKind::kUnavailable, "the members are changing");
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  UnfitToSeat unfit{.slow = watch_.unseated(), .failed = view->silent};
  unfit.slow.insert(view->slow.begin(), view->slow.end());
  for (int asked = 0; asked < kMostCandidatesAsked; ++asked) {
    ClusterConfig next = cluster;
    TRY(MoveSeat(next, *seat, view->LiveNodes(), unfit));
    const NodeId heir = next.etcd[*seat].node;
    const Result<NodeLoad> load = errand.Ask(heir, ShowLoad());
    if (load && load->free_disk_bytes >= kSeatBytes) return next;
    unfit.failed.insert(heir);
  }
  return Fail(ErrorKind::kUnavailable, "the nodes that could take its seat do not answer, or have full disks");
}

}  // namespace tine
