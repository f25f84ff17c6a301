// For scripts on whole nodes, each of a bug that a sweep of unclean faults found.
#pragma once

#include <gtest/gtest.h>

#include "base/simulation/seeds.h"
#include "cluster/node/testing/model_administrator.h"
#include "cluster/node/testing/model_client.h"
#include "cluster/node/testing/trial.h"
#include "runs/run/run_id.h"

namespace tine::simulation {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace): only tests include this.

class Scenario {
 public:
  explicit Scenario(SimulatedCluster& cluster) : cluster_(cluster) {}

  // `body` runs on the client host.
  void Finish(const std::string& what, const std::function<void()>& body) {
    const auto done = std::make_shared<bool>();
    cluster_.threads().Start(cluster_.client_host(), [=] { body(), *done = true; });
    Await(what, [=] { return *done; });
  }
  void Await(const std::string& what, const std::function<bool()>& condition) {
    if (!cluster_.RunUntil([&] { return cluster_.breach() || condition(); }, 2min)) cluster_.Breach("never: " + what);
  }

  ModelClient& NewClient() {
    return clients_.emplace_back(cluster_, WithLoggedCalls(schedule::testing::RandomProgram(cluster_.dice().Roll())));
  }
  ModelClient& SaveRun() {
    ModelClient& client = NewClient();
    Finish("a job is acknowledged", [this, &client] {
      client.Submit();
      if (!client.Wait().acknowledged()) cluster_.Breach("a job was aborted");
    });
    cluster_.RunFor(3s);
    return client;
  }
  RunEntry EntryOf(const ModelClient& client) const { return cluster_.entries().at(client.run()); }

  void Recover() {
    Finish("etcd is started over", [this] {
      while (!administrator_.Recover()) cluster_.threads().Sleep(1s);
    });
  }
  void Empty(NodeId node) {
    cluster_.Crash(node, 500ms);
    cluster_.disk(node).Empty();
  }
  void EmptySiteEtcd() {
    cluster_.etcd().Kill(cluster_.etcd_host());
    cluster_.etcd().Found(cluster_.etcd_host(), "another", {cluster_.etcd_host()});
    cluster_.etcd().Start(cluster_.etcd_host());
  }
  // From a backup that lacks nothing. It begins a new era all the same.
  void RestoreSiteEtcd() {
    cluster_.etcd().Kill(cluster_.etcd_host());
    cluster_.etcd().Restore(cluster_.etcd_host());
    cluster_.etcd().Start(cluster_.etcd_host());
  }
  // One bit of its value, in a site's etcd.
  void DamageEntry(RunId run) {
    for (const etcd::Entry& entry : cluster_.etcd().Contents()) {
      if (!entry.key.starts_with("/tine/runs/") || !entry.key.ends_with(ToString(run))) continue;
      cluster_.etcd().FlipBit(cluster_.etcd_host(), entry, 8 * entry.value.size() - 1);
    }
  }
  ModelAdministrator& administrator() { return administrator_; }

 private:
  SimulatedCluster& cluster_;
  std::deque<ModelClient> clients_;
  const std::set<NodeId> none_;
  ModelAdministrator administrator_{cluster_, none_};
};

inline void CheckScenario(std::uint64_t seeds, std::uint32_t nodes,
                          const std::function<void(SimulatedCluster&, Scenario&)>& script,
                          std::optional<std::uint32_t> slots = {}) {
  ForEachSeed(seeds, [&](std::uint64_t seed) {
    const auto breach = RunTrial(
                            seed, nodes,
                            [&](SimulatedCluster& cluster) {
                              Scenario scenario(cluster);
                              script(cluster, scenario);
                            },
                            slots)
                            .breach;
    if (breach) ADD_FAILURE() << *breach;
  });
}

}  // namespace tine::simulation
