// Which of a task's checkpoints are worth keeping: some all along it, and more towards its end, where the cause of a
// failure is likeliest to be. Both functions take the times at which they were taken, in order.
#pragma once

#include <chrono>
#include <span>
#include <vector>

namespace tine {

// Thinning opens no longer gap, until there are too many.
inline constexpr std::chrono::seconds kUsualCheckpointGap{20};

struct WeakestCheckpoint {
  std::size_t index = 0;
  bool is_needless = false;  // The gap that it would leave is short enough.
};
// Of two or more. It is never the last.
WeakestCheckpoint FindWeakestCheckpoint(std::span<const std::chrono::nanoseconds> times);

// Their indices, in the reverse of the order in which they would be dropped.
std::vector<std::size_t> RankCheckpoints(std::vector<std::chrono::nanoseconds> times);

}  // namespace tine
