// Many jobs that wait for a full cluster. All times are simulated. See journal/one-queue.md.

#include <gtest/gtest.h>

#include <ctime>

#include "base/simulation/seeds.h"
#include "compute/schedule/shares.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

struct Farm : Simulation {
  Farm(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots, Level of_jobs = kLevelOfCommands)
      : Simulation(seed, nodes, slots), level(of_jobs) {
    SetCheckpointInterval(10h);
  }

  // It has a history, and is led by any node that is up.
  const Job& SubmitList(const std::vector<Duration>& lengths, RunTicket ticket) {
    do ticket.lead = NodeId(Below(node_count()));
    while (!up(ticket.lead));
    ticket.level = level;
    ticket.job.tests.emplace();
    Forecast forecast;
    for (const Duration length : lengths) forecast.children.push_back({.time = length});
    const auto program = [lengths](const TaskId& task) -> Script {
      if (task.is_root())
        return {{.kind = Op::kFork, .amount = static_cast<std::uint32_t>(lengths.size())}, {.kind = Op::kJoin}};
      return {{.kind = Op::kCompute, .amount = static_cast<std::uint32_t>(lengths[task.number()] / 1ms)}};
    };
    return Submit(program, std::move(ticket), std::move(forecast));
  }

  // Of 200 tests each, by 20 users, over ten seconds.
  void SubmitNight(std::uint32_t jobs, Duration shortest, Duration longest) {
    for (std::uint32_t job = 0; job < jobs; ++job, RunFor(10s / jobs)) {
      std::vector<Duration> lengths(200);
      for (Duration& length : lengths) length = shortest + dice().Below(longest - shortest + 1ms);
      SubmitList(lengths, {.user = fmt::format("u{}", Below(20))});
    }
  }

  double BusyShare() {
    std::size_t busy = 0;
    std::size_t all = 0;
    for (std::uint32_t id = 0; id < node_count(); ++id) {
      if (!up(NodeId{id})) continue;
      busy += std::min<std::size_t>(node(NodeId{id}).CountComputing(), slots());
      all += slots();
    }
    return static_cast<double>(busy) / static_cast<double>(all);
  }

  // Of each node, in each second; but for its peers, in all that time. Each is sorted.
  struct Costs {
    std::vector<double> messages;
    std::vector<double> kilobytes;
    std::vector<double> peers;
    double all_messages = 0;
    double host_ms = 0;  // For one node, with the simulator's own.
  };
  Costs Measure(std::chrono::seconds time) {
    for (std::uint32_t id = 0; id < node_count(); ++id) traffic(NodeId{id}).talk = {};
    const std::clock_t start = std::clock();
    RunFor(time);
    const auto seconds = static_cast<double>(time.count());
    Costs costs{.host_ms =
                    1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / seconds / node_count()};
    for (std::uint32_t id = 0; id < node_count(); ++id) {
      const Talk& talk = traffic(NodeId{id}).talk;
      costs.all_messages += costs.messages.emplace_back(static_cast<double>(talk.messages_sent) / seconds);
      costs.kilobytes.push_back(static_cast<double>(talk.bytes_sent) / 1000 / seconds);
      costs.peers.push_back(static_cast<double>(talk.peers.size()));
    }
    for (auto* figures : {&costs.messages, &costs.kilobytes, &costs.peers}) std::ranges::sort(*figures);
    return costs;
  }

  Duration TimeOfUrgentJob(RunTicket ticket) {
    const Time start = now();
    ticket.head_start = true;
    const Job& job = SubmitList(std::vector<Duration>(100, 5s), std::move(ticket));
    RunUntil([&] { return job.ending.has_value(); }, 60s);
    return now() - start;
  }

  Level level;
};

TEST(JobQueue, AJobThatWaitsSendsNothing) {
  Farm cluster(1, 32, 2);
  cluster.SubmitList(std::vector<Duration>(200, 10h), {.user = "ann"});
  cluster.RunFor(10s);
  const double before = cluster.Measure(10s).all_messages;
  for (int job = 0; job < 64; ++job) cluster.SubmitList(std::vector<Duration>(200, 1h), {.user = "ann"});
  cluster.RunFor(10s);
  EXPECT_LT(cluster.Measure(10s).all_messages, before + 3);
}

// Each message that it has had would be answered at length, just when the cluster needs its processor.
TEST(JobQueue, ANodeTellsASlowAccountantLessAndLess) {
  constexpr NodeId kAccountant{1};
  Node node({});
  node.peers.SetLive({kAccountant});
  Shares shares(node);
  const auto count_messages = [&](Duration time, bool are_answered) {
    std::size_t count = 0;
    for (const Time end = node.now + time; node.now < end; node.now += 50ms) {
      shares.Charge("ann", 50ms);
      shares.Tick();
      if (std::exchange(node.effects, {}).empty()) continue;
      ++count;
      if (are_answered) shares.On(kAccountant, Totals());
    }
    return count;
  };
  EXPECT_GE(count_messages(10s, /*are_answered=*/true), 30);
  EXPECT_LE(count_messages(40s, /*are_answered=*/false), 15);
  EXPECT_GE(count_messages(4s, /*are_answered=*/true), 1);
  count_messages(2s, /*are_answered=*/true);
  EXPECT_GE(count_messages(10s, /*are_answered=*/true), 30);

  count_messages(40s, /*are_answered=*/false);
  node.peers.SetLive({kAccountant, NodeId{2}});
  EXPECT_GE(count_messages(1s, /*are_answered=*/true), 3) << "its successor is told at once";
}

void CheckUrgentJobs(std::uint32_t nodes, std::uint32_t slots) {
  Farm cluster(1, nodes, slots);
  cluster.SubmitNight(nodes * 9 / 10, 1h, 2h);
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.BusyShare(), 1);
  for (const RunTicket& ticket : {RunTicket{.user = "newcomer"}, {.user = "u3", .priority = 1}}) {
    const Duration time = cluster.TimeOfUrgentJob(ticket);
    fmt::print("{}'s urgent job took {:.1f} s on {} nodes\n", ticket.user, time / 1.0s, nodes);
    EXPECT_LT(time, 15s);
  }
}

// It gets no more than its user's share, which here is about 100 slots.
TEST(JobQueue, AnUrgentJobEndsSoonWhileLongTestsHoldEverySlot) { CheckUrgentJobs(128, 16); }
TEST(JobQueue, DISABLED_AnUrgentJobEndsSoonOnAThousandNodes) { CheckUrgentJobs(1000, 16); }

TEST(JobQueue, EachUserOfManyGetsTheirShareOfSlotsThatComeFree) {
  Farm cluster(1, 20, 4);
  std::vector<const Job*> jobs;
  for (int job = 0; job < 30; ++job) {
    jobs.push_back(&cluster.SubmitList(std::vector<Duration>(200, 3s), {.user = std::to_string(job < 20 ? job : 0)}));
  }
  cluster.RunFor(20s);
  std::map<std::string, Duration> had;
  for (const Job* job : jobs) had[job->ticket.user] -= job->computed;
  cluster.RunFor(60s);
  for (const Job* job : jobs) had[job->ticket.user] += job->computed;
  for (const auto& [user, time] : had) EXPECT_NEAR(time / (4 * 60.0s), 1, 0.25) << user;
}

// The oracle is a plain model: while tests wait, no slot is idle for long, whoever keeps the queue.
void CheckFaults(std::uint64_t seed, std::uint32_t nodes) {
  Farm cluster(seed, nodes, 1 + (seed % 3));
  cluster.SubmitNight(2 * nodes, 1s, 60s);
  for (int fault = 0; fault < 4; ++fault) {
    const auto victim =
        NodeId(cluster.Below(2) == 0 ? nodes - 1 : cluster.Below(nodes));  // The last is the accountant.
    const Duration time = cluster.dice().Below(10s);
    const std::uint64_t kind = cluster.Below(4);
    if (kind == 0) cluster.Crash(victim, time);
    if (kind == 1) cluster.Pause(victim, time);
    if (kind == 2) cluster.Isolate(victim, time);
    if (kind == 3) cluster.CutOneWay(NodeId(cluster.Below(nodes)), victim, simulation::kForever);
    cluster.RunFor(time);
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.BusyShare() == 1; }, 12s)) << "fault " << fault;
  }
}

TEST(JobQueue, SlotsAreFilledAgainAfterAnyFaultOfAnyNode) {
  simulation::ForEachSeed(12, [](std::uint64_t seed) { CheckFaults(seed, 3 + (seed * 7 % 20)); });
}

TEST(JobQueue, SlotsAreFilledAgainAfterAnyFaultAmongRelays) {
  simulation::ForEachSeed(2, [](std::uint64_t seed) { CheckFaults(seed, 50 + (seed * 7 % 20)); });
}

// One node leads all the jobs, so that the others have only their work and the accounts to talk about.
void CheckPeers(std::uint32_t nodes) {
  Farm cluster(1, nodes, 1);
  const auto program = [&](const TaskId& task) -> Script {
    if (task.is_root()) return {{.kind = Op::kFork, .amount = 2 * nodes}, {.kind = Op::kJoin}};
    return {{.kind = Op::kCompute, .amount = 3'600'000}};
  };
  cluster.Submit(program, {.lead = NodeId{0}, .level = cluster.level});
  cluster.RunFor(20s);
  ASSERT_EQ(cluster.BusyShare(), 1);
  const Farm::Costs costs = cluster.Measure(10s);
  EXPECT_LT(costs.peers[nodes - 2], 40);
}

TEST(JobQueue, NoNodeButALeadSpeaksWithManyOthers) { CheckPeers(200); }
TEST(JobQueue, DISABLED_NoNodeButALeadSpeaksWithManyOthersOfAThousand) { CheckPeers(1000); }

// The relays stay members, so only the nodes behind them can find out.
TEST(JobQueue, NodesGetOffersThoughTheirRelayCannotReachTheAccountant) {
  simulation::ForEachSeed(4, [](std::uint64_t seed) {
    const std::uint32_t nodes = 130 + (seed * 7 % 30);
    Farm cluster(seed, nodes, 1);
    const auto accountant = NodeId(nodes - 1);
    const auto relay = NodeId(nodes - 2 - cluster.Below(32));
    if (seed % 2 == 0) cluster.CutOneWay(relay, accountant, simulation::kForever);
    if (seed % 2 == 1) cluster.CutOneWay(accountant, relay, simulation::kForever);
    // They miss the invitations.
    for (std::uint32_t id = std::to_underlying(relay) % 32; NodeId{id} < relay; id += 32) cluster.Crash(NodeId{id}, 8s);
    cluster.RunFor(3s);
    cluster.SubmitList(std::vector<Duration>(2 * nodes, 1h), {});
    cluster.RunFor(6s);
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.BusyShare() == 1; }, 12s));
  });
}

// Up to four relays at once are killed, paused or cut off from the accountant, for the rest of the test.
TEST(JobQueue, SharesAndUrgentJobsDoWithoutSeveralRelays) {
  simulation::ForEachSeed(2, [](std::uint64_t seed) {
    const std::uint32_t nodes = 70 + (seed * 7 % 30);
    const auto accountant = NodeId(nodes - 1);
    Farm cluster(seed, nodes, 2);
    cluster.SubmitList(std::vector<Duration>(4 * nodes, 1h), {.user = "ann"});
    cluster.RunFor(10s);
    for (std::uint64_t left = 1 + cluster.Below(4); left > 0; --left) {
      const auto relay = NodeId(nodes - 2 - cluster.Below(32));
      const std::uint64_t kind = cluster.Below(4);
      if (kind == 0) cluster.Crash(relay, 1h);
      if (kind == 1) cluster.Pause(relay, 1h);
      if (kind == 2) cluster.CutOneWay(relay, accountant, 1h);
      if (kind == 3) cluster.CutOneWay(accountant, relay, 1h);
    }
    EXPECT_LT(cluster.TimeOfUrgentJob({.user = "bob"}), 15s);
    const Job& job = cluster.SubmitList(std::vector<Duration>(4 * nodes, 1h), {.user = "cy"});
    cluster.RunFor(20s);
    const Duration before = job.computed;
    cluster.RunFor(10s);
    EXPECT_NEAR((job.computed - before) / (2 * nodes * 10.0s), 0.5, 0.05);
  });
}

TEST(JobQueue, ALongListIsFoundByNodesThatWereBusyOrDownWhenItBegan) {
  Farm cluster(1, 200, 1);
  for (std::uint32_t id = 100; id < 199; ++id) cluster.Crash(NodeId{id}, 20s);
  cluster.RunFor(3s);
  cluster.SubmitList(std::vector<Duration>(100, 15s), {});
  cluster.RunFor(1s);
  cluster.SubmitList(std::vector<Duration>(1000, 1h), {});
  cluster.RunFor(20s);
  EXPECT_EQ(cluster.BusyShare(), 1);
}

// For bench/growth/standing.py, and journal/one-queue.md. TINE_NODES gives the size.
TEST(JobQueue, DISABLED_PrintCosts) {
  const char* given = std::getenv("TINE_NODES");
  const std::uint32_t nodes = given != nullptr ? std::stoul(given) : 128;
  for (const Level level : {kLevelOfCommands, kLevelOfEvidence}) {
    Farm cluster(1, nodes, 16, level);
    cluster.SubmitNight(nodes * 9 / 10, 10s, 1h);
    cluster.RunFor(10s);
    const Farm::Costs costs = cluster.Measure(10s);
    const auto both = [](const std::vector<double>& all) {
      return fmt::format("{:.0f}; {:.0f}", all[all.size() / 2], all.back());
    };
    fmt::print("level {} | {} | {} | {} | {:.1f} | {:.3f}\n", std::to_underlying(level), both(costs.messages),
               both(costs.kilobytes), both(costs.peers), costs.host_ms, cluster.BusyShare());
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace tine::schedule::testing
