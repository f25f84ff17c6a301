#include "cluster/node/testing/administration.h"

#include <spdlog/spdlog.h>

#include "cluster/node/testing/census.h"
#include "runs/run/run_id.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

// For how long etcd is let go without a quorum.
constexpr auto kPatienceWithEtcd = 15s;
constexpr auto kHasteWithEtcd = 5s;

// While etcd is away, a client is told what a holder's own copy of the entry says.
void CheckHoldersCountTrueCopies(SimulatedCluster& cluster) {
  for (const auto& [run, entry] : std::map(cluster.entries())) {
    if (entry.stage != RunStage::kSettled || entry.acknowledged() || entry.binned) continue;
    for (const NodeId node : entry.Holders()) {
      if (cluster.roles(node) == nullptr || cluster.paused(node)) continue;
      const Result<Holdings::Held> held = cluster.roles(node)->holdings().Find(run);
      if (!held || !held->entry.acknowledged() || cluster.entries().at(run).version != entry.version) continue;
      const std::vector<NodeId> holders = NodesOf(held->entry.results()->holders);
      Census census(cluster, holders);
      const auto has_copy = [&](NodeId holder) {
        return census.CheckCopy(holder, run, *held->entry.results()).has_value();
      };
      if (std::cmp_greater_equal(std::ranges::count_if(holders, has_copy), kCopies)) continue;
      cluster.Breach(fmt::format("run {}: a holder calls it acknowledged, and it has too few copies", ToString(run)));
    }
  }
}

}  // namespace

void Administration::StandBy(bool is_hasty) {
  Threads& threads = cluster_.threads();
  if (!cluster_.has_site_etcd()) threads.Start(cluster_.client_host(), [=, this] { RecoverWhenStuck(is_hasty); });
  threads.Start(cluster_.client_host(), [this] { OverruleWhenStuck(); });
  threads.Start(cluster_.client_host(), [this] { RemoveTheLost(); });
}

void Administration::RecoverWhenStuck(bool is_hasty) {
  ModelAdministrator administrator(cluster_, budget_.broken());
  for (Time fine_at = cluster_.now();; cluster_.threads().Sleep(1s)) {
    bool has_quorum = false;
    // While a seat is being moved there is a voter fewer, so fewer lost disks than usual end the quorum.
    bool lacks_proof = is_hasty || (cluster_.config().generation > 0 && budget_.has_damaged());
    for (const etcd::MemberAddress& member : cluster_.latest_config().etcd) {
      const SimulatedProcess* process = cluster_.process(member.node);
      has_quorum |= !IsLost(member.node) && process != nullptr && process->votes();
      lacks_proof |= IsLost(member.node) || (process != nullptr && process->needs_recover());
      if (process == nullptr) continue;
      // It may know of a change whose reply was lost, or have lost power before it saved the last.
      lacks_proof |= process->cluster().generation > 0 && budget_.has_damaged();
      lacks_proof |= std::ranges::any_of(process->cluster().etcd, [&](const auto& seat) { return IsLost(seat.node); });
    }
    if (has_quorum || !lacks_proof) fine_at = cluster_.now();
    if (cluster_.now() < fine_at + (is_hasty ? kHasteWithEtcd : kPatienceWithEtcd)) continue;
    // An order whose reply is lost may yet be carried out.
    has_recovered_ = true;
    if (administrator.Recover()) fine_at = cluster_.now();
  }
}

// A site's etcd is proved by every node, and so is one of few members. The administrator waits for those that will come
// back, and for no others.
void Administration::OverruleWhenStuck() {
  ModelAdministrator administrator(cluster_, budget_.broken());
  for (Time fine_at = cluster_.now();; cluster_.threads().Sleep(1s)) {
    const std::vector<NodeId> nodes = cluster_.config().AllNodes();
    const auto is_lost = [&](NodeId node) { return IsLost(node); };
    const bool may_lack_proof = std::ranges::any_of(nodes, is_lost);
    if (!may_lack_proof) fine_at = cluster_.now();
    const NodeId node = may_lack_proof ? cluster_.AnyNode() : NodeId();
    if (!may_lack_proof || IsLost(node)) continue;
    // Five members need no witnesses, so such a wait would be a needless one.
    const SimulatedProcess* process = cluster_.process(node);
    const bool needs_witnesses = cluster_.has_site_etcd() || (process != nullptr && process->cluster().etcd.size() < 5);
    if (!needs_witnesses || !administrator.IsToldToRecover(node)) fine_at = cluster_.now();
    if (cluster_.now() < fine_at + kPatienceWithEtcd) continue;
    // A sound node that has its proof can vouch to all that reach it, so then the order must not be needed.
    const auto can_vouch = [&](NodeId other) {
      return !IsLost(other) && cluster_.roles(other) != nullptr && cluster_.roles(other)->proved_store().Check();
    };
    if (!injector_.has_cut() && std::ranges::any_of(nodes, can_vouch)) continue;
    has_recovered_ = true;
    if (administrator.Overrule(node)) fine_at = cluster_.now();
  }
}

// The census waits for every node: in a new cluster, and once etcd has gone back.
void Administration::RemoveTheLost() {
  ModelAdministrator administrator(cluster_, budget_.broken());
  for (;; cluster_.threads().Sleep(1s)) {
    std::vector<NodeId> lost = cluster_.config().AllNodes();
    std::erase_if(lost, [&](NodeId node) { return !IsLost(node); });
    const auto is_awaited = [&](NodeId node) { return cluster_.IsAwaited(node); };
    // etcd may have forgotten that they were removed. The message then says to remove them again.
    if (lost.empty() && std::ranges::any_of(stopped_, is_awaited)) std::ignore = administrator.Refresh();
    if (lost.empty() || !(has_started_over() || std::ranges::any_of(lost, is_awaited))) continue;
    if (has_recovered_) administrator.PassOverRefusers();  // New jobs may be waiting for this.
    const std::vector<NodeId> before = cluster_.config().AllNodes();
    administrator.RemoveByForce(lost);
    std::ranges::copy_if(before, std::back_inserter(lost), [&](NodeId node) {
      return IsLost(node) && !cluster_.config().CheckHas(node) && std::ranges::count(lost, node) == 0;
    });
    // A removed node is shunned by all, and ends when it hears so.
    cluster_.At({}, [=, this] {
      for (const NodeId node : lost) cluster_.Destroy(node);
      stopped_.insert(lost.begin(), lost.end());
    });
  }
}

void Administration::ChangeTheCluster(std::size_t leaving, std::size_t interruptions) {
  is_changing_ = true;
  interruptions_ = interruptions;
  if (budget_.is_small()) cluster_.threads().Start(cluster_.client_host(), [this] { WatchGrowth(); });
  cluster_.threads().Sleep(dice_.Below(5000ms));
  for (std::size_t id = first_spare_; id < cluster_.node_count(); ++id) {
    Give([&] { administrator_.Add(NodeId(id)); });
  }
  if (leaving > 0) Drain(leaving);
  is_changing_ = false;
}

void Administration::GrowBehindANodesBack() {
  constexpr std::size_t kNodes = kCopies + 1;
  const auto knows = [&](NodeId node) {
    const SimulatedProcess* process = cluster_.process(node);
    return process != nullptr && process->ready() && process->cluster().nodes.size() == kNodes;
  };
  const auto is_done = std::make_shared<bool>();
  injector_.ReturnOldToOneThatMissedGrowth([&] {
    cluster_.threads().Start(cluster_.client_host(), [=, this] {
      while (cluster_.config().nodes.size() < kNodes) {
        administrator_.InterruptAt(cluster_.now() + dice_.Below(dice_.OneIn(4) ? 4000ms : 500ms));
        administrator_.Add();
      }
      administrator_.InterruptAt(Time::max());
      *is_done = true;
    });
    return cluster_.RunUntil(
        [&] { return *is_done && std::ranges::count_if(cluster_.config().AllNodes(), knows) == kCopies; }, 20s);
  });
  if (!cluster_.RunUntil([&] { return *is_done; }, 5min)) cluster_.Breach("a node was never added: " + obstacle());
}

void Administration::Give(const std::function<void()>& command) {
  for (; interruptions_ > 0 && !dice_.OneIn(3); --interruptions_) {
    cluster_.At(dice_.Below(20ms), [this] { injector_.KeepANodeFromAChange(); });
    administrator_.InterruptAt(cluster_.now() + dice_.Below(dice_.OneIn(2) ? 50'000us : 4'000'000us));
    command();
    spdlog::info("the command has been killed, unless it had ended");
    administrator_.InterruptAt(Time::max());
    cluster_.threads().Sleep(20ms + dice_.Below(30s));
  }
  command();
}

void Administration::WatchGrowth() {
  const auto knows = [&](NodeId node) {
    return cluster_.process(node) != nullptr && cluster_.process(node)->cluster().nodes.size() >= kCopies;
  };
  for (; cluster_.is_small() || !cluster_.HaveEarlyRunsBeenCopied(); cluster_.threads().Sleep(100ms)) {
    if (std::ranges::all_of(cluster_.config().AllNodes(), knows)) cluster_.OnGrown();
    CheckHoldersCountTrueCopies(cluster_);
  }
  spdlog::info("the cluster can now lose nodes");
  // No rule can help a first node that gets back a disk and a configuration from when it was the whole cluster (L10).
  for (const NodeId node : cluster_.config().AllNodes()) cluster_.disk(node).TakeCopy();
  budget_.OnGrown();
}

// Those that have a log go first. Once they are idle, nothing may depend on them, so their loss is outside the budget.
void Administration::Drain(std::size_t count) {
  std::vector<NodeId> nodes = Rank(PlacementKey{dice_.Roll()}, cluster_.config().NodesIn(NodeState::kActive));
  for (const auto& [run, entry] : cluster_.entries()) {
    if (!entry.log) continue;
    std::ranges::partition(nodes, [&, &entry = entry](NodeId node) {
      return node != entry.lead.node && std::ranges::count(entry.log->replicas, node, &Member::node) > 0;
    });
  }
  nodes.resize(count);
  Give([&] { administrator_.Drain(nodes); });
  administrator_.AwaitIdle(nodes);
  if (dice_.OneIn(4)) return Give([&] { administrator_.Resume(nodes); });
  if (dice_.OneIn(2)) administrator_.Remove(nodes);
  cluster_.At({}, [=, this] {
    spdlog::info("the drained nodes are stopped");
    for (const NodeId node : nodes) cluster_.Destroy(node);
    stopped_.insert(nodes.begin(), nodes.end());
    if (dice_.OneIn(2)) injector_.RestartALead();
  });
}

}  // namespace tine::simulation
