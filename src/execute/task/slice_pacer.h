#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "abi/ticks.h"

namespace tine {

// Chooses how much work a task does between two polls of its timers. A tick may take a nanosecond or a millisecond, and
// each change of mind is an entry in the input log. See journal/calls.md.
class SlicePacer {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // Returns how long it took.
  std::chrono::nanoseconds EndSlice(Time now) { return now - std::exchange(last_end_, now); }

  static std::uint64_t NextSlice(std::uint64_t work, std::chrono::nanoseconds took, std::chrono::nanoseconds to_go) {
    using namespace std::chrono_literals;
    constexpr std::uint64_t kFactor = 4;
    work = std::clamp(work, abi::kShortestSlice, abi::kLongestSlice);
    if (took < 500us) work *= kFactor;
    // A pause of the host's must not change a slice whose timer is far off.
    if (took > std::max<std::chrono::nanoseconds>(8ms, to_go / 8)) work /= kFactor;
    return std::clamp(work, abi::kShortestSlice, abi::kLongestSlice);
  }

 private:
  Time last_end_;
};

}  // namespace tine
