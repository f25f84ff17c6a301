#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <random>

namespace tine {

// How long a run that was crowded out waits. No lead knows what the others will start. So the pauses grow, and differ,
// until the runs no longer meet. But they shrink again towards a timeout, or the run would sleep through its last
// tries.
inline std::chrono::milliseconds PauseForMemory(std::uint64_t run, std::uint64_t epoch,
                                                std::optional<std::chrono::milliseconds> time_left) {
  using std::chrono::milliseconds;
  constexpr std::uint64_t kMostDoublings = 8;
  constexpr milliseconds kLeastOfFirst{2000};
  constexpr int kShareOfTimeLeft = 12;  // So a pause takes a quarter at most.
  milliseconds least{std::int64_t{1000} << std::min(epoch, kMostDoublings)};
  if (time_left) least = std::min(least, std::max(*time_left / kShareOfTimeLeft, kLeastOfFirst));
  return least + milliseconds(std::mt19937_64(run + epoch)() % (2 * least.count()));
}

}  // namespace tine
