#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

namespace tine::engine {

// Guesses whether a task is about to join the child that it forks. Such a child is best run by the parent's own
// thread, which saves waking two others. A wrong guess delays it by a tick or two, and makes later ones more wary.
class QuickJoins {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // Returns the guess.
  bool OnFork(std::uint32_t count, Time now) {
    if (forked_) OnMiss();
    if (count == 1) forked_ = now;
    return count == 1 && streak_ >= streak_needed_;
  }

  // The node has done its part. That may have included waking another thread, and says nothing about the task.
  void OnForkServed(Time now) {
    if (forked_) forked_ = now;
  }

  void OnJoin(Time now) {
    if (!forked_) return;
    const auto gap = now - *std::exchange(forked_, std::nullopt);
    if (gap < kQuick) {
      ++streak_;
    } else if (gap < kCostly) {
      streak_ = 0;
    } else {
      OnMiss();
    }
  }

 private:
  static constexpr std::chrono::microseconds kQuick{500};  // Mostly the node's own work: see journal/the-index.md.
  static constexpr std::chrono::milliseconds kCostly{5};

  void OnMiss() {
    if (streak_ >= streak_needed_) streak_needed_ *= 2;
    streak_ = 0;
    forked_.reset();
  }

  std::optional<Time> forked_;
  std::uint64_t streak_ = 0;
  std::uint64_t streak_needed_ = 8;
};

}  // namespace tine::engine
