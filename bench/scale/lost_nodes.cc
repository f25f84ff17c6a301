// A long boot, and then tests with a heavy tail, as in a night whose minutes are seconds. Each keeps changing its
// state.
#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "../../examples/flags.h"
#include "noise.h"
#include "workload.h"

namespace {

constexpr double kCyclesPerUnit = 2e6;  // About a second.
constexpr double kMedianUnits = 2;

std::uint64_t Simulate(std::uint64_t value, double units, std::size_t state_words) {
  std::vector<std::uint64_t> state(state_words);
  for (auto cycles = static_cast<std::uint64_t>(units * kCyclesPerUnit); cycles > 0; --cycles) {
    for (int i = 0; i < 100; ++i) value = Mix(value);
    value += state[cycles % state.size()] ^= value;
  }
  return value;
}

}  // namespace

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t tests = flags.Number("--tests", 500);
  const auto boot = static_cast<double>(flags.Number("--boot", 20));
  const auto shortest = static_cast<double>(flags.Number("--shortest", 0));
  const auto longest = static_cast<double>(flags.Number("--longest", 80));
  const std::size_t state_words = flags.Number("--state-kib", 512) * 128;
  std::mt19937_64 draw(flags.Number("--seed", 1));
  flags.RejectTheRest();

  std::lognormal_distribution<double> length(std::log(kMedianUnits), 1.5);
  std::vector<double> units(tests);
  double total = 0;
  for (double& one : units) total += one = std::min(longest, std::max(shortest, length(draw)));

  std::uint64_t sum = Simulate(draw(), boot, state_words);
  std::vector<std::uint64_t> results(tests);
  tine::parallel_for(tests, [&](std::size_t i) { results[i] = Simulate(sum + i, units[i], state_words); },
                     {.keep = tine::only(results)});
  for (const std::uint64_t result : results) sum = Mix(sum + result);
  std::printf("figure boot %f\nfigure tests %f\n", boot, total);
  std::printf("figure longest %f\nfigure answer %lu\n", std::ranges::max(units), sum >> 16);
}
