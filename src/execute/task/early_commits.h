#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "execute/task/host.h"

namespace tine {

// A task that hangs never comes to commit its logged values, and yet is the one that will be debugged. So they are also
// committed as they age: soon at first, and more seldom for a task that keeps reading.
class EarlyCommits {
 public:
  using Clock = std::chrono::steady_clock;

  explicit EarlyCommits(TaskHost& host) : host_(host) {}

  // While the task runs on with values that are not committed.
  void OnTimer() {
    if (!host_.log().has_uncommitted()) return first_seen_.reset();
    if (!first_seen_) first_seen_ = Clock::now();
    if (host_.WantsCommit() || Clock::now() - *first_seen_ >= gap_) Commit();
  }

  // No timer runs while it waits.
  void BeforeWaiting() {
    if (host_.log().has_uncommitted() && (!last_ || Clock::now() - *last_ >= gap_)) Commit();
  }

 private:
  static constexpr std::chrono::milliseconds kLongestGap{16'000};

  // Nothing rests on it yet, so a failure is left for the commit that must succeed.
  void Commit() {
    std::ignore = host_.log().Commit();
    first_seen_.reset();
    last_ = Clock::now();
    gap_ = std::min(2 * gap_, kLongestGap);
  }

  TaskHost& host_;
  std::chrono::milliseconds gap_{500};
  std::optional<Clock::time_point> first_seen_;
  std::optional<Clock::time_point> last_;
};

}  // namespace tine
