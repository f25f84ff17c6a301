#include "node/testing/ordeal.h"

#include <spdlog/spdlog.h>

#include "node/testing/fault_injector.h"
#include "node/testing/model_administrator.h"
#include "node/testing/model_client.h"
#include "run/run_id.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;
using schedule::testing::ModelProgram;

constexpr auto kPatience = 300s;
// A fault that has lasted for the first of these should have been noticed, so that a job of a second takes under the
// second. That is less than any one of the limits on a call to a hung disk.
constexpr auto kTimeToNotice = 30s;
constexpr auto kQuickEnough = 30s;
// For how long the administrator lets etcd go without a quorum. A hasty one does not wait for members that will return.
constexpr auto kPatienceWithEtcd = 15s;
constexpr auto kHasteWithEtcd = 5s;

class Ordeal {
 public:
  Ordeal(SimulatedCluster& cluster, std::set<Fault> faults, std::optional<std::size_t> leaving)
      : cluster_(cluster),
        dice_(cluster.dice()),
        faults_(std::move(faults)),
        leaving_(leaving.value_or(0)),
        budget_(cluster, leaving),
        injector_(cluster, budget_, [this] { return AddClient(AnyProgram()).run(); }) {}

  void Run() {
    // The first start needs every member.
    if (!cluster_.has_site_etcd()) Demand([&] { return AllMembersVote(); }, [] { return "etcd was never founded"; });
    if (!cluster_.has_site_etcd()) cluster_.threads().Start(cluster_.client_host(), [this] { RecoverWhenStuck(); });
    if (!faults_.empty() && !dice_.OneIn(3)) {
      AddClient(SmallProgram());
      AwaitClients();
    }
    const auto chance = [&](double most) { return dice_.OneIn(2) ? 0 : most * dice_.Below(4) / 3; };
    cluster_.SetWeather({chance(0.02), chance(0.1), chance(0.02), chance(0.003)});
    for (std::uint64_t jobs = 1 + dice_.Below(3); jobs > 0; --jobs) AddClient(AnyProgram());
    if (faults_.contains(Fault::kChanges)) StartThread([this] { ChangeTheCluster(); });
    InjectFaults();
    cluster_.SetWeather({});
    const Time last_fault = cluster_.now();
    AwaitRepair();
    if (budget_.has_lasting_fault() && !cluster_.breach()) CheckNewJobsAreQuick(last_fault);
    if (!faults_.empty() && !budget_.is_all_taken() && dice_.OneIn(2)) LoseTwoMore();
    const auto is_free = [&](NodeId node) { return !cluster_.up(node) || cluster_.node(node).empty(); };
    Demand([&] { return std::ranges::all_of(SoundNodes(), is_free); }, [] { return "a scheduler never freed a run"; });
  }

 private:
  void Demand(const std::function<bool()>& condition, const std::function<std::string()>& complaint) {
    const Duration limit = std::max(injector_.calm_at() - cluster_.now(), Duration()) * !faults_.empty() + kPatience;
    if (!cluster_.RunUntil([&] { return cluster_.breach() || condition(); }, limit)) cluster_.Breach(complaint());
  }

  void InjectFaults() {
    const std::vector<Fault> unclean(faults_.begin(), faults_.end());
    for (std::uint64_t left = unclean.empty() ? dice_.Below(12) : 1 + dice_.Below(8); left > 0; --left) {
      cluster_.RunFor(dice_.Below(dice_.OneIn(4) ? 6000ms : 800ms));
      if (unclean.empty() || (left > 1 && dice_.OneIn(2))) {
        injector_.InjectClean();
        continue;
      }
      injector_.Inject(unclean[dice_.Below(unclean.size())]);
      if (dice_.OneIn(3)) AddClient(SmallProgram());
    }
  }

  void AwaitClients() {
    Demand([&] { return busy_threads_ == 0; },
           [&] {
             const bool jobs_ended = std::ranges::all_of(
                 cluster_.entries(), [](const auto& run) { return run.second.stage >= RunStage::kSettled; });
             return is_changing_ && jobs_ended ? "a change of the cluster never finished: " + administrator_.obstacle()
                                               : "a job never finished:" + DescribeRuns();
           });
  }

  void AwaitRepair() {
    AwaitClients();
    Demand([&] { return AllUp(); }, [] { return "a node never came back"; });
    if (cluster_.breach()) return;
    audit_ = Fail(ErrorKind::kUnavailable, "the audit hangs");
    cluster_.threads().Start(cluster_.client_host(), [&] {
      while (!(audit_ = Audit())) cluster_.threads().Sleep(4s);
    });
    Demand([&] { return audit_.has_value(); }, [&] { return audit_.error().message + ":" + DescribeRuns(); });
  }

  void CheckNewJobsAreQuick(Time last_fault) {
    cluster_.RunFor(std::max(std::max(last_fault + kTimeToNotice, injector_.calm_at() + 10s) - cluster_.now(), {}));
    for (int jobs = 0; jobs < 2; ++jobs) AddClient(SmallProgram(), /*is_gentle=*/true);
    if (!cluster_.RunUntil([&] { return cluster_.breach() || busy_threads_ == 0; }, kQuickEnough)) {
      cluster_.Breach("a small job was slow, long after the last fault began:" + DescribeRuns());
    }
  }

  void LoseTwoMore() {
    cluster_.RunFor(std::max(injector_.calm_at() - cluster_.now(), {}));
    // A member that is cut off from etcd's leader is as good as lost, whichever of the two is to blame.
    if (injector_.has_cut() && !cluster_.RunUntil([&] { return AllMembersVote(); }, kTimeToNotice)) return;
    Demand([&] { return AllMembersVote(); }, [] { return "a member of etcd never voted again"; });
    AwaitRepair();
    if (cluster_.breach()) return;
    budget_.OnRepaired();
    spdlog::info("all is repaired");
    for (int losses = 0; losses < 2; ++losses) {
      injector_.LoseAHolder();
      cluster_.RunFor(dice_.Below(2000ms));
    }
    AwaitRepair();
  }

  ModelProgram AnyProgram() {
    using namespace schedule::testing;
    // Long enough to outlast a change of the cluster.
    if (faults_.contains(Fault::kChanges) && dice_.OneIn(2)) {
      return WithLoggedCalls(ByDepth({{{Op::kFork, 2}, {Op::kJoin}, {Op::kCompute, 20'000}}, {{Op::kCompute, 10}}}));
    }
    ModelProgram program = RandomProgram(dice_.Roll(), /*widest_fork=*/std::max(4U, cluster_.node_count() / 2));
    return dice_.OneIn(3) ? program : WithLoggedCalls(program);
  }

  static ModelProgram SmallProgram() {
    using namespace schedule::testing;
    return WithLoggedCalls(ByDepth({{{Op::kFork, 8}, {Op::kJoin}, {Op::kRead}},
                                    {{Op::kReadSaved}, {Op::kRead}, {Op::kCompute, 100}, {Op::kWrite}}}));
  }

  void StartThread(std::function<void()> body) {
    ++busy_threads_;
    cluster_.threads().Start(cluster_.client_host(), [this, body = std::move(body)] {
      body();
      --busy_threads_;
    });
  }

  ModelClient& AddClient(ModelProgram program, bool is_gentle = false) {
    ModelClient& client = clients_.emplace_back(cluster_, std::move(program));
    StartThread([=, this, &client] { Use(client, is_gentle); });
    return client;
  }

  void Use(ModelClient& client, bool is_gentle) {
    cluster_.threads().Sleep(dice_.Below(2000ms));
    const Time submitted = cluster_.now();
    client.Submit();
    const bool stops = !is_gentle && dice_.OneIn(8);
    if (stops) {
      cluster_.threads().Sleep(dice_.Below(2000ms));
      if (dice_.OneIn(2)) return client.Stop(/*remove=*/true);
      client.Stop(/*remove=*/false);
    }
    const RunEntry entry = client.Wait();
    if (!IsAnswer(entry.status)) {
      if (!stops && (is_gentle || !(injector_.may_abort() || has_recovered_)))
        cluster_.Breach("a job was aborted needlessly:" + DescribeRuns());
      return;
    }
    if (cluster_.config().nodes.size() >= kCopies && !entry.acknowledged()) {
      cluster_.Breach("an answer was not acknowledged:" + DescribeRuns());
    }
    cluster_.threads().Start(cluster_.client_host(), [&] { client.KeepAsking(); });
    if (!is_gentle && dice_.OneIn(4)) injector_.StrikeAtAcknowledgement(entry);
    if (budget_.has_damaged()) client.CheckNewCopies(submitted, budget_.damaged_at());
    if (!is_gentle && dice_.OneIn(8)) client.Stop(/*remove=*/true);
  }

  void ChangeTheCluster() {
    is_changing_ = true;
    cluster_.threads().Sleep(dice_.Below(5000ms));
    if (cluster_.config().nodes.size() < cluster_.node_count()) administrator_.Add();
    if (leaving_ > 0) DrainSome();
    is_changing_ = false;
  }

  // Unless it is hasty, it steps in only where etcd cannot have a proof. Any other wait that lasts is still a breach.
  void RecoverWhenStuck() {
    const bool hasty = faults_.contains(Fault::kOldMinority) && dice_.OneIn(2);
    ModelAdministrator administrator(cluster_, budget_.broken());
    for (Time fine_at = cluster_.now();; cluster_.threads().Sleep(1s)) {
      bool has_quorum = false;
      bool lacks_proof = hasty;
      for (const etcd::MemberAddress& member : cluster_.config().etcd) {
        const SimulatedProcess* process = cluster_.process(member.node);
        const bool is_lost = budget_.broken().contains(member.node) || stopped_.contains(member.node);
        has_quorum |= !is_lost && process != nullptr && process->votes();
        lacks_proof |= is_lost || (process != nullptr && process->needs_recover());
      }
      if (has_quorum || !lacks_proof) fine_at = cluster_.now();
      if (cluster_.now() < fine_at + (hasty ? kHasteWithEtcd : kPatienceWithEtcd) || !administrator.Recover()) continue;
      fine_at = cluster_.now();
      if (std::exchange(has_recovered_, true)) continue;
      cluster_.threads().Start(cluster_.client_host(), [this] { RemoveTheLost(); });
    }
  }

  // After a recovery, the census waits for every node.
  void RemoveTheLost() {
    ModelAdministrator administrator(cluster_, budget_.broken());
    for (;; cluster_.threads().Sleep(1s)) {
      std::vector<NodeId> lost = cluster_.config().AllNodes();
      std::erase_if(lost, [&](NodeId node) { return !budget_.broken().contains(node) && !stopped_.contains(node); });
      if (lost.empty()) continue;
      administrator.Drain(lost);
      administrator.Remove(lost);
    }
  }

  // Those that have a log go first. Once they are idle, nothing may depend on them, so their loss is outside the
  // budget.
  void DrainSome() {
    std::vector<NodeId> nodes = Rank(PlacementKey{dice_.Roll()}, cluster_.config().NodesIn(NodeState::kActive));
    for (const auto& [run, entry] : cluster_.entries()) {
      if (!entry.log) continue;
      std::ranges::partition(nodes, [&, &entry = entry](NodeId node) {
        return node != entry.lead.node && std::ranges::count(entry.log->replicas, node, &Member::node) > 0;
      });
    }
    nodes.resize(leaving_);
    administrator_.Drain(nodes);
    administrator_.AwaitIdle(nodes);
    if (dice_.OneIn(4)) return administrator_.Resume(nodes);
    if (dice_.OneIn(2)) administrator_.Remove(nodes);
    cluster_.At({}, [=, this] {
      spdlog::info("the drained nodes are stopped");
      for (const NodeId node : nodes) cluster_.Destroy(node);
      stopped_.insert(nodes.begin(), nodes.end());
      if (dice_.OneIn(2)) injector_.RestartALead();
    });
  }

  std::vector<NodeId> SoundNodes() const {
    std::vector<NodeId> nodes = cluster_.config().AllNodes();
    std::erase_if(nodes, [&](NodeId node) { return budget_.broken().contains(node) || stopped_.contains(node); });
    return nodes;
  }

  bool AllUp() const {
    return std::ranges::all_of(SoundNodes(), [&](NodeId node) { return cluster_.process(node) != nullptr; });
  }

  bool AllMembersVote() const {
    return std::ranges::all_of(SoundNodes(), [&](NodeId node) {
      return cluster_.process(node) != nullptr && cluster_.process(node)->votes_if_seated();
    });
  }

  Result<> Audit() {
    std::set<NodeId> useless = budget_.useless();
    useless.insert(stopped_.begin(), stopped_.end());
    for (ModelClient& client : clients_) {
      const Result<> sound = client.Audit(SoundNodes(), useless, budget_.has_lasting_fault());
      if (!sound) return Fail(sound.error().kind, "run {}: {}", ToString(client.run()), sound.error().message);
    }
    return {};
  }

  std::string DescribeRuns() const {
    std::string text;
    for (const auto& [run, entry] : cluster_.entries()) {
      text += fmt::format("\n  {} is {} at stage {}, in epoch {} of {}. {}", ToString(run), ToString(entry.status),
                          std::to_underlying(entry.stage), std::to_underlying(entry.epoch), ToString(entry.lead.node),
                          entry.reason);
    }
    return text;
  }

  SimulatedCluster& cluster_;
  Dice& dice_;
  const std::set<Fault> faults_;
  const std::size_t leaving_;
  FaultBudget budget_;
  FaultInjector injector_;
  ModelAdministrator administrator_{cluster_, budget_.broken()};
  std::deque<ModelClient> clients_;
  int busy_threads_ = 0;
  bool is_changing_ = false;
  bool has_recovered_ = false;
  std::set<NodeId> stopped_;  // After they were drained.
  Result<> audit_;
};

}  // namespace

void RunOrdeal(SimulatedCluster& cluster) { Ordeal(cluster, {}, std::nullopt).Run(); }

void RunUncleanOrdeal(SimulatedCluster& cluster) {
  Dice& dice = cluster.dice();
  const std::set<Fault> faults = ChooseFaults(dice);
  // etcd on the nodes can still lose its quorum for good, so it is not yet in the default mix.
  if (faults.contains(Fault::kEtcdFlip) || faults.contains(Fault::kOldMinority) ||
      (!dice.OneIn(3) && faults != std::set{Fault::kNeverReturns})) {
    cluster.RunEtcdOnNodes();
  }
  std::optional<std::size_t> leaving;
  if (faults.contains(Fault::kChanges)) {
    if (cluster.node_count() > kCopies && dice.OneIn(2)) cluster.KeepSpares(1);
    leaving = std::min<std::size_t>(dice.Below(3), cluster.node_count() - kCopies);
  }
  Ordeal(cluster, faults, leaving).Run();
}

}  // namespace tine::simulation
