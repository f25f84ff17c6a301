#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

namespace tine {

// Chooses for how long a reading of the clock may be repeated. A task that reads it seldom, or only a few times in a
// row, gets no repeats. See journal/clock.md.
class ClockPace {
 public:
  using Time = std::chrono::steady_clock::time_point;
  using Duration = std::chrono::nanoseconds;

  static constexpr Duration kShortestLease = std::chrono::milliseconds(1);
  static constexpr Duration kLongestLease = std::chrono::milliseconds(10);
  static constexpr int kAgePerLease = 100;
  static constexpr int kExactReadingsPerLease = 4;  // In the long run.
  static constexpr int kExactReadingsInARow = 16;

  // `repeats` are those of the last reading.
  Duration NextLease(Time now, std::uint64_t repeats) {
    if (!first_) first_ = paid_until_ = now;
    const Duration lease = std::clamp((now - *first_) / kAgePerLease, kShortestLease, kLongestLease);
    const Duration price = lease / kExactReadingsPerLease;
    const Duration burst = kExactReadingsInARow * price;
    // A leaky bucket, which holds two bursts.
    const auto counted = static_cast<int>(std::min<std::uint64_t>(repeats, 2UL * kExactReadingsInARow));
    paid_until_ = std::max(std::min(paid_until_ + counted * price, last_ + 2 * burst), now) + price;
    last_ = now;
    return paid_until_ - now > burst ? lease : Duration();
  }

 private:
  std::optional<Time> first_;
  Time last_;
  Time paid_until_;
};

}  // namespace tine
