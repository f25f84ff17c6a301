// Whole nodes under simulation. docs/promises.md says what is real in it, and how to sweep.
#include <gtest/gtest.h>

#include "node/testing/model_client.h"
#include "node/testing/ordeal.h"
#include "node/testing/trial.h"
#include "simulation/seeds.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

// Most are small, where faults meet.
std::uint32_t NodesFor(std::uint64_t seed) {
  Dice dice(~seed);
  if (dice.OneIn(2000)) return 10 + dice.Below(200);
  return 1 + dice.Below(dice.OneIn(50) ? 30 : 7);
}

void Check(std::uint64_t seed, std::uint32_t nodes, const std::function<void(SimulatedCluster&)>& script) {
  if (const auto breach = RunTrial(seed, nodes, script).breach)
    ADD_FAILURE() << "on " << nodes << " nodes, " << *breach;
}

TEST(WholeNodes, KeepThePromisesUnderRandomFaults) {
  ForEachSeed(500, [](std::uint64_t seed) { Check(seed, NodesFor(seed), RunOrdeal); });
}

TEST(WholeNodes, DISABLED_KeepThemOnAThousandNodes) {
  ForEachSeed(1, [](std::uint64_t seed) { Check(seed, 1000, RunOrdeal); });
}

TEST(WholeNodes, ASeedRepeatsExactly) {
  ForEachSeed(20, [](std::uint64_t seed) {
    EXPECT_EQ(RunTrial(seed, NodesFor(seed), RunOrdeal).trace, RunTrial(seed, NodesFor(seed), RunOrdeal).trace);
  });
}

}  // namespace
}  // namespace tine::simulation
