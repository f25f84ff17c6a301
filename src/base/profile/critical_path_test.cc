#include "base/profile/critical_path.h"

#include <gtest/gtest.h>

#include <random>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Phase;
using Duration = std::chrono::nanoseconds;

// A task that has all the processor time it wants.
struct Task {
  void Work(Duration time) { now[kProgram] += time; }
  CriticalPath Finish() { return std::move(finder).Finish(now, {.program = now[kProgram]}); }

  PhaseTimes now;
  CriticalPathFinder finder;
};

CriticalPath Leaf(Duration time) {
  Task task;
  task.Work(time);
  return task.Finish();
}

TEST(CriticalPath, GoesThroughTheLongestChildOfEachRoundAndLeavesOutWaiting) {
  Task root;
  root.Work(1s);
  for (const std::uint32_t first : {0, 3}) {
    root.finder.OnFork(first, 3, root.now);
    root.now[kJoin] += 100s;
    for (std::uint32_t i = 0; i < 3; ++i) {
      root.finder.OnJoin(TaskId::Root().Child(first + i), Leaf(i == 1 ? 10s + first * 1s : 2s), root.now);
    }
    root.finder.OnJoinedUpTo(first, 3);
    root.Work(1s);
  }
  const CriticalPath path = root.Finish();
  EXPECT_EQ(path.length(), 26s);
  EXPECT_EQ(path.own, 3s);
  ASSERT_EQ(path.longest.size(), 2);
  EXPECT_EQ(path.longest[0].task.ToString(), "0.4");
  EXPECT_EQ(path.longest[1].task.ToString(), "0.1");
}

// Also gives the moment at which the task would end with a core for everyone, if it began at `time`.
CriticalPath RandomTask(const TaskId& id, std::mt19937& random, Duration& time) {
  Task task;
  std::map<std::uint32_t, std::pair<CriticalPath, Duration>> children;
  for (std::uint32_t forked = 0, turns = 8; turns > 0; --turns) {
    const Duration work = random() % 100 * 1ms;
    task.Work(work);
    time += work;
    if (random() % 2 == 0 && id.depth() < 3) {
      task.finder.OnFork(forked, 1, task.now);
      Duration end = time;
      CriticalPath path = RandomTask(id.Child(forked), random, end);
      children[forked++] = {std::move(path), end};
    } else if (!children.empty()) {
      const auto child = children.extract(std::next(children.begin(), random() % std::ssize(children)));
      task.finder.OnJoin(id.Child(child.key()), child.mapped().first, task.now);
      task.finder.OnJoinedUpTo(child.key(), 1);
      time = std::max(time, child.mapped().second);
    }
  }
  return task.Finish();
}

TEST(CriticalPath, IsTheTimeThatARandomTreeTakesWithACoreForEveryTask) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Duration end{};
    const CriticalPath path = RandomTask(TaskId::Root(), random, end);
    EXPECT_EQ(path.length(), end) << "seed " << seed;
    EXPECT_TRUE(path.Valid());
  }
}

}  // namespace
}  // namespace tine
