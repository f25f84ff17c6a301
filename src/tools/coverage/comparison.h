// How much is covered, by kind and by module, and how that has changed since a baseline.
#pragma once

#include "tools/coverage/run_coverage.h"

namespace tine {

struct CoverageTally {
  struct Share {
    std::uint64_t points = 0;
    std::uint64_t covered = 0;  // Their count is not 0.

    std::optional<double> percent() const;
  };

  // In points of percentage. Nothing, unless both have points.
  std::optional<double> change() const;

  Share now, before;
  // Of the points that both have. A point whose line has moved is another.
  std::uint64_t gained = 0;
  std::uint64_t lost = 0;
};

struct CoverageByKind {
  CoverageTally all;
  std::map<std::string, CoverageTally, std::less<>> kinds;
};

struct CoverageComparison {
  static constexpr std::size_t kMostNamed = 100;

  static CoverageComparison Of(const CoverageOfRuns& now, const CoverageOfRuns& before);

  std::vector<RunSummary> runs, baselines;
  CoverageByKind total;
  std::map<std::string, CoverageByKind, std::less<>> modules;
  std::vector<std::string> lost;  // The first few, described.
};

}  // namespace tine
