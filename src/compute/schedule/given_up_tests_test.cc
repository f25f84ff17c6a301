#include <gtest/gtest.h>

#include "base/error_code.h"
#include "base/simulation/seeds.h"
#include "compute/schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

TEST(GivenUpTests, AnyFewThatFillDisksOrCanNeverRunLeaveAllOthersToEnd) {
  simulation::ForEachSeed(30, [](std::uint64_t seed) {
    const std::uint32_t nodes = 1 + (seed % 6);
    Simulation cluster(seed, nodes, 1 + (seed % 3));
    const std::uint32_t count = 20 + cluster.Below(60);
    std::map<std::uint32_t, ErrorCode> bad;
    for (std::uint64_t left = 1 + cluster.Below(3); left > 0; --left) {
      bad[cluster.Below(count)] = cluster.Below(3) == 0 ? ErrorCode::kNone : ErrorCode::kTaskTooLarge;
    }
    const auto program = [=](const TaskId& task) -> Script {
      if (task.is_root()) return {{.kind = Op::kFork, .amount = count}, {.kind = Op::kJoin}};
      if (!bad.contains(task.number())) return {{.kind = Op::kCompute, .amount = 5000}};
      return {{.kind = Op::kCompute, .amount = 300},
              {.kind = Op::kErr, .amount = std::to_underlying(bad.at(task.number()))}};
    };
    RunTicket ticket{.level = kLevelOfCommands};
    ticket.job.tests.emplace();
    const Job& job = cluster.Submit(program, ticket);
    ASSERT_TRUE(cluster.RunUntil([&] { return job.ending.has_value(); }, 1000s));
    EXPECT_TRUE(std::holds_alternative<Error>(job.ending.value_or(Answer())));
    for (std::uint32_t number = 0; number < count; ++number) {
      const TaskId test = TaskId::Root().Child(number);
      EXPECT_NE(job.finished_on.contains(test), bad.contains(number)) << number;
      if (bad.contains(number) && bad.at(number) == ErrorCode::kTaskTooLarge) EXPECT_LE(job.starts.at(test), 3);
    }
  });
}

}  // namespace
}  // namespace tine::schedule::testing
