// On whole nodes: what a run has shown is never replaced by less. See journal/shown.md.
#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/node/testing/onlooker.h"
#include "cluster/node/testing/scenario.h"

namespace tine::simulation {
namespace {

using schedule::testing::ModelProgram;
using schedule::testing::Op;
using schedule::testing::Script;

// Its tests end one by one while its root is printing. With `hangs`, the last never does.
ModelProgram Regression(bool hangs = false) {
  constexpr std::uint32_t kTests = 12;
  return [hangs](const TaskId& task) -> Script {
    if (task.is_root()) return {{Op::kFork, kTests}, {Op::kJoin}, {Op::kCompute, 25'000}};
    if (hangs && task.number() + 1 == kTests) return {{Op::kSpin}};
    return {{Op::kCompute, 300 + 700 * task.number()}, {Op::kWrite}, {Op::kWrite}};
  };
}

// One run, and faults that are aimed at what it has saved. Any number of nodes may be down, for longer than anything
// would care to wait. But only two ever lose their disks, so there is always a copy of what had all its copies.
class Siege {
 public:
  Siege(SimulatedCluster& cluster, Scenario& scenario, ModelProgram program)
      : cluster_(cluster), scenario_(scenario), dice_(cluster.dice()), run_(cluster, std::move(program)) {
    scenario_.Finish("it is submitted", [&] { run_.Start(); });
    for (const NodeId node : nodes_) cluster_.disk(node).TakeCopy();
  }

  Onlooker& run() { return run_; }

  void Cancel() {
    spdlog::info("the run is cancelled");
    cluster_.threads().Start(cluster_.client_host(), [this] { run_.client().Stop(/*remove=*/false); });
  }

  // With `cancels`, the run is cancelled at some moment of it.
  void Strike(bool cancels) {
    const RunEntry entry = run_.entry();
    const Duration time = 2s + dice_.Below(dice_.OneIn(6) ? Duration(6min) : Duration(40s));
    const std::uint64_t kind = dice_.Below(6);
    spdlog::info("strike {} begins, for {} s", kind, time / 1s);
    if (kind == 0) {
      LeaveOnlyTwo(entry, time);
    } else if (kind == 1) {
      CutOffLead(entry.lead.node, time);
    } else if (kind == 2) {
      TakeDown(NodesOf(entry.parts[dice_.Below(entry.parts.size())].holders), time);
    } else if (entry.progress) {
      TakeDown(kind == 3 ? entry.progress->pack_holders : entry.progress->holders, time);
    }
    if (kind >= 2 && !dice_.OneIn(4)) cluster_.Crash(entry.lead.node, dice_.Below(time));
    if (cancels) cluster_.At(kind == 0 ? time + dice_.Below(3000ms) : dice_.Below(time), [this] { Cancel(); });
    if (dice_.OneIn(3)) cluster_.At(dice_.Below(time), [this] { cluster_.Crash(run_.entry().lead.node, 1s); });
    cluster_.RunFor(time + 3s);
  }

 private:
  void LoseDiskIfAllowed(NodeId node, Duration down_for) {
    const bool was_up = cluster_.up(node);
    cluster_.Crash(node, down_for);
    if (!was_up || (losers_.size() == 2 && !losers_.contains(node))) return;
    losers_.insert(node);
    spdlog::info("{} loses its disk", ToString(node));
    dice_.OneIn(2) ? cluster_.disk(node).Empty() : cluster_.disk(node).RollBack();
  }

  // Some of them are soon back, but without their copies.
  void TakeDown(const std::vector<NodeId>& nodes, Duration time) {
    for (const NodeId node : nodes | std::views::take(kCopies)) {
      dice_.OneIn(3) ? LoseDiskIfAllowed(node, dice_.Below(2000ms)) : cluster_.Crash(node, time);
    }
  }

  // Whatever only those two have saved is then lost.
  void LeaveOnlyTwo(const RunEntry& entry, Duration time) {
    const std::set<NodeId> left = {entry.lead.node, cluster_.AnyNode()};
    for (const NodeId node : nodes_) {
      if (!left.contains(node)) cluster_.Crash(node, time);
    }
    cluster_.At(time - 1s, [=, this] {
      for (const NodeId node : left) LoseDiskIfAllowed(node, 1s);
    });
  }

  // It still reaches etcd, so it can end the run.
  void CutOffLead(NodeId lead, Duration time) {
    const auto is_cut = [lead, hosts = cluster_.etcd_host()](NodeId from, NodeId to) {
      return (from == lead || to == lead) && from < hosts && to < hosts;
    };
    cluster_.Partition(is_cut, time);
    cluster_.At(time - 1s, [=, this] { LoseDiskIfAllowed(lead, 1s); });
  }

  SimulatedCluster& cluster_;
  Scenario& scenario_;
  Dice& dice_;
  const std::vector<NodeId> nodes_ = cluster_.config().AllNodes();
  std::set<NodeId> losers_;
  Onlooker run_;
};

void CheckAgainstWholeRun(SimulatedCluster& cluster, Scenario& scenario, Onlooker& run) {
  scenario.Finish("it ends, and can be read", [&] { run.AwaitEnd(); });
  Onlooker whole(cluster, Regression());
  scenario.Finish("the same job runs to its end", [&] { whole.Start(), whole.AwaitEnd(); });
  if (!cluster.breach()) scenario.Finish("the two are compared", [&] { run.CheckAgainst(whole); });
}

TEST(Shown, IsKeptByAnAbortUnderRandomFaults) {
  CheckScenario(20, 6, [](SimulatedCluster& cluster, Scenario& scenario) {
    Siege siege(cluster, scenario, Regression());
    for (std::uint64_t strikes = 1 + cluster.dice().Below(3); strikes > 0; --strikes) {
      cluster.RunFor(2s + cluster.dice().Below(10'000ms));
      siege.Strike(/*cancels=*/strikes == 1);
    }
    CheckAgainstWholeRun(cluster, scenario, siege.run());
  });
}

// L3001. Whatever has happened until then, any two disks may be lost at once.
TEST(Shown, OutlastsAnyTwoDisksAmidFullOnesAndChangesOfLead) {
  CheckScenario(12, 5, [](SimulatedCluster& cluster, Scenario& scenario) {
    Siege siege(cluster, scenario, Regression(/*hangs=*/true));
    Dice& dice = cluster.dice();
    std::vector<NodeId> nodes = cluster.config().AllNodes();
    cluster.RunFor(dice.Below(12'000ms));
    // The lead and one other keep their room. With a little left, a disk takes progress but no pack.
    std::swap(nodes[0], *std::ranges::find(nodes, siege.run().entry().lead.node));
    std::swap(nodes[1], nodes[1 + dice.Below(nodes.size() - 1)]);
    const std::uint64_t free_bytes = dice.OneIn(2) ? 0 : 45 << 20;
    for (const NodeId node : nodes | std::views::drop(2)) cluster.disk(node).set_free_bytes(free_bytes);
    cluster.RunFor(dice.Below(15'000ms));
    if (free_bytes > 0 || dice.OneIn(3)) cluster.Crash(nodes[0], 1s);
    cluster.RunFor(15s);
    if (free_bytes == 0) siege.Cancel();
    cluster.RunFor(15s);
    // An abort that has shown nothing does not wait for a third disk. So its record may have only these two.
    const RunEntry entry = siege.run().entry();
    const bool has_shown = siege.run().shown_bytes() > 0 || siege.run().shown_verdicts() > 0;
    const bool is_short =
        std::ranges::any_of(entry.parts, [](const auto& part) { return part.holders.size() < kCopies; });
    if (has_shown || entry.stage != RunStage::kSettled || !is_short) {
      for (const NodeId node : nodes | std::views::take(2)) scenario.Empty(node);
    }
    siege.Cancel();
    cluster.RunFor(5s);
    for (const NodeId node : nodes) cluster.disk(node).set_free_bytes(std::nullopt);
    CheckAgainstWholeRun(cluster, scenario, siege.run());
  });
}

// L3001. Every node leads as many runs as it may, so none takes this one up again.
TEST(Shown, IsRepairedWhileItsRunWaitsForItsTurn) {
  CheckScenario(
      1, 3,
      [](SimulatedCluster& cluster, Scenario& scenario) {
        Siege siege(cluster, scenario, Regression(/*hangs=*/true));
        scenario.Await("all is shown", [&] { return siege.run().shown_verdicts() == 11; });
        std::deque<ModelClient> others;
        for (int i = 0; i < 80; ++i) {
          ModelClient& other = others.emplace_back(cluster, [](const TaskId&) -> Script { return {{Op::kSpin}}; });
          other.SetPriority(1);
          scenario.Finish("another is submitted", [&] { other.Submit(); });
          cluster.RunFor(600ms);
        }
        std::vector<NodeId> nodes = cluster.config().AllNodes();
        while (!nodes.empty()) {  // Its lead goes first, and its next lead last.
          const NodeId lead = siege.run().entry().lead.node;
          const NodeId node =
              *std::ranges::min_element(nodes, {}, [&](NodeId one) { return (one == lead) != (nodes.size() == 3); });
          std::erase(nodes, node);
          cluster.Crash(node, node == lead ? 10s : 500ms);
          cluster.disk(node).Empty();
          cluster.RunFor(30s);
        }
        siege.Cancel();
        for (ModelClient& other : others)
          scenario.Finish("another is cancelled", [&] { other.Stop(/*remove=*/false); });
        CheckAgainstWholeRun(cluster, scenario, siege.run());
      },
      /*slots=*/4);
}

// B3610.
TEST(Shown, ALateMessageDoesNotReviveARunThatHasEnded) {
  CheckScenario(2, 3, [](SimulatedCluster& cluster, Scenario& scenario) {
    Onlooker run(cluster, Regression());
    scenario.Finish("it is submitted", [&] { run.Start(); });
    const StoredEntry early{run.entry(), /*revision=*/1};
    scenario.Finish("it ends", [&] { run.AwaitEnd(); });
    cluster.RunFor(2s);
    const NodeId lead = early.entry.lead.node;
    bool is_done = false;
    cluster.threads().Start(lead, [&] {
      cluster.roles(lead)->leads().Learn(early);
      if (cluster.roles(lead)->leads().Find(early.entry.id)) cluster.Breach("it is led again");
      is_done = true;
    });
    scenario.Await("the message has come", [&] { return is_done; });
  });
}

// Once it has shown something, the lead is lost, and the holders of its progress are down for `time`.
std::vector<NodeId> LoseLeadAndHolders(SimulatedCluster& cluster, Scenario& scenario, Onlooker& run, Duration time) {
  scenario.Await("much is shown", [&] { return run.shown_verdicts() >= 11 && run.shown_bytes() > 100; });
  const RunEntry entry = run.entry();
  for (const NodeId node : entry.progress->holders) cluster.Crash(node, time);
  cluster.Crash(entry.lead.node, 1s);
  scenario.Await("a lead names the holders", [&] {
    const auto is_named = [&](NodeId node) { return run.waiting_for().contains(ToString(node)); };
    return std::ranges::all_of(entry.progress->holders, is_named);
  });
  return entry.progress->holders;
}

TEST(Shown, ACancelStopsTheTasksAndWaitsForTheHoldersHoweverLongTheyAreDown) {
  CheckScenario(2, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    Siege siege(cluster, scenario, Regression(/*hangs=*/true));
    LoseLeadAndHolders(cluster, scenario, siege.run(), 8min);
    siege.Cancel();
    cluster.RunFor(10s);
    for (const NodeId node : cluster.config().AllNodes()) {
      if (!cluster.up(node)) continue;
      cluster.node(node).Tell([&](schedule::Scheduler& scheduler) {
        if (scheduler.workload().busy_slots > 0) cluster.Breach("a task goes on");
      });
    }
    cluster.RunFor(7min);
    if (siege.run().entry().stage != RunStage::kOpen) cluster.Breach("it has ended without them");
    CheckAgainstWholeRun(cluster, scenario, siege.run());
  });
}

TEST(Shown, TheWaitEndsWhenTheHoldersAreRemovedOrTheRunIsPurged) {
  CheckScenario(4, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    Siege siege(cluster, scenario, Regression(/*hangs=*/true));
    const std::vector<NodeId> holders = LoseLeadAndHolders(cluster, scenario, siege.run(), kForever);
    siege.run().AllowLoss();
    siege.Cancel();
    const bool is_purged = cluster.dice().OneIn(2);
    if (is_purged) {
      scenario.Finish("it is removed", [&] { siege.run().client().Stop(/*remove=*/true); });
      cluster.RunFor(2min);
      if (siege.run().entry().stage != RunStage::kOpen) cluster.Breach("it has ended in the bin without them");
    }
    scenario.Finish("they are given up", [&] {
      is_purged ? siege.run().client().Purge() : scenario.administrator().RemoveByForce(holders);
    });
    const RunStage last = is_purged ? RunStage::kRemoved : RunStage::kSettled;
    scenario.Await("it ends", [&] { return siege.run().entry().stage == last; });
  });
}

// As docs/limits.md says.
TEST(Shown, IsLostWithAllThreeOfItsDisks) {
  CheckScenario(2, 7, [](SimulatedCluster& cluster, Scenario& scenario) {
    Siege siege(cluster, scenario, Regression(/*hangs=*/true));
    const std::vector<NodeId> holders = LoseLeadAndHolders(cluster, scenario, siege.run(), 60s);
    siege.run().AllowLoss();
    siege.Cancel();
    for (const NodeId node : holders) cluster.disk(node).Empty();
    scenario.Finish("it ends", [&] {
      if (!siege.run().AwaitEnd().text.empty()) cluster.Breach("there was a fourth copy");
    });
  });
}

}  // namespace
}  // namespace tine::simulation
