#include "compute/schedule/source_line.h"

#include <algorithm>
#include <cmath>

namespace tine::schedule {
namespace {

double Median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

SourceLine SourceLine::Proportional(std::uint32_t count, std::uint32_t earlier_first, std::uint32_t earlier_count) {
  const double slope = static_cast<double>(earlier_count) / count;
  return {slope, earlier_first + slope / 2};
}

// Medians, so that a few children that read something else do not tilt it; and of pairs that are far apart.
std::optional<SourceLine> SourceLine::Fit(std::vector<Sample> samples) {
  std::ranges::sort(samples, {}, &Sample::index);
  std::vector<double> slopes;
  for (std::size_t low = 0, high = samples.size() / 2; high < samples.size(); ++low, ++high) {
    const double run = samples[high].index - samples[low].index;
    if (run > 0) slopes.push_back((static_cast<double>(samples[high].source) - samples[low].source) / run);
  }
  if (slopes.empty()) return std::nullopt;
  SourceLine line{Median(std::move(slopes))};
  if (line.slope == 0) return std::nullopt;

  std::vector<double> intercepts;
  for (const Sample& sample : samples) intercepts.push_back(sample.source + 0.5 - line.slope * sample.index);
  line.intercept = Median(std::move(intercepts));

  // A child may have several sources side by side, and a block may be shared with a neighbour.
  const double tolerance = 2 + std::abs(line.slope) * (1 + (samples.back().index - samples.front().index) / 100.0);
  const auto near = std::ranges::count_if(samples, [&](const Sample& sample) {
    return std::abs(line.SourceOf(sample.index) - sample.source) <= tolerance;
  });
  return 4 * near >= 3 * std::ssize(samples) ? std::optional(line) : std::nullopt;
}

}  // namespace tine::schedule
