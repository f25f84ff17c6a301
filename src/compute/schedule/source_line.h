#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace tine::schedule {

// A child's *source* is the earlier sibling that made most of what it read. In most programs the source's number is a
// straight line in the child's index: the same band, a shifted one, a coarser or finer one, or the mirror image.
struct SourceLine {
  struct Sample {
    std::uint32_t index = 0;
    std::uint32_t source = 0;
  };

  double slope = 0;
  double intercept = 0;

  double SourceOf(std::uint32_t index) const { return slope * index + intercept; }

  // Each child reads the same fraction of the `earlier_count` that begin at `earlier_first`.
  static SourceLine Proportional(std::uint32_t count, std::uint32_t earlier_first, std::uint32_t earlier_count);
  // Nothing, unless most of the samples lie near one line that is not flat.
  static std::optional<SourceLine> Fit(std::vector<Sample> samples);
};

}  // namespace tine::schedule
