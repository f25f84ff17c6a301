#include "cluster/node/reseater.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "cluster/config/plan.h"
#include "cluster/config/seat_spread.h"

namespace tine {
namespace {

constexpr std::chrono::seconds kInterval{1};
constexpr std::chrono::seconds kRetryInterval{3};
constexpr int kMostCandidatesAsked = 8;
constexpr std::string_view kVoteless = "has long had no vote";
constexpr std::string_view kCrowded = "shares its rack or host needlessly";
constexpr std::uint64_t kBeforeAnyGeneration = UINT64_MAX;  // See ConfigRelay::LaterThan.

// Then a seat is moved only to spread them, or is added.
bool DoAllVote(const etcd::Votes& votes) {
  return !votes.empty() &&
         std::ranges::all_of(votes, [](const auto& one) { return one.second == etcd::Vote::kVoting; });
}

std::string WhyDue(const ClusterConfig& cluster, std::size_t seat, bool do_all_vote) {
  if (seat >= cluster.etcd.size()) return "etcd has room for another member";
  return fmt::format("the member of etcd on {} {}", ToString(cluster.etcd[seat].node),
                     do_all_vote ? kCrowded : kVoteless);
}

std::vector<NodeId> SoundNodes(const ClusterView& view) {
  std::vector<NodeId> nodes = view.LiveNodes();
  std::erase_if(nodes, [&](NodeId node) { return view.slow.contains(node) || view.silent.contains(node); });
  return nodes;
}

// Whether `nodes` have all taken up that configuration, so that none of them still goes by the seats before it.
bool HaveApplied(const ClusterConfig& cluster, std::span<const NodeId> nodes, Errand& errand) {
  if (cluster.generation == 0) return true;
  return std::ranges::all_of(errand.AskAll(nodes, ShowConfig{cluster.generation - 1}), [&](const auto& reply) {
    return reply && *reply && (*reply)->generation == cluster.generation;
  });
}

// Until its first change, each node goes by a file of its own, which has no checksum and may have been edited. That
// change replaces them all, so it must not be made from one that is wrong.
Result<> CheckMostAgree(const ClusterConfig& cluster, std::span<const NodeId> voters, Errand& errand) {
  if (cluster.generation > 0) return {};
  const auto is_alike = [&](const auto& reply) { return reply && *reply == cluster; };
  const std::size_t alike = std::ranges::count_if(errand.AskAll(voters, ShowConfig{kBeforeAnyGeneration}), is_alike);
  if (2 * alike > voters.size()) return {};
  return Fail(ErrorKind::kUnavailable,
              "most members do not confirm this node's cluster.toml; make the copies alike, or finish the upgrade");
}

}  // namespace

Reseater::Reseater(const Catalog& catalog, const etcd::ProvedStore& proved, ConfigTable& configs,
                   const ConfigRelay& applied, AskMember ask_member)
    : catalog_(catalog), proved_(proved), configs_(configs), applied_(applied), ask_member_(std::move(ask_member)) {
  if (ask_member_) thread_ = std::jthread(std::bind_front(&Reseater::Run, this));
}

void Reseater::Run(const std::stop_token& stop) {
  std::string last_obstacle;
  SpreadDelay spread_delay;
  for (std::chrono::seconds pause = kInterval; Sleep(pause, stop);) {
    std::optional<std::size_t> due = FindDueSeat();
    const bool is_crowded = due && DoAllVote(ask_member_());
    const bool may_spread =
        spread_delay.Observe(is_crowded, applied_.config().generation, After(std::chrono::seconds(0)));
    if (is_crowded && !may_spread) due.reset();
    pause = due ? kRetryInterval : kInterval;
    if (!due) continue;
    const Result<> moved = Fill(*due, stop);
    const std::string obstacle = moved ? "" : moved.error().message;
    if (std::exchange(last_obstacle, obstacle) != obstacle && !moved && !stop.stop_requested()) {
      const ClusterConfig cluster = applied_.config();
      spdlog::warn("{}, and {} yet: {}", WhyDue(cluster, *due, is_crowded),
                   *due < cluster.etcd.size() ? "cannot be replaced" : "none can be added", obstacle);
    }
  }
}

std::optional<std::size_t> Reseater::FindDueSeat() {
  const etcd::Votes votes = ask_member_();
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  std::set<NodeId> live;
  for (const auto& [node, vote] : votes) {
    if (view->live.contains(node)) live.insert(node);
  }
  const std::optional<NodeId> voteless = watch_.Observe(votes, live, After(std::chrono::seconds(0)));
  if (!voteless && !DoAllVote(votes)) return std::nullopt;
  const ClusterConfig cluster = applied_.config();
  if (DoAllVote(votes) && WantsAnotherSeat(cluster)) return cluster.etcd.size();
  const std::optional<NodeId> due = DoAllVote(votes) ? FindCrowdedSeat(cluster, SoundNodes(*view)) : voteless;
  return due ? cluster.EtcdPosition(*due) : std::nullopt;
}

Result<> Reseater::Fill(std::size_t seat, const std::stop_token& stop) {
  const ClusterConfig cluster = applied_.config();
  if (catalog_.peers.health().SuspectsOverload()) return Fail(ErrorKind::kUnavailable, "the cluster may be overloaded");
  if (!IsWellSeated(cluster)) return Fail(ErrorKind::kUnavailable, "an administrator's command is moving seats");
  Errand errand(catalog_.peers, stop);
  ClusterConfig next = TRY(PlanMove(cluster, seat, errand));

  // A change must be made with knowledge of all before it. See journal/one-history.md.
  TRY(proved_.Check());
  TRY(catalog_.census.ReadComplete());
  std::vector<NodeId> voters = {catalog_.peers.self()};
  for (const auto& [other, vote] : ask_member_()) {
    if (vote == etcd::Vote::kVoting) voters.push_back(other);
  }
  TRY(CheckMostAgree(cluster, voters, errand));
  if (2 * voters.size() <= cluster.etcd.size() || !HaveApplied(cluster, voters, errand) ||
      TRY(configs_.Read()).generation != cluster.generation || FindDueSeat() != seat) {
    return Fail(ErrorKind::kUnavailable, "the members are changing");
  }
  const bool is_spreading = DoAllVote(ask_member_());
  if (is_spreading && seat < cluster.etcd.size() && !IsBetterSpread(next, cluster)) {
    return Fail(ErrorKind::kUnavailable, "no node elsewhere answers and has room");
  }
  ++next.generation;
  TRY(configs_.Write(next));
  spdlog::warn("{}, so {} takes {} seat", WhyDue(cluster, seat, is_spreading), ToString(next.etcd[seat].node),
               seat < cluster.etcd.size() ? "its" : "a");
  return {};
}

Result<ClusterConfig> Reseater::PlanMove(const ClusterConfig& cluster, std::size_t seat, Errand& errand) {
  if (seat > cluster.etcd.size()) return Fail(ErrorKind::kUnavailable, "the members are changing");
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  UnfitToSeat unfit{.failed = view->silent};
  if (!DoAllVote(ask_member_())) unfit.slow = watch_.unseated();
  unfit.slow.insert(view->slow.begin(), view->slow.end());
  for (int asked = 0; asked < kMostCandidatesAsked; ++asked) {
    ClusterConfig next = cluster;
    TRY(seat < cluster.etcd.size() ? MoveSeat(next, seat, view->LiveNodes(), unfit)
                                   : AddSeat(next, view->LiveNodes(), unfit));
    const NodeId heir = next.etcd[seat].node;
    const Result<NodeLoad> load = errand.Ask(heir, ShowLoad());
    if (load && load->free_disk_bytes >= kSeatBytes) return next;
    unfit.failed.insert(heir);
  }
  return Fail(ErrorKind::kUnavailable, "the nodes that could take its seat do not answer, or have full disks");
}

}  // namespace tine
