#include "cluster/health/strain.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace tine::health {
namespace {

using namespace std::chrono_literals;

// Up to these, the factor is 1. It is in proportion beyond them.
constexpr auto kHarmlessLateness = 50.0ms;
constexpr auto kHarmlessRoundTrip = 200.0ms;
constexpr auto kHalfLife = 3.0s;
constexpr Duration kRecent = 10s;
constexpr std::size_t kMostFaultyHosts = 2;

}  // namespace

void Strain::OnTick(Time due, Time now) {
  std::erase_if(answers_, [&](const auto& answer) { return answer.second.at < now - kRecent; });
  const Duration rest = std::max(std::min(due, now) - std::exchange(last_tick_, now), Duration());
  const double called_for = std::max<double>((now - due) / kHarmlessLateness, CommonRoundTrip() / kHarmlessRoundTrip);
  // One late tick may be a pause that is over, so it only doubles the factor.
  factor_ = std::clamp(std::clamp(called_for, factor_ * std::exp2(-double(rest / kHalfLife)), 2 * factor_), 1.0, kMost);
}

void Strain::SetHosts(std::vector<std::uint32_t> hosts) {
  const bool are_few = std::set(hosts.begin(), hosts.end()).size() <= 2 * kMostFaultyHosts;
  hosts_ = are_few ? std::vector<std::uint32_t>() : std::move(hosts);
}

Duration Strain::CommonRoundTrip() const {
  std::map<std::uint32_t, Duration> by_host;
  for (const auto& [peer, answer] : answers_) {
    const std::uint32_t id = std::to_underlying(peer);
    Duration& slowest = by_host[id < hosts_.size() ? hosts_[id] : id];
    slowest = std::max(slowest, answer.round_trip);
  }
  if (by_host.size() <= kMostFaultyHosts) return {};
  std::vector<Duration> times;
  times.reserve(by_host.size());
  for (const auto& [host, time] : by_host) times.push_back(time);
  std::ranges::nth_element(times, times.begin() + kMostFaultyHosts, std::greater());
  return times[kMostFaultyHosts];
}

}  // namespace tine::health
