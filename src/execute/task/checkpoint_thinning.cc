#include "execute/task/checkpoint_thinning.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace tine {

WeakestCheckpoint FindWeakestCheckpoint(std::span<const std::chrono::nanoseconds> times) {
  using Seconds = std::chrono::duration<double>;
  std::size_t weakest = 0;
  double least_excess = std::numeric_limits<double>::infinity();
  for (std::size_t i = 0; i + 1 < times.size(); ++i) {
    const Seconds gap = times[i + 1] - (i == 0 ? Seconds() : times[i - 1]);
    const auto allowed = std::clamp<Seconds>(times.back() - times[i + 1], Seconds(1e-3), kUsualCheckpointGap);
    if (gap / allowed >= least_excess) continue;
    least_excess = gap / allowed;
    weakest = i;
  }
  return {.index = weakest, .is_needless = least_excess <= 1};
}

std::vector<std::size_t> RankCheckpoints(std::vector<std::chrono::nanoseconds> times) {
  std::vector<std::size_t> ranking(times.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  while (times.size() > 1) {
    const auto weakest = static_cast<std::ptrdiff_t>(FindWeakestCheckpoint(times).index);
    std::rotate(ranking.begin() + weakest, ranking.begin() + weakest + 1, ranking.begin() + std::ssize(times));
    times.erase(times.begin() + weakest);
  }
  return ranking;
}

}  // namespace tine
