#include "cluster/health/strain.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace tine::health {
namespace {

using namespace std::chrono_literals;

// Up to these, the factor is 1. It is in proportion beyond them.
constexpr auto kHarmlessLateness = 50.0ms;
constexpr auto kHarmlessRoundTrip = 200.0ms;
constexpr auto kHalfLife = 3.0s;
constexpr Duration kRecent = 10s;
constexpr std::size_t kMostFaultyPeers = 2;

}  // namespace

void Strain::OnTick(Time due, Time now) {
  std::erase_if(answers_, [&](const auto& answer) { return answer.second.at < now - kRecent; });
  const Duration rest = std::max(std::min(due, now) - std::exchange(last_tick_, now), Duration());
  const double called_for = std::max<double>((now - due) / kHarmlessLateness, CommonRoundTrip() / kHarmlessRoundTrip);
  // One late tick may be a pause that is over, so it only doubles the factor.
  factor_ = std::clamp(std::clamp(called_for, factor_ * std::exp2(-double(rest / kHalfLife)), 2 * factor_), 1.0, kMost);
}

Duration Strain::CommonRoundTrip() const {
  if (answers_.size() <= kMostFaultyPeers) return {};
  std::vector<Duration> times;
  times.reserve(answers_.size());
  for (const auto& [peer, answer] : answers_) times.push_back(answer.round_trip);
  std::ranges::nth_element(times, times.begin() + kMostFaultyPeers, std::greater());
  return times[kMostFaultyPeers];
}

}  // namespace tine::health
