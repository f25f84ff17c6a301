#include "cluster/node/testing/catastrophe.h"

#include <spdlog/spdlog.h>

#include "cluster/node/testing/model_administrator.h"
#include "cluster/node/testing/model_client.h"
#include "runs/run/run_id.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestAbsence = 30s;
constexpr auto kPatience = 300s;

class Catastrophe {
 public:
  explicit Catastrophe(SimulatedCluster& cluster) : cluster_(cluster), dice_(cluster.dice()) {}

  void Run() {
    cluster_.RunEtcdOnNodes();
    cluster_.RunFor(2s);
    cluster_.threads().Start(cluster_.client_host(), [this] { RecoverImpatiently(); });
    for (std::uint64_t blows = 1 + dice_.Below(2); blows > 0 && !cluster_.breach(); --blows) Strike();
    cluster_.RunUntil([&] { return cluster_.breach().has_value(); }, kLongestAbsence);
    for (ModelClient& client : clients_) {
      if (!cluster_.RunUntil([&] { return cluster_.breach() || client.is_served(); }, kPatience)) {
        cluster_.Breach(fmt::format("run {}: a copy is left, but it is never served again", ToString(client.run())));
      }
    }
  }

 private:
  void Strike() {
    for (std::uint64_t jobs = 1 + dice_.Below(3); jobs > 0; --jobs) AddClient();
    const std::vector<NodeId> nodes = Rank(PlacementKey{dice_.Roll()}, cluster_.config().AllNodes());
    cluster_.RunFor(dice_.Below(2000ms));
    // These come back with sound disks that lag.
    const Duration lag = dice_.Below(8000ms);
    const std::size_t lagging = dice_.Below(3);
    for (const NodeId node : std::span(nodes).first(lagging)) cluster_.Crash(node, lag);
    cluster_.RunFor(lag);
    for (const NodeId node : std::span(nodes).subspan(lagging)) {
      if (dice_.OneIn(5)) continue;
      cluster_.Crash(node, dice_.Below(dice_.OneIn(2) ? 1000ms : kLongestAbsence));
      const bool is_emptied = !dice_.OneIn(3);
      emptied_ += is_emptied;
      if (is_emptied) spdlog::info("the disk of {} is emptied", ToString(node));
      is_emptied ? cluster_.disk(node).Empty() : cluster_.disk(node).LoseUnsyncedWrites();
    }
    for (ModelClient& client : clients_)
      cluster_.threads().Start(cluster_.client_host(), [&] { client.OnDisksLost(emptied_); });
    cluster_.RunFor(dice_.Below(2 * kLongestAbsence));
  }

  void AddClient() {
    using namespace schedule::testing;
    ModelClient& client = clients_.emplace_back(cluster_, WithLoggedCalls(RandomProgram(dice_.Roll(), 2)));
    cluster_.threads().Start(cluster_.client_host(), [&] {
      cluster_.threads().Sleep(dice_.Below(3000ms));
      client.Submit();
      client.KeepAsking(1s);
    });
  }

  // The command does nothing where there is a quorum.
  void RecoverImpatiently() {
    const std::set<NodeId> none;
    ModelAdministrator administrator(cluster_, none);
    while (true) {
      cluster_.threads().Sleep(dice_.Below(20s));
      std::ignore = administrator.Recover();
    }
  }

  SimulatedCluster& cluster_;
  Dice& dice_;
  std::deque<ModelClient> clients_;
  std::size_t emptied_ = 0;
};

}  // namespace

void RunCatastrophe(SimulatedCluster& cluster) { Catastrophe(cluster).Run(); }

}  // namespace tine::simulation
