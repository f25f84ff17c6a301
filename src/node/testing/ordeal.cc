#include "node/testing/ordeal.h"

#include <spdlog/spdlog.h>

#include "node/testing/model_client.h"
#include "run/run_id.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 300s;

class Ordeal {
 public:
  explicit Ordeal(SimulatedCluster& cluster) : cluster_(cluster), dice_(cluster.dice()), nodes_(cluster.node_count()) {}

  void Run() {
    const auto chance = [&](double most) { return dice_.OneIn(2) ? 0 : most * dice_.Below(4) / 3; };
    cluster_.SetWeather({chance(0.02), chance(0.1), chance(0.02), chance(0.003)});
    for (std::uint64_t jobs = 1 + dice_.Below(3); jobs > 0; --jobs) AddClient();
    for (std::uint64_t faults = dice_.Below(12); faults > 0; --faults) {
      cluster_.RunFor(dice_.Below(dice_.OneIn(4) ? 6000ms : 800ms));
      InjectFault();
    }
    cluster_.SetWeather({});
    Demand([&] { return busy_clients_ == 0; }, [&] { return "a job never finished:" + DescribeRuns(); });
    Demand([&] { return AllUp(); }, [] { return "a node never came back"; });

    Result<> audit = Fail(ErrorKind::kUnavailable, "the audit hangs");
    cluster_.threads().Start(cluster_.client_host(), [&] {
      while (!(audit = Audit())) cluster_.threads().Sleep(4s);
    });
    Demand([&] { return audit.has_value(); }, [&] { return audit.error().message + ":" + DescribeRuns(); });
    Demand([&] { return cluster_.AllForgotten(); }, [] { return "a scheduler never freed a run"; });
  }

 private:
  void Demand(const std::function<bool()>& condition, const std::function<std::string()>& complaint) {
    if (!cluster_.RunUntil([&] { return cluster_.breach() || condition(); }, kPatience)) cluster_.Breach(complaint());
  }

  void AddClient() {
    using namespace schedule::testing;
    ModelProgram program = RandomProgram(dice_.Roll(), /*widest_fork=*/std::max(4U, nodes_ / 2));
    ModelClient& client = clients_.emplace_back(cluster_, dice_.OneIn(3) ? program : WithLoggedCalls(program));
    ++busy_clients_;
    cluster_.threads().Start(cluster_.client_host(), [&] {
      Use(client);
      --busy_clients_;
    });
  }

  void Use(ModelClient& client) {
    cluster_.threads().Sleep(dice_.Below(2000ms));
    client.Submit();
    const bool stops = dice_.OneIn(8);
    if (stops) {
      cluster_.threads().Sleep(dice_.Below(2000ms));
      if (dice_.OneIn(2)) return client.Stop(/*remove=*/true);
      client.Stop(/*remove=*/false);
    }
    const RunEntry entry = client.Wait();
    if (!IsAnswer(entry.status)) {
      if (!stops && lost_disks_.empty()) cluster_.Breach("a job was aborted needlessly:" + DescribeRuns());
      return;
    }
    if (nodes_ >= 3 && !entry.acknowledged()) cluster_.Breach("an answer was not acknowledged:" + DescribeRuns());
    if (dice_.OneIn(4)) StrikeAtAcknowledgement(entry);
    if (dice_.OneIn(8)) client.Stop(/*remove=*/true);
  }

  void InjectFault() {
    const NodeId node = AnyVictim();
    const Duration time = cluster_.AnyFaultTime();
    const std::uint64_t kind = dice_.Below(14);
    spdlog::info("fault {} at {} for {:.3f} s", kind, ToString(node), time / 1.0s);
    switch (kind) {
      case 0:
        return cluster_.Crash(node, time);
      case 1:
        return cluster_.Pause(node, time);
      case 2:
        return cluster_.Isolate(node, time);
      case 3:
        return CutPower(node, time);
      case 4:
        return CutAllPower(time);
      case 5:
        return LoseDisk(node, time, &Disk::Empty);
      case 6:
        return LoseDisk(node, time, &Disk::RollBack);
      case 7:
        for (std::uint32_t id = 0; id < nodes_; ++id) cluster_.disk(NodeId{id}).TakeCopy();
        return;
      case 8:
        return cluster_.Pause(cluster_.etcd_host(), time);
      case 9:
        return cluster_.CutOneWay(node, cluster_.etcd_host(), time);
      case 10:
        return Split(time);
      case 11:
        cluster_.threads().skew(node) = dice_.Below(7200s) - 3600s;
        return;
      default:
        return cluster_.InjectFault(nodes_);
    }
  }

  // Half of the time, a lead.
  NodeId AnyVictim() {
    const auto entry = cluster_.entries().find(clients_[dice_.Below(clients_.size())].run());
    return entry != cluster_.entries().end() && dice_.OneIn(2) ? entry->second.lead.node : NodeId(dice_.Below(nodes_));
  }

  // Into two sides, with etcd and the clients on either or on both; and perhaps one way only.
  void Split(Duration time) {
    std::vector<std::uint64_t> sides(nodes_ + 2);
    for (std::uint32_t id = 0; id < sides.size(); ++id) sides[id] = dice_.Below(id < nodes_ ? 2 : 3);
    cluster_.Partition(
        [sides, one_way = dice_.OneIn(2)](NodeId from, NodeId to) {
          const auto sender = sides[std::to_underlying(from)];
          return sender + sides[std::to_underlying(to)] == 1 && (sender == 0 || !one_way);
        },
        time);
  }

  void CutPower(NodeId node, Duration time) {
    cluster_.Crash(node, time);
    cluster_.disk(node).LoseUnsyncedWrites();
  }

  void CutAllPower(Duration time) {
    for (std::uint32_t id = 0; id < nodes_; ++id) CutPower(NodeId{id}, time + dice_.Below(500ms));
  }

  void LoseDisk(NodeId node, Duration time, void (Disk::*lose)()) {
    cluster_.Crash(node, time);
    if (nodes_ < 3 || (lost_disks_.size() == 2 && !lost_disks_.contains(node))) return;
    lost_disks_.insert(node);
    (cluster_.disk(node).*lose)();
  }

  // Leaves one copy of a part, and of that only what was synced.
  void StrikeAtAcknowledgement(const RunEntry& entry) {
    std::vector<NodeId> holders = NodesOf(entry.parts[dice_.OneIn(2) ? entry.parts.size() - 1 : 0].holders);
    holders = Rank(PlacementKey{dice_.Roll()}, std::move(holders));
    spdlog::info("run {}: its holders lose power, and two lose their disks", ToString(entry.id));
    for (const NodeId node : holders) CutPower(node, dice_.Below(1000ms));
    for (const NodeId node : holders) LoseDisk(node, {}, &Disk::Empty);
  }

  bool AllUp() {
    for (std::uint32_t id = 0; id < nodes_; ++id) {
      if (cluster_.roles(NodeId{id}) == nullptr) return false;
    }
    return true;
  }

  Result<> Audit() {
    for (ModelClient& client : clients_) {
      const Result<> sound = client.Audit();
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
  const std::uint32_t nodes_;
  std::deque<ModelClient> clients_;
  int busy_clients_ = 0;
  std::set<NodeId> lost_disks_;
};

}  // namespace

void RunOrdeal(SimulatedCluster& cluster) { Ordeal(cluster).Run(); }

}  // namespace tine::simulation
