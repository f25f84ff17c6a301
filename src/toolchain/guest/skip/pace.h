// When to try skipping, and for how long to keep to what a trial found. It counts evaluations, so a replay does alike.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tine::guest::skip {

struct Pace {
  static constexpr std::uint64_t kTrial = 1024;
  // A very short test is better off without the cost of wiring.
  static constexpr std::uint64_t kBeforeFirstTrial = 1024;

  // How long to skip nothing after everything was woken. A program that joins all the time then loses little, and so
  // does one that keeps making models, each of which needs all to be wired again.
  static constexpr std::uint64_t AfterDisturbance(std::uint64_t evaluations_so_far, bool is_wired) {
    constexpr std::uint64_t kLeast = 64;
    return is_wired ? kLeast : std::clamp(evaluations_so_far / 8, kLeast, 64 * kTrial);
  }

  // A reset and a boot are unlike what follows, so the first plans are short. Where skipping does not pay, a trial is
  // pure loss, so they become rarer.
  static constexpr std::uint64_t AfterTrial(std::uint64_t evaluations_so_far, bool pays) {
    return pays ? std::clamp(evaluations_so_far, 4 * kTrial, 64 * kTrial)
                : std::clamp(4 * evaluations_so_far, 16 * kTrial, 512 * kTrial);
  }
};

}  // namespace tine::guest::skip
