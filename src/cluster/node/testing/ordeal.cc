#include "cluster/node/testing/ordeal.h"

#include <spdlog/spdlog.h>

#include "cluster/node/testing/administration.h"
#include "cluster/node/testing/catastrophe.h"
#include "cluster/node/testing/fault_injector.h"
#include "cluster/node/testing/model_client.h"
#include "runs/run/run_id.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;
using schedule::testing::ModelProgram;

constexpr auto kPatience = 300s;
// A fault that has lasted for the first of these should have been noticed, so that a job of a second takes under the
// second. That is less than any one of the limits on a call to a hung disk.
constexpr auto kTimeToNotice = 30s;
constexpr auto kQuickEnough = 30s;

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
    if (!faults_.empty()) administration_.StandBy(/*is_hasty=*/faults_.contains(Fault::kOldMinority) && dice_.OneIn(2));
    if (faults_.contains(Fault::kOldConfiguration)) {
      administration_.GrowBehindANodesBack();
    } else if (!faults_.empty() && !dice_.OneIn(3)) {
      AddClient(SmallProgram());
      AwaitClients();
    }
    const auto chance = [&](double most) { return dice_.OneIn(2) ? 0 : most * dice_.Below(4) / 3; };
    cluster_.SetWeather({chance(0.02), chance(0.1), chance(0.02), chance(0.003)});
    for (std::uint64_t jobs = 1 + dice_.Below(3); jobs > 0; --jobs) AddClient(AnyProgram());
    if (faults_.contains(Fault::kChanges)) {
      const std::size_t interruptions = faults_.contains(Fault::kInterruptedChange) ? 1 + dice_.Below(3) : 0;
      StartThread([=, this] { administration_.ChangeTheCluster(leaving_, interruptions); });
    }
    InjectFaults();
    cluster_.SetWeather({});
    const Time last_fault = cluster_.now();
    AwaitRepair();
    if (budget_.has_lasting_fault() && !cluster_.breach()) CheckNewJobsAreQuick(last_fault);
    if (!faults_.empty() && !budget_.is_all_taken() && dice_.OneIn(2)) LoseTwoMore();
    RestoreWhatIsInTheBin();
    // With fewer members, two old disks are more than etcd's own proof allows for.
    if (cluster_.has_forgotten() && !administration_.has_started_over() && cluster_.config().etcd.size() >= 4 &&
        !faults_.contains(Fault::kChanges)) {
      cluster_.Breach("etcd forgot a write, and nobody had told it to go on without proof");
    }
    const auto is_free = [&](NodeId node) { return !cluster_.up(node) || cluster_.node(node).empty(); };
    Demand([&] { return std::ranges::all_of(SoundNodes(), is_free); },
           [&] {
             const std::vector<NodeId> nodes = SoundNodes();
             return "a scheduler never freed a run, on " + ToString(*std::ranges::find_if_not(nodes, is_free));
           });
  }

 private:
  bool Reaches(const std::function<bool()>& condition) {
    const Duration limit = std::max(injector_.calm_at() - cluster_.now(), Duration()) * !faults_.empty() + kPatience;
    return cluster_.RunUntil([&] { return cluster_.breach() || condition(); }, limit);
  }

  void Demand(const std::function<bool()>& condition, const std::function<std::string()>& complaint) {
    if (!Reaches(condition)) cluster_.Breach(complaint());
  }

  // Such a job waits for as long as a node stays away, or until that is removed. Returns whether there was any.
  bool CancelJobsThatWaitForALog() {
    const auto found = std::make_shared<bool>();
    for (ModelClient& client : clients_) {
      const auto entry = cluster_.entries().find(client.run());
      if (entry == cluster_.entries().end() || !injector_.may_abort() || !entry->second.log) continue;
      const auto is_sound = [&](const Member& replica) {
        return cluster_.process(replica.node) != nullptr && !injector_.MayStaySilent(replica.node);
      };
      if (std::ranges::all_of(entry->second.log->replicas, is_sound)) continue;
      cluster_.threads().Start(cluster_.client_host(), [&client, found, lead = entry->second.lead.node] {
        if (!client.SaysThatItWaitsForItsLog(lead)) return;
        *found = true;
        client.Stop(/*remove=*/false);
      });
    }
    return cluster_.RunUntil([&] { return *found; }, 30s);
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
    const auto are_done = [&] { return busy_threads_ == 0; };
    if (Reaches(are_done) || (CancelJobsThatWaitForALog() && Reaches(are_done))) return;
    cluster_.Breach([&] {
      const bool jobs_ended = std::ranges::all_of(
          cluster_.entries(), [](const auto& run) { return run.second.stage >= RunStage::kSettled; });
      return administration_.is_changing() && jobs_ended
                 ? "a change of the cluster never finished: " + administration_.obstacle()
                 : "a job never finished:" + DescribeRuns();
    }());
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
    const bool may_repeat_a_lost_run = cluster_.may_have_lost_runs();
    const bool stops = !is_gentle && dice_.OneIn(faults_.contains(Fault::kBin) ? 3 : 8);
    if (stops) {
      cluster_.threads().Sleep(dice_.Below(2000ms));
      if (dice_.OneIn(2)) return Remove(client);
      client.Stop(/*remove=*/false);
    }
    const RunEntry entry = client.Wait();
    if (!IsAnswer(entry.status)) {
      // An order to recover is no excuse unless it took effect during this run. During its submission is not enough,
      // unless the cluster cannot tell whether an earlier try had an answer.
      const etcd::Era accepted_in = cluster_.EraOfAcceptance(client.run());
      const bool is_in_doubt = may_repeat_a_lost_run && client.era() != accepted_in && WasGivenUp(entry);
      const bool has_met_new_era =
          administration_.has_started_over() && (accepted_in != entry.era() || is_in_doubt || cluster_.has_forgotten());
      if (!stops && (is_gentle || !(injector_.may_abort() || has_met_new_era)))
        cluster_.Breach("a job was aborted needlessly:" + DescribeRuns());
      return;
    }
    if (cluster_.CopiesDue(client.run()) == kCopies && !entry.acknowledged()) {
      cluster_.Breach("an answer was not acknowledged:" + DescribeRuns());
    }
    cluster_.threads().Start(cluster_.client_host(), [&] { client.KeepAsking(3s); });
    if (!is_gentle && dice_.OneIn(4)) injector_.StrikeAtAcknowledgement(entry);
    if (budget_.has_damaged()) client.CheckNewCopies(submitted, budget_.damaged_at());
    if (!is_gentle && dice_.OneIn(faults_.contains(Fault::kBin) ? 2 : 8)) Remove(client);
  }

  void Remove(ModelClient& client) {
    client.Stop(/*remove=*/true);
    if (dice_.OneIn(2)) return client.Purge();
    if (!faults_.contains(Fault::kBin) || dice_.OneIn(2)) return;
    cluster_.threads().Sleep(dice_.Below(5000ms));
    client.Restore();
  }

  void RestoreWhatIsInTheBin() {
    for (ModelClient& client : clients_) {
      if (client.may_be_in_bin()) StartThread([&] { client.Restore(); });
    }
    if (busy_threads_ == 0) return;
    AwaitRepair();
  }

  std::vector<NodeId> SoundNodes() const {
    std::vector<NodeId> nodes = cluster_.config().AllNodes();
    std::erase_if(nodes, [&](NodeId node) { return administration_.IsLost(node); });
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
    useless.insert(administration_.stopped().begin(), administration_.stopped().end());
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
  Administration administration_{cluster_, budget_, injector_};
  std::deque<ModelClient> clients_;
  int busy_threads_ = 0;
  Result<> audit_;
};

void RunWith(SimulatedCluster& cluster, std::set<Fault> faults) {
  Dice& dice = cluster.dice();
  for (const Fault fault : {Fault::kInterruptedChange, Fault::kGrowth, Fault::kOldConfiguration}) {
    if (faults.contains(fault)) faults.insert(Fault::kChanges);
  }
  if (cluster.node_count() <= kCopies) faults.erase(Fault::kOldConfiguration);  // No job could be acknowledged.
  const bool begins_with_two = faults.contains(Fault::kOldConfiguration);
  if (faults.contains(Fault::kCatastrophe)) return RunCatastrophe(cluster);
  const bool needs_members =
      faults.contains(Fault::kEtcdFlip) || faults.contains(Fault::kOldMinority) || begins_with_two;
  const bool needs_site = faults.contains(Fault::kEtcdRestored) || faults.contains(Fault::kEtcdRewound);
  if (needs_members || (!needs_site && !dice.OneIn(3))) cluster.RunEtcdOnNodes();
  std::optional<std::size_t> leaving;
  if (faults.contains(Fault::kChanges)) {
    if (begins_with_two) {
      cluster.KeepSpares(cluster.node_count() - 2);
    } else if (faults.contains(Fault::kGrowth)) {
      cluster.KeepSpares(cluster.node_count() - 1 - dice.Below(std::min(4U, cluster.node_count() - 1)));
    } else if (cluster.node_count() > kCopies && dice.OneIn(2)) {
      cluster.KeepSpares(1);
    }
    leaving = std::min<std::size_t>(dice.Below(3), cluster.node_count() - kCopies);
  }
  Ordeal(cluster, faults, leaving).Run();
}

}  // namespace

void RunOrdeal(SimulatedCluster& cluster) { Ordeal(cluster, {}, std::nullopt).Run(); }

void RunUncleanOrdeal(SimulatedCluster& cluster) { RunWith(cluster, ChooseFaults(cluster.dice())); }

void RunFurtherOrdeal(SimulatedCluster& cluster) { RunWith(cluster, ChooseFurtherFaults(cluster.dice())); }

void RunOldConfigurationOrdeal(SimulatedCluster& cluster) { RunWith(cluster, {Fault::kOldConfiguration}); }

}  // namespace tine::simulation
