// A constrained-random regression of a CPU. It boots once, forks every test from that state, and aims each later round
// at the coverage holes that are left.
//
//   tine run --out results regression -- [--tests N] [--rounds N] [--length N] [--seed N] [--plant-bug] [--plant-hang]

#include <tine/tine.h>

#include "../flags.h"
#include "Vcpu.h"
#include "random_test.h"

// A bound on the ticks for one random program. On a CPU that works, a build with -O2 takes about 4,500.
constexpr std::uint64_t kTicksPerProgram = 6'000;

Coverage coverage;
std::vector<Verdict> verdicts;  // Of this round. `tine peek` and `tine blame` see globals, and not locals.

void Save(std::string_view name, const std::string& text) { tine::output(name, std::as_bytes(std::span(text))); }

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t tests = flags.Number("--tests", 2000);  // In each round.
  const std::uint64_t rounds = flags.Number("--rounds", 2);
  const std::uint64_t shortest = flags.Number("--length", 50);  // Programs in the shortest test.
  std::mt19937_64 seeds(flags.Number("--seed", tine::io::random()));
  Testbench<Vcpu> bench(flags.Switch("--plant-bug"), flags.Switch("--plant-hang"));
  flags.RejectTheRest();

  std::printf("booted in %lu cycles\n", bench.Run(kBootRom, coverage));

  std::string report = "round,test,seed,verdict,programs,cycles\n";
  std::vector<Bin> holes;
  bool all_passed = true;
  for (std::uint64_t round = 1; round <= rounds; ++round) {
    const std::uint64_t first_seed = seeds();
    verdicts.assign(tests, {});

    // Each test wrecks its own copy of the booted testbench. Only its verdict and its coverage come back.
    const auto test = [&](std::size_t i) { verdicts[i] = RunTest(bench, first_seed + i, shortest, holes, coverage); };
    tine::Group group = tine::fork_each(tests, test,
                                        {.keep = tine::only(verdicts),
                                         .reduce = {tine::sum(coverage)},
                                         .max_ticks = kLongest * shortest * kTicksPerProgram});
    const std::vector<tine::TaskFailed> failures = group.join_all();

    holes = Holes(coverage);
    all_passed &= failures.empty();
    for (const tine::TaskFailed& failure : failures) std::printf("FAIL %s: %s\n", failure.task.c_str(), failure.what());
    std::printf("round %lu: %zu of %lu tests passed, %zu of %zu bins covered\n", round, tests - failures.size(), tests,
                coverage.size() - holes.size(), coverage.size());
    for (std::size_t i = 0; i < tests; ++i) {
      char line[128];
      std::snprintf(line, sizeof line, "%lu,%zu,%lu,%s,%lu,%lu\n", round, i, first_seed + i,
                    verdicts[i].cycles == 0 ? "fail" : "pass", verdicts[i].programs, verdicts[i].cycles);
      report += line;
    }
  }
  Save("verdicts.csv", report);
  Save("coverage.csv", Report(coverage));
  return all_passed ? 0 : 1;
}
