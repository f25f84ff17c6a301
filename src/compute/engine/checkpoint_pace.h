#pragma once

#include <algorithm>

#include "execute/task/checkpoint.h"

namespace tine::engine {

// How long an attempt runs between checkpoints, so that they take under a hundredth of its time. The figures are from
// journal/resuming.md.
class CheckpointPace {
 public:
  using Duration = std::chrono::nanoseconds;

  static constexpr Duration kShortestInterval = std::chrono::seconds(3);
  // No interval is cheap enough for a task that keeps growing by 2 MB/s, and it must not lose hours.
  static constexpr Duration kLongInterval = std::chrono::minutes(15);
  // Every new lead would repeat this much of the root, while no other task can start.
  static constexpr Duration kShortestBeforeFork = std::chrono::milliseconds(250);

  explicit CheckpointPace(bool is_root) : is_root_(is_root) {}

  // `unsaved`: the time since the last one, or since the attempt began.
  bool IsDue(Duration unsaved, const CheckpointKeeper::Occasion& occasion) {
    if (occasion.is_last && is_root_) {
      if (unsaved < kShortestBeforeFork || (!last_ && unsaved < kShortestInterval)) return false;
      return unsaved >= kLeastTimePerCost * CostOf(occasion);
    }
    if (unsaved < next_look_) return false;
    const Duration cost = CostOf(occasion);
    const Duration interval = std::clamp(kLongInterval, kLeastTimePerCost * cost, kTimePerCost * cost);
    // A task may shrink.
    next_look_ = std::clamp<Duration>(interval, unsaved + kBetweenLooks, 2 * unsaved);
    return unsaved >= interval;
  }

  // Also for one that failed.
  void OnTaken(const CheckpointCost& cost) {
    last_ = {cost.processor + kCopyingPerByte * static_cast<std::int64_t>(cost.added_bytes), estimated_bytes_};
    next_look_ = kShortestInterval;
  }
  void OnResumed() { last_ = Last(); }

 private:
  static constexpr int kTimePerCost = 110;
  static constexpr int kLeastTimePerCost = 20;  // Before a root's fork, or after kLongInterval.
  static constexpr Duration kBetweenLooks = std::chrono::milliseconds(250);
  static constexpr Duration kTakingPerByte{2};
  static constexpr Duration kCopyingPerByte{3};  // On both nodes.

  struct Last {
    Duration cost;
    std::int64_t estimated_bytes;
  };

  // As much as the last one, and more if the task has grown.
  Duration CostOf(const CheckpointKeeper::Occasion& occasion) {
    estimated_bytes_ = static_cast<std::int64_t>(occasion.estimate_bytes());
    const Last last = last_.value_or(Last());
    return last.cost +
           (kTakingPerByte + kCopyingPerByte) * std::max<std::int64_t>(estimated_bytes_ - last.estimated_bytes, 0);
  }

  bool is_root_;
  std::optional<Last> last_;
  std::int64_t estimated_bytes_ = 0;
  Duration next_look_ = kShortestInterval;
};

}  // namespace tine::engine
