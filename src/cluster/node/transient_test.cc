// Scenarios on whole nodes: transient nodes that come and go. See journal/transient-nodes.md.
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

using schedule::testing::FlatProgram;

std::vector<NodeId> AddTransients(SimulatedCluster& cluster, Scenario& scenario, std::uint32_t count) {
  std::vector<NodeId> nodes;
  while (nodes.size() < count) nodes.push_back(cluster.AddTransient());
  scenario.Await("the transient nodes have joined", [&] {
    const Roles* roles = cluster.roles(NodeId{0});
    return roles != nullptr && roles->catalog().peers.view()->transient.contains(nodes.back()) &&
           roles->catalog().peers.view()->transient.size() >= count;
  });
  cluster.RunFor(2s);
  return nodes;
}

std::size_t CountComputing(SimulatedCluster& cluster, std::span<const NodeId> nodes) {
  std::size_t count = 0;
  for (const NodeId node : nodes) count += std::min<std::size_t>(cluster.node(node).CountComputing(), cluster.slots());
  return count;
}

void CheckAllBusyWithin(SimulatedCluster& cluster, std::span<const NodeId> nodes, Duration limit) {
  const Time start = cluster.now();
  while (CountComputing(cluster, nodes) < nodes.size() * cluster.slots()) {
    if (cluster.now() > start + limit) {
      return cluster.Breach(
          fmt::format("{} slots of {} are busy", CountComputing(cluster, nodes), nodes.size() * cluster.slots()));
    }
    cluster.RunFor(250ms);
  }
}

// The most that any of `nodes` has saved of each task.
std::map<std::pair<RunId, TaskId>, Duration> SavedWork(SimulatedCluster& cluster, std::span<const NodeId> nodes) {
  std::map<std::pair<RunId, TaskId>, Duration> saved;
  for (const NodeId node : nodes) {
    for (const auto& [task, checkpoint] : cluster.checkpoints(node)) {
      saved[task] = std::max(saved[task], checkpoint.work());
    }
  }
  return saved;
}

// As the hosts of a spot market go: with no word, and with no refused connection to show it.
void Vanish(SimulatedCluster& cluster, std::span<const NodeId> nodes) {
  cluster.Partition([](NodeId from, NodeId to) { return IsTransient(from) || IsTransient(to); }, kForever);
  for (const NodeId node : nodes) cluster.Pause(node, kForever);
}

// The night has half as many tasks again as there are slots.
void CheckLosingAllLosesNothing(std::uint64_t seeds, std::uint32_t standing, std::uint32_t transient,
                                std::uint32_t slots, std::uint32_t jobs) {
  static constexpr Duration kBetweenCheckpoints = 10s;
  const auto script = [&](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.RunEtcdOnNodes();
    cluster.SetCheckpointInterval(kBetweenCheckpoints);
    ModelClient& earlier = scenario.SaveRun();
    const std::vector<NodeId> stay = cluster.config().AllNodes();
    const std::vector<NodeId> go = AddTransients(cluster, scenario, transient);
    std::deque<ModelClient> night;
    for (std::uint32_t job = 0; job < jobs; ++job) {
      ModelClient& client =
          night.emplace_back(cluster, FlatProgram((standing + transient) * slots * 3 / 2 / jobs, 3'600'000));
      scenario.Finish("a job is taken", [&] { client.Submit(); });
    }
    CheckAllBusyWithin(cluster, go, 30s);
    cluster.RunFor(2 * kBetweenCheckpoints + 5s);

    const auto before = SavedWork(cluster, go);
    if (before.size() < go.size() * slots) cluster.Breach("the transient nodes took too few checkpoints");
    const auto kept = SavedWork(cluster, stay);
    for (const auto& [task, work] : before) {
      if (!kept.contains(task) || kept.at(task) + kBetweenCheckpoints + 1s < work) cluster.Breach("work would be lost");
    }
    if (cluster.dice().OneIn(2)) {
      Vanish(cluster, go);
    } else {
      for (const NodeId node : go) cluster.Destroy(node);
    }
    cluster.RunFor(30s);
    CheckAllBusyWithin(cluster, stay, 0s);
    for (const auto& [task, work] : SavedWork(cluster, stay)) {
      if (kept.contains(task) && work < kept.at(task)) cluster.Breach("a task has started again");
    }
    for (const ModelClient& client : night) {
      const RunEntry entry = scenario.EntryOf(client);
      if (entry.epoch > Epoch{1} || entry.stage != RunStage::kOpen) cluster.Breach("a job was disturbed");
    }
    if (cluster.latest_config().generation != 0) cluster.Breach("the configuration has changed");
    if (!cluster.roles(NodeId{0})->peers().view()->transient.empty()) cluster.Breach("a lost node is still listed");
    scenario.Finish("an earlier run is read", [&] {
      if (!earlier.Verify()) cluster.Breach("it cannot be read");
    });
  };
  CheckScenario(seeds, standing, script, slots);
}

TEST(Transient, LosingAllAtOnceLosesNothing) { CheckLosingAllLosesNothing(4, 5, 15, 2, 4); }

// Minutes, and several GB.
TEST(Transient, DISABLED_LosingAllAtOnceLosesNothingOnAThousandNodes) {
  CheckLosingAllLosesNothing(1, 200, 800, 16, 100);
}

// H682.
TEST(Transient, OneLearnsWhetherItCanBeDialled) {
  CheckScenario(3, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    scenario.SaveRun();
    const NodeId open = cluster.AddTransient();
    const NodeId closed = cluster.AddTransient();
    cluster.ClosePort(closed, 30s);
    const auto knows = [&](NodeId node) {
      return cluster.transient(node) != nullptr && cluster.transient(node)->link().news().cannot_be_dialled;
    };
    bool has_learned = false;
    scenario.Finish("the port is open again", [&] {
      while (cluster.is_closed(closed) || knows(closed)) {
        has_learned |= knows(closed);
        if (knows(open)) cluster.Breach("a sound node thinks that it cannot be dialled");
        cluster.threads().Sleep(250ms);
      }
    });
    if (!has_learned) cluster.Breach("it never learned that it could not be dialled");
  });
}

TEST(Transient, TheirTasksGoOnInIdleSlotsFromTheirCheckpoints) {
  CheckScenario(6, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    cluster.SetCheckpointInterval(2s);
    scenario.SaveRun();
    const std::vector<NodeId> stay = cluster.config().AllNodes();
    // This one holds the standing nodes' slots until the other's tasks have all gone to transient nodes.
    ModelClient first(cluster, FlatProgram(6 * cluster.slots(), 30'000));
    scenario.Finish("a job is taken", [&] { first.Submit(); });
    CheckAllBusyWithin(cluster, stay, 10s);
    const std::vector<NodeId> go = AddTransients(cluster, scenario, 6);
    ModelClient second(cluster, FlatProgram(6 * cluster.slots(), 100'000));
    scenario.Finish("a job is taken", [&] { second.Submit(); });
    const Time start = cluster.now();
    cluster.RunFor(60s);
    if (CountComputing(cluster, go) < 3 * cluster.slots()) cluster.Breach("the transient nodes are not used");
    Vanish(cluster, go);
    const auto go_on = [&] {
      std::size_t tasks = 0;
      for (const NodeId node : stay) tasks += cluster.node(node).CountComputing(second.run());
      return tasks == 6 * cluster.slots();
    };
    if (!cluster.RunUntil(go_on, 30s)) cluster.Breach("some task has not gone on");
    scenario.Finish("the job ends", [&] {
      if (!second.Wait().acknowledged() || !second.Verify()) cluster.Breach("the job has failed");
    });
    if (cluster.now() > start + 130s) cluster.Breach(fmt::format("it took {} s", (cluster.now() - start) / 1s));
  });
}

// Random programs, with logged values and nested forks, are held against a serial replay. The cluster itself checks
// each write to etcd for a transient node among the leads, holders and replicas.
TEST(Transient, JobsHaveTheirAnswersWhileNodesOfBothKindsComeAndGo) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    if (cluster.dice().OneIn(2)) cluster.RunEtcdOnNodes();
    scenario.SaveRun();
    std::vector<NodeId> nodes = AddTransients(cluster, scenario, 6);
    std::vector<ModelClient*> clients;
    for (int round = 0; round < 12; ++round) {
      ModelClient& client = *clients.emplace_back(&scenario.NewClient());
      scenario.Finish("a job is taken", [&] { client.Submit(); });
      cluster.RunFor(cluster.dice().Below(1'500'000us));
      const NodeId node = nodes[cluster.Below(nodes.size())];
      const std::function<void()> faults[] = {
          [&] { cluster.Crash(node, cluster.AnyFaultTime()); },
          [&] { cluster.Pause(node, cluster.AnyFaultTime()); },
          [&] { cluster.Isolate(node, cluster.AnyFaultTime()); },
          [&] { cluster.CutOneWay(node, cluster.AnyNode(), cluster.AnyFaultTime()); },
          [&] { cluster.Destroy(node); },
          [&] { nodes.push_back(cluster.AddTransient()); },
          [&] { cluster.Crash(cluster.AnyNode(), 1s), cluster.RunFor(5s); }};
      faults[cluster.Below(std::size(faults))]();
    }
    for (ModelClient* client : clients) {
      scenario.Finish("a job has its answer", [&] {
        if (!client->Wait().acknowledged()) cluster.Breach("a job was aborted");
        while (!client->Verify()) cluster.threads().Sleep(1s);
      });
    }
  });
}

TEST(Transient, OneThatCannotReachAStandingNodeLeavesAndThatNodeStays) {
  CheckScenario(3, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    ModelClient& client = scenario.SaveRun();
    const std::vector<NodeId> nodes = AddTransients(cluster, scenario, 8);
    const NodeId holder = scenario.EntryOf(client).Holders().front();
    cluster.Partition([=](NodeId from, NodeId to) { return IsTransient(from) && to == holder; }, kForever);
    std::deque<ModelClient> clients;
    const auto has_left = [&](NodeId node) { return !cluster.transient(node)->roles().Check(); };
    while (std::ranges::none_of(nodes, has_left) && clients.size() < 30 && !cluster.breach()) {
      scenario.Finish("a job ends", [&] {
        clients.emplace_back(cluster, FlatProgram(13 * cluster.slots(), 3000)).Submit();
        if (!clients.back().Wait().acknowledged()) cluster.Breach("a job was aborted");
      });
    }
    if (std::ranges::none_of(nodes, has_left)) cluster.Breach("none has noticed");
    if (!cluster.roles(NodeId{0})->peers().view()->IsWilling(holder)) cluster.Breach("the standing node is blamed");
  });
}

TEST(Transient, CanRemoveNothingAndTakeNoLead) {
  CheckScenario(1, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    const RunEntry entry = scenario.EntryOf(scenario.SaveRun());
    const NodeId node = AddTransients(cluster, scenario, 1).front();
    const auto refusals = std::make_shared<std::size_t>();
    const std::vector<PeerRequest> requests = {DropLog(),           SealLog(),      NoteRemoval{{entry}},
                                               ReviewRun{entry.id}, KeepRun{entry}, TellLead{{entry}},
                                               RecallRun{entry.id}};
    cluster.threads().Start(node, [&, refusals] {
      for (const PeerRequest& request : requests) {
        cluster.transient(node)->roles().peers().Scatter(entry.Holders(), request, [=](const std::vector<Bytes>& all) {
          const Result<Done> reply = DecodeReply<Done>(all[0]);
          *refusals += !reply && reply.error().message.contains("transient node may not");
        });
      }
    });
    scenario.Await("each is refused", [&] { return *refusals == requests.size(); });
  });
}

}  // namespace
}  // namespace tine::simulation
