#include "toolchain/compiler/skip/grouping.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tine::skip {
namespace {

std::vector<Work> RandomStatements(std::mt19937& dice) {
  std::vector<Work> statements(1 + (dice() % 300));
  for (int i = 0; i < std::ssize(statements); ++i) {
    Work& work = statements[i];
    work.weight = 1 + (dice() % 60);
    const std::size_t instance = dice() % 8;
    for (std::size_t cycle = 0; cycle < 10; ++cycle) work.activity.set((10 * instance) + cycle);
    for (std::vector<int>* others : {&work.after, &work.after, &work.kin}) {
      if (i > 0 && dice() % 2 == 0) others->push_back(static_cast<int>(dice() % i));
    }
    if (!work.after.empty() && dice() % 8 == 0) work.partners.push_back(work.after.front());
  }
  return statements;
}

TEST(Grouping, RunsEachStatementOnceAndAfterThoseThatItNeeds) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    const std::vector<Work> statements = RandomStatements(dice);
    std::vector<bool> has_run(statements.size());
    for (const std::vector<int>& group : Group(statements)) {
      for (const int statement : group) {
        ASSERT_FALSE(has_run[statement]) << "seed " << seed;
        for (const int earlier : statements[statement].after) ASSERT_TRUE(has_run[earlier]) << "seed " << seed;
        has_run[statement] = true;
      }
    }
    ASSERT_EQ(std::ranges::count(has_run, false), 0) << "seed " << seed;
  }
}

TEST(Grouping, PartsBusyWorkFromIdleWork) {
  std::vector<Work> statements(40, {.weight = 20});
  std::vector<std::vector<int>> expected(2);
  for (int i = 0; i < std::ssize(statements); ++i) {
    if (i % 2 == 0) statements[i].activity.set();
    expected[i % 2].push_back(i);
  }
  std::vector<std::vector<int>> groups = Group(statements);
  std::ranges::sort(groups);
  EXPECT_EQ(groups, expected);
}

}  // namespace
}  // namespace tine::skip
