#include "execute/judge/compiled_pattern.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/worker_pool.h"

namespace tine {
namespace {

TEST(CompiledPattern, CompilesEachWaiverOfTheLongestListOnce) {
  std::vector<std::shared_ptr<const RE2>> first(1000);
  const auto compiled = [](std::size_t number) { return CompiledPattern(fmt::format("bug {}$", number)); };
  for (int round = 0; round < 2; ++round) {  // Earlier tests may have left it nearly full.
    for (std::size_t i = 0; i < first.size(); ++i) first[i] = compiled(i);
  }
  for (std::size_t i = 0; i < first.size(); ++i) EXPECT_EQ(compiled(i), first[i]);
}

TEST(CompiledPattern, IsRightWhileOtherThreadsPushItOut) {
  const std::shared_ptr<const RE2> held = CompiledPattern("^held$");
  ForEachInParallel(10'000, 4, [](std::size_t i) {
    const std::size_t number = i % 3000;
    const std::shared_ptr<const RE2> pattern = CompiledPattern(fmt::format(R"(line {}\b)", number));
    EXPECT_TRUE(RE2::PartialMatch(fmt::format("at line {} of it", number), *pattern));
    EXPECT_FALSE(RE2::PartialMatch(fmt::format("at line {}0 of it", number), *pattern));
  });
  EXPECT_TRUE(RE2::PartialMatch("held", *held));
  EXPECT_NE(CompiledPattern("^held$"), held);
}

}  // namespace
}  // namespace tine
