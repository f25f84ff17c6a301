#include "compute/schedule/speed.h"

#include <algorithm>
#include <cmath>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr double kLeastShare = 0.01;
constexpr double kClearlyLess = 0.75;
// For a node that has not been measured. So a task that shares its core is slow beside it, and no other.
constexpr std::uint32_t kUnknownPercent = 75;
constexpr Seconds kLeastGain = 2s;  // About what it takes to save a task and resume it.

}  // namespace

void Speed::Observe(Duration offered, Duration used) {
  const double kept = std::exp(-Seconds(offered) / window_);
  offered_ = (offered_ * kept) + Seconds(offered).count();
  used_ = (used_ * kept) + Seconds(used).count();
  seen_ += offered;
}

std::optional<double> Speed::share() const {
  return seen_ >= window_ ? std::optional(std::clamp(used_ / offered_, kLeastShare, 1.0)) : std::nullopt;
}

std::uint32_t UsualSpeed(std::vector<std::uint32_t> percents) {
  std::ranges::replace(percents, 0U, kUnknownPercent);
  const auto upper_quartile = percents.begin() + (std::ssize(percents) * 3 / 4);
  std::ranges::nth_element(percents, upper_quartile);
  return *upper_quartile;
}

double RelativeSpeed(std::optional<double> share, const Load& cluster) {
  const std::uint32_t usual_percent = cluster.speed_percent > 0 ? cluster.speed_percent : kUnknownPercent;
  const double speed = share.value_or(1) * 100 / std::min(usual_percent, 100U);
  return speed < kClearlyLess ? speed : 1;
}

// A test may take twice as long as it did last time, so what it has done counts half. And one that has outlived its
// forecast is likely to go on for a while yet.
Duration LeftOf(Duration length, Duration done) { return std::max(length - (done / 2), done / 2); }

bool IsWorthMoving(Duration left, double speed, const Load& cluster) {
  const Seconds here = Seconds(left) / speed;
  return here - left > kLeastGain && here > cluster.horizon();
}

}  // namespace tine::schedule
