#include "compute/schedule/pace.h"

#include <cmath>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeaseTime = 40ms;
constexpr std::int64_t kMostTasksPerLease = 512;
constexpr int kOutlierFactor = 10;
constexpr Duration kColdStart =
    500ms;  // Of slot time. Until then a node may be slow only because it is new to the run.
constexpr double kSlowFactor = 3;
constexpr double kStandardErrors = 3;
constexpr double kFewestSamples = 16;
constexpr double kFewestLongTasks = 3;  // A test may take ten times as long as the rest, on any node.

}  // namespace

void Pace::Observe(NodeId node, Duration took, Duration waited, double length_ratio) {
  if (took <= 0s) return;
  recent_ = recent_ == 0s ? took : recent_ + (took - recent_) / 4;
  longest_ = std::max(longest_, took);
  work_ = std::min(work_ + std::min(took - std::clamp(waited, {}, took), Remainder::kMost), Remainder::kMost);
  const double value = std::log(static_cast<double>(std::max(took - waited, took / 100 + 1ns).count()) / length_ratio);
  for (Sums* sums : {&all_, &by_node_[node]}) {
    *sums = {sums->count + 1, sums->sum + value, sums->squares + value * value};
  }
}

Duration Pace::Typical() const {
  constexpr double kEnough = 8;
  if (all_.count == 0) return {};
  const Duration mean(static_cast<Duration::rep>(std::exp(all_.sum / all_.count)));
  return all_.count >= kEnough || mean > kLong ? mean : Duration();
}

std::uint64_t Pace::TasksPerLease() const {
  return recent_ == 0s ? 1 : std::clamp<std::int64_t>(kLeaseTime / recent_, 1, kMostTasksPerLease);
}

bool Pace::IsOutlier(Duration age) const {
  return all_.count >= kFewestSamples && age > std::max(kLong, kOutlierFactor * longest_);
}

bool Pace::IsSlow(NodeId node) const {
  const auto found = by_node_.find(node);
  if (found == by_node_.end()) return false;
  const Sums& own = found->second;
  const Sums rest{all_.count - own.count, all_.sum - own.sum, all_.squares - own.squares};
  if (rest.count < kFewestSamples) return false;
  const double mean = rest.sum / rest.count;
  if (own.count < kFewestLongTasks && std::exp(mean) > kLong.count()) return false;
  const double variance = std::max(0.0, rest.squares / rest.count - mean * mean);
  if (std::exp(own.sum / own.count) * own.count < kColdStart.count()) return false;
  const double excess = own.sum / own.count - mean;
  return excess > std::log(kSlowFactor) && excess > kStandardErrors * std::sqrt(variance / own.count);
}

}  // namespace tine::schedule
