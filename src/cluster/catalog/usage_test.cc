#include "cluster/catalog/usage.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

using namespace std::chrono_literals;

RunEntry RunOf(std::uint64_t program) {
  return {.parts = {{.file = {1000, HashValues("program", program)}},
                    {.file = {10, HashValues("record")}, .role = PartRole::kResults, .named_bytes = 20}},
          .task_cpu_time = 2s};
}

TEST(UsageLedger, AProgramCountsOnceHoweverManyRunsAndShardsHaveIt) {
  const auto charge = UsageLedger::Charge::Of(RunOf(1));
  UsageLedger shard;
  for (const char* user : {"ann", "ann", "bob"}) shard.Add(user, charge);
  UserUsage sum = shard.Read("ann").at("ann");
  sum.Merge(shard.Read("").at("ann"));
  EXPECT_EQ(sum.bytes(), 1000 + 4 * 30);
  EXPECT_EQ(sum.cpu_time, 8s);

  shard.Remove("ann", charge);
  EXPECT_EQ(shard.Read("ann").at("ann").bytes(), 1030);
  shard.Remove("ann", charge);
  EXPECT_TRUE(shard.Read("ann").empty());
  EXPECT_EQ(shard.Read("bob").at("bob").bytes(), 1030);
}

TEST(UsageLedger, ARunInTheBinKeepsOnlyItsTime) {
  RunEntry entry = RunOf(1);
  entry.binned.emplace();
  UsageLedger shard;
  shard.Add("ann", UsageLedger::Charge::Of(entry));
  const UserUsage usage = shard.Read("ann").at("ann");
  EXPECT_EQ(usage.runs, 0);
  EXPECT_EQ(usage.bytes(), 0);
  EXPECT_EQ(usage.cpu_time, 2s);
}

TEST(UsageLedger, AReadingDoesNotGrowWithTheRuns) {
  constexpr std::uint64_t kRuns = 330'000 / 8;
  UsageLedger shard;
  for (std::uint64_t i = 0; i < kRuns; ++i) shard.Add("ann", UsageLedger::Charge::Of(RunOf(i)));
  EXPECT_EQ(shard.Read("ann").at("ann").bytes(), kRuns * 1030);
  EXPECT_LT(Encode(shard.Read("ann")).size(), 8 << 10);
}

}  // namespace
}  // namespace tine
