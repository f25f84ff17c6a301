// The fewest of some runs' passing tests that cover all that those runs did.
#pragma once

#include "tools/coverage/run_coverage.h"

namespace tine {

struct Ranking {
  // It reads every passing test's coverage, and keeps a bit for each test and covered point. All the runs had lists.
  static Result<Ranking> Of(RunService& service, const CoverageOfRuns& coverage);

  struct Test {
    std::size_t run = 0;  // A place in `coverage.runs`.
    std::string name;
    std::uint32_t seed = 0;
    std::chrono::nanoseconds cpu_time{};
    std::uint64_t covered_points = 0;
    std::uint64_t added_points = 0;  // To those before it.
  };
  std::vector<Test> kept;
  bool is_proved = false;  // That no fewer would do.
  std::size_t passed_count = 0;
  std::chrono::nanoseconds cpu_time_of_passed{};
};

}  // namespace tine
