// What a cluster of schedulers promises beyond the right answer. All times are simulated.

#include <gtest/gtest.h>

#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kLead{0};
constexpr Duration kForever = 1000s;

void ExpectRightAnswer(Simulation& cluster, const Job& job) {
  ASSERT_TRUE(cluster.RunUntil([&] { return job.ending.has_value(); }, kForever));
  ASSERT_TRUE(std::holds_alternative<Answer>(*job.ending)) << std::get<Error>(*job.ending).message;
  EXPECT_EQ(*std::get<Answer>(*job.ending).bytes, *RunSerially(job.program).bytes);
}

std::vector<TaskId> Repeated(const Job& job) {
  std::vector<TaskId> repeated;
  for (const auto& [task, starts] : job.starts) {
    if (starts > 1) repeated.push_back(task);
  }
  return repeated;
}

// Of a job whose root does `first`, and then lingers so that it can be looked at.
std::map<Span::Kind, std::uint32_t> AttemptsInTimeline(Simulation& cluster, Script first, const ModelProgram& others) {
  first.push_back({Op::kCompute, 500'000});
  const Job& job = cluster.Submit([&](const TaskId& task) { return task.is_root() ? first : others(task); }, kLead);
  cluster.RunFor(100s);
  Activity activity;
  cluster.node(kLead).Tell([&](Scheduler& lead) { activity = *lead.Observe(job.ticket.run, job.ticket.epoch); });
  EXPECT_TRUE(activity.waiting_for.starts_with("task 0, which n0 has had for")) << activity.waiting_for;
  std::map<Span::Kind, std::uint32_t> attempts;
  for (const Span& span : activity.timeline.spans) attempts[span.kind] += span.attempts;
  return attempts;
}

TEST(Cluster, TheLeadsTimelineHasTheChildrenOfOtherNodesForks) {
  Simulation cluster(1, 8, 2);
  const auto attempts = AttemptsInTimeline(cluster, {{Op::kFork, 16}, {Op::kJoin}},
                                           ByDepth({{}, {{Op::kFork, 30}, {Op::kJoin}}, {{Op::kCompute, 200}}}));
  EXPECT_EQ(attempts, (decltype(attempts){{Span::Kind::kFinished, 16 + 16 * 30}, {Span::Kind::kRunning, 1}}));
}

TEST(Cluster, TheTimelineShowsASlowNodesTasksAndTheirBackups) {
  Simulation cluster(1, 8, 2);
  cluster.Slow(NodeId{5}, 100);
  auto attempts = AttemptsInTimeline(cluster, {{Op::kFork, 450}, {Op::kJoin}}, ByDepth({{}, {{Op::kCompute, 200}}}));
  EXPECT_GT(attempts[Span::Kind::kBackup], 0);
  EXPECT_EQ(attempts[Span::Kind::kSlow], attempts[Span::Kind::kBackup]);
  EXPECT_EQ(attempts[Span::Kind::kFinished] + attempts[Span::Kind::kBackup], 450);
}

TEST(Cluster, RunsEachTaskOnceHoweverUnevenTheyAre) {
  Simulation cluster(1, 16, 2);
  const Job& job = cluster.Submit(
      [](const TaskId& task) -> Script {
        if (task.is_root()) return {{Op::kFork, 2000}, {Op::kJoin}};
        return {{Op::kCompute, task.number() % 400 == 17 ? 20'000U : task.number() % 7}};
      },
      kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_TRUE(Repeated(job).empty());
  EXPECT_LT(job.ended_at, 21s);
}

TEST(Cluster, DoesNotTakeAFewLongTasksAtTheStartForSlowNodes) {
  Simulation cluster(1, 8, 2);
  const Job& job = cluster.Submit(
      [](const TaskId& task) -> Script {
        if (task.is_root()) return {{Op::kFork, 400}, {Op::kJoin}};
        return {{Op::kCompute, task.number() < 4 ? 20'000U : 50}};
      },
      kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_TRUE(Repeated(job).empty());
}

TEST(Cluster, KeepsAThousandNodesBusy) {
  Simulation cluster(1, 1000, 1);
  const Job& job = cluster.Submit(FlatProgram(5000, 1000), kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 5.5s);
}

TEST(Cluster, LeavesMostNodesAloneWhenAJobIsSmall) {
  Simulation cluster(1, 200, 2);
  ExpectRightAnswer(cluster, cluster.Submit(FlatProgram(10, 1000), kLead));
  int disturbed = 0;
  for (std::uint32_t node = 0; node < 200; ++node) disturbed += cluster.traffic(NodeId{node}).messages_received > 0;
  EXPECT_LE(disturbed, 20);
}

TEST(Cluster, AListGetsOnlyAsManyNodesAsItsWorkPaysFor) {
  const auto nodes_used = [](std::uint32_t tests, std::uint32_t milliseconds) {
    Simulation cluster(1, 128, 1);
    const Job& job = cluster.Submit(FlatProgram(tests, milliseconds), {.lead = kLead, .job = {.tests = FileRef()}});
    ExpectRightAnswer(cluster, job);
    std::set<NodeId> nodes;
    for (const auto& [task, node] : job.finished_on) nodes.insert(node);
    return nodes.size();
  };
  EXPECT_LE(nodes_used(4000, 1), 30);
  EXPECT_EQ(nodes_used(1000, 1000), 128);
}

TEST(Cluster, AsksOnlyAsManyNodesAsWouldWorkLongerThanTheyFetch) {
  for (const auto& [children, nodes] : {std::pair(50U, 1), std::pair(400U, 4)}) {
    Simulation cluster(1, 16, 2);
    const Job& job =
        cluster.Submit(ByDepth({{{Op::kFork, children}, {Op::kJoin}}, {{Op::kScan, 100}, {Op::kCompute, 9}}}), kLead);
    ExpectRightAnswer(cluster, job);
    std::set<NodeId> workers;
    for (const auto& [task, node] : job.finished_on) workers.insert(node);
    EXPECT_EQ(workers.size(), nodes);
  }
}

TEST(Cluster, SpreadsAHotBlobAsATree) {
  Simulation cluster(1, 64, 2);
  const ModelProgram program =
      ByDepth({{{Op::kWrite}, {Op::kFork, 500}, {Op::kJoin}}, {{Op::kRead}, {Op::kReadSaved}, {Op::kCompute, 100}}});
  ExpectRightAnswer(cluster, cluster.Submit(program, kLead));
  std::map<Hash, int> total;
  for (std::uint32_t node = 0; node < 64; ++node) {
    for (const auto& [hash, copies] : cluster.traffic(NodeId{node}).copies_sent) {
      EXPECT_LE(copies, 2);
      total[hash] += copies;
    }
  }
  for (const auto& [hash, copies] : total) EXPECT_EQ(copies, 63);
}

TEST(Cluster, BacksUpThePausedNodesTasksWithinTwoSeconds) {
  Simulation cluster(1, 8, 1);
  const Job& job = cluster.Submit(FlatProgram(8, 200), kLead);
  cluster.RunFor(100ms);
  cluster.Pause(NodeId{3}, kForever);
  ExpectRightAnswer(cluster, job);
  EXPECT_EQ(Repeated(job).size(), 1);
  EXPECT_LT(job.ended_at, 2s);
}

TEST(Cluster, ANewLeadRedoesNoChildThatHadFinished) {
  Simulation cluster(1, 8, 1);
  const Job& job = cluster.Submit(FlatProgram(40, 5000), kLead);
  cluster.RunFor(11s);
  const Job before = job;
  cluster.Crash(kLead, kForever);
  ExpectRightAnswer(cluster, job);
  // The root, and one child that was running there.
  EXPECT_EQ(Repeated(job).size(), 2);
  EXPECT_TRUE(std::ranges::any_of(before.finished_on, [](const auto& entry) { return entry.second == kLead; }));
  for (const auto& [task, node] : before.finished_on) EXPECT_EQ(job.starts.at(task), 1);
}

// The root reads some of what each round's children wrote. A child is a whole batch of spares.
ModelProgram RoundsOfWriters() {
  Script root;
  for (int round = 0; round < 30; ++round) {
    root.insert(root.end(), {{Op::kFork, 4}, {Op::kJoin}, {Op::kRead}, {Op::kRead}, {Op::kRead}, {Op::kRead}});
  }
  return ByDepth({root, {{Op::kCompute, 1000}, {Op::kWrite}}});
}

void ExpectNoFinishedChildRedone(const Job& before, const Job& after) {
  EXPECT_GT(before.finished_on.size(), 20);
  for (const auto& [task, node] : before.finished_on) {
    EXPECT_EQ(after.starts.at(task), before.starts.at(task)) << task.ToString();
  }
}

TEST(Cluster, OneLeadAfterAnotherDiesWithoutTakingItsChildrensBlobs) {
  Simulation cluster(1, 4, 1);
  const Job& job = cluster.Submit(RoundsOfWriters(), kLead);
  cluster.RunFor(10'500ms);
  const Job before = job;
  for (int lost = 0; lost < 3; ++lost) {
    cluster.Crash(job.ticket.lead, kForever);
    cluster.RunFor(5s);
  }
  ExpectRightAnswer(cluster, job);
  ExpectNoFinishedChildRedone(before, job);
}

TEST(Cluster, SparesLeaveBehindBlobsThatAreQuickerToMakeAgain) {
  for (const auto& [milliseconds, copied] : {std::pair(1U, false), std::pair(100U, true)}) {
    Simulation cluster(1, 2, 1);
    Script child(40, {Op::kWrite});
    child.push_back({Op::kCompute, milliseconds});
    const Job& job = cluster.Submit(ByDepth({{{Op::kFork, 100}, {Op::kJoin}}, child}), kLead);
    ExpectRightAnswer(cluster, job);
    EXPECT_EQ(cluster.traffic(kLead).spare_blobs_sent > 0, copied);
  }
}

TEST(Cluster, AChildThatIsAheadOfANewRootDoesNotRestartIt) {
  Simulation cluster(1, 8, 1);
  Script root;
  for (int round = 0; round < 30; ++round) {
    root.insert(root.end(), {{Op::kWrite}, {Op::kCompute, 1000}, {Op::kFork, 8}, {Op::kJoin}});
  }
  Script child(20, {Op::kRead});
  child.front() = {Op::kCompute, 2000};
  const Job& job = cluster.Submit(
      [&](const TaskId& task) { return task.is_root()           ? root
                                       : task.number() < 29 * 8 ? Script()
                                                                : child; }, kLead);
  cluster.RunUntil([&] { return job.starts.contains(TaskId::Root().Child(29 * 8)); }, kForever);
  cluster.RunFor(1s);
  cluster.Crash(kLead, kForever);
  cluster.RunUntil([&] { return job.starts.at(TaskId::Root()) == 2; }, kForever);
  cluster.node(job.ticket.lead).Tell([&](Scheduler& lead) {
    ASSERT_FALSE(lead.BeginRetiring(job.ticket.run).empty());
  });
  ExpectRightAnswer(cluster, job);
  EXPECT_EQ(job.starts.at(TaskId::Root()), 2);
}

TEST(Cluster, ALostParentGetsItsFinishedChildrenBack) {
  Simulation cluster(1, 6, 1);
  const Job& job = cluster.Submit(
      ByDepth(
          {{{Op::kFork, 2}, {Op::kJoin}}, {{Op::kCompute, 50}, {Op::kFork, 60}, {Op::kJoin}}, {{Op::kCompute, 500}}}),
      kLead);
  cluster.RunFor(4s);
  const Job before = job;
  cluster.Crash(kLead, kForever);
  ExpectRightAnswer(cluster, job);
  EXPECT_EQ(job.starts.at(TaskId::Root().Child(0)), 2);
  for (const auto& [task, node] : before.finished_on) EXPECT_EQ(job.starts.at(task), node == kLead ? 2 : 1);
}

TEST(Cluster, RemakesLostBlobsFromTheirLineage) {
  Simulation cluster(1, 4, 1);
  const Script root{{Op::kFork, 20}, {Op::kJoin}, {Op::kFork, 20}, {Op::kJoin}, {Op::kCompute, 5000}};
  const Job& job = cluster.Submit(ByDepth({root, {{Op::kRead}, {Op::kCompute, 100}, {Op::kWrite}}}), kLead);
  cluster.RunFor(3s);
  const Job before = job;
  ASSERT_EQ(before.finished_on.size(), 40);
  cluster.Crash(NodeId{2}, 10ms);
  ExpectRightAnswer(cluster, job);
  EXPECT_FALSE(Repeated(job).empty());
  for (const TaskId& task : Repeated(job)) EXPECT_EQ(before.finished_on.at(task), NodeId{2});
}

TEST(Cluster, AChainOfRemakesThatForkHoldsFewAttemptsAtATime) {
  constexpr std::uint32_t kRounds = 300;
  Simulation cluster(1, 2, 1);
  // The root keeps its slot while it computes, so the other node takes each round.
  Script root;
  for (std::uint32_t round = 0; round < kRounds; ++round) {
    root.insert(root.end(), {{Op::kFork, 1}, {Op::kCompute, 100}, {Op::kJoin}});
  }
  root.insert(root.end(), {{Op::kCompute, 5000}, {Op::kReadLatest}});
  const Job& job =
      cluster.Submit(ByDepth({root, {{Op::kFork, 1}, {Op::kJoin}}, {{Op::kReadLatest}, {Op::kWrite}}}), kLead);
  const TaskId last = TaskId::Root().Child(kRounds - 1);
  ASSERT_TRUE(cluster.RunUntil([&] { return job.finished_on.contains(last); }, kForever));
  cluster.RunFor(1s);
  cluster.Crash(NodeId{1}, kForever);
  ExpectRightAnswer(cluster, job);
  EXPECT_GT(Repeated(job).size(), kRounds);
  EXPECT_LT(cluster.most_attempts_on_a_node(), 50);
}

TEST(Cluster, DoesNotAskAgainForBlobsThatAreQueuedOnASlowLink) {
  Simulation cluster(1, 2, 1);
  cluster.SetTimePerBlobSent(NodeId{1}, 50ms);
  const Job& job =
      cluster.Submit(ByDepth({{{Op::kFork, 400}, {Op::kJoin}}, {{Op::kCompute, 30}, {Op::kWrite}}}), kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_GT(cluster.traffic(NodeId{1}).copies_sent.size(), 100);
  for (const auto& [hash, copies] : cluster.traffic(NodeId{1}).copies_sent) EXPECT_EQ(copies, 1);
}

TEST(Cluster, RemakesBlobsThatALiveHolderNeverDelivers) {
  Simulation cluster(1, 2, 1);
  cluster.SetTimePerBlobSent(NodeId{1}, kForever);
  const Job& job = cluster.Submit(ByDepth({{{Op::kFork, 20}, {Op::kJoin}}, {{Op::kCompute, 30}, {Op::kWrite}}}), kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 10s);
}

TEST(Cluster, JoinedChildrenRunThoughEndlessOnesHoldEverySlot) {
  Simulation cluster(1, 3, 2);
  const ModelProgram program = [](const TaskId& task) -> Script {
    if (task.is_root()) return {{Op::kFork, 100}, {Op::kCompute, 500}, {Op::kFork, 200}, {Op::kJoin}};
    if (task.depth() == 2) return {{Op::kCompute, 1}};
    return task.number() < 100 ? Script{{Op::kSpin}} : Script{{Op::kFork, 2}, {Op::kJoin}};
  };
  ExpectRightAnswer(cluster, cluster.Submit(program, kLead));
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.AllForgotten(); }, 1s));
}

TEST(Cluster, TheDescendantsOfAnUnjoinedChildCannotAbortTheJob) {
  // They run on for a moment after their ancestor has ended, and ask for blobs that nobody will ever make again.
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    Simulation cluster(seed, 30, 1);
    const Job& job = cluster.Submit(ByDepth({{{Op::kFork, 1}, {Op::kJoin}, {Op::kCompute, 20'000}},
                                             {{Op::kFork, 2}, {Op::kCompute, 100 + 5 * seed}},
                                             {{Op::kWrite}, {Op::kFork, 3}, {Op::kJoin}},
                                             {{Op::kFork, 3}, {Op::kJoin}},
                                             {{Op::kCompute, 200}, {Op::kRead}}}),
                                    kLead);
    ExpectRightAnswer(cluster, job);
    EXPECT_EQ(job.starts.at(TaskId::Root().Child(0)), 1) << seed;
  }
}

TEST(Cluster, ADeepTreeBlocksFewParentsAtATime) {
  Simulation cluster(1, 1, 4);
  std::vector<Script> scripts(12, {{Op::kFork, 2}, {Op::kJoin}});
  scripts.push_back({{Op::kCompute, 1}});
  ExpectRightAnswer(cluster, cluster.Submit(ByDepth(scripts), kLead));
  EXPECT_LE(cluster.most_attempts_on_a_node(), 4 * scripts.size());
}

TEST(Cluster, ALongChainOfWaitingAncestorsLeavesEverySlotInUse) {
  Simulation cluster(1, 1, 4);
  const Job& job = cluster.Submit(
      [](const TaskId& task) -> Script {
        if (task.depth() < 200) return {{Op::kFork, 1}, {Op::kJoin}};
        if (task.depth() == 200) return {{Op::kFork, 40}, {Op::kJoin}};
        return {{Op::kCompute, 100}};
      },
      kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 1500ms);
}

TEST(Cluster, ASmallJobIsNotStuckBehindAnotherUsersBigOnes) {
  Simulation cluster(1, 8, 2);
  for (std::uint32_t node = 0; node < 8; ++node) cluster.Submit(FlatProgram(10'000, 50), NodeId{node}, "ann");
  cluster.RunFor(10s);
  const Job& small = cluster.Submit(FlatProgram(50, 50), kLead, "bob");
  ExpectRightAnswer(cluster, small);
  EXPECT_LT(small.ended_at, 11s);
}

TEST(Cluster, ASlowNodeIsRememberedFromOneRoundToTheNext) {
  Simulation cluster(1, 8, 1);
  cluster.Slow(NodeId{5}, 10);
  const Script root{{Op::kFork, 700}, {Op::kJoin}, {Op::kFork, 7}, {Op::kJoin}};
  const Job& job = cluster.Submit(
      [&](const TaskId& task) {
        return task.is_root() ? root : Script{{Op::kCompute, task.number() < 700 ? 100U : 2000}};
      },
      kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 12.5s);  // The other seven nodes alone would take 12.
}

TEST(Cluster, WaitsOnlyOnceForTheDataOfAPausedNode) {
  Simulation cluster(1, 4, 1);
  Script root{{Op::kFork, 40}, {Op::kJoin}};
  for (int round = 0; round < 10; ++round) root.insert(root.end(), {{Op::kFork, 3}, {Op::kJoin}});
  const Job& job = cluster.Submit(
      [&](const TaskId& task) -> Script {
        if (task.is_root()) return root;
        return task.number() < 40 ? Script{{Op::kCompute, 10}, {Op::kWrite}}
                                  : Script{{Op::kCompute, 2000}, {Op::kRead}};
      },
      kLead);
  cluster.RunFor(1s);
  cluster.Pause(NodeId{2}, kForever);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 23s);
}

TEST(Cluster, ASlowNodeDoesNotHoldUpTheEnd) {
  Simulation cluster(1, 8, 2);
  cluster.Slow(NodeId{5}, 10);
  const Job& job = cluster.Submit(FlatProgram(450, 1000), kLead);
  ExpectRightAnswer(cluster, job);
  EXPECT_LT(job.ended_at, 35s);  // The other seven nodes alone would take 33.
}

}  // namespace
}  // namespace tine::schedule::testing
