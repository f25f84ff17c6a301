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
    if (host_.WantsCommit() || (!is_wait_committed_ && Clock::now() - *first_seen_ >= gap_)) Commit();
  }

  // After each call to a tool. It was *vain* if only a tool could end the task's wait, and this one did not.
  // Once a replay gets as far as such a wait, the calls that prolong it are no reason for a commit.
  void OnToolCall(bool was_vain) {
    vain_calls_ = was_vain ? vain_calls_ + 1 : 0;
    is_wait_committed_ &= was_vain;
  }

  // No timer runs while it waits.
  void BeforeWaiting() {
    if (host_.log().has_uncommitted() && (!last_ || Clock::now() - *last_ >= gap_)) Commit();
  }

 private:
  static constexpr std::chrono::milliseconds kLongestGap{16'000};

  // Nothing rests on it yet, so a failure is left for the commit that must succeed.
  void Commit() {
    // Just before the first, another tool may have ended the wait.
    is_wait_committed_ = host_.log().Commit() && vain_calls_ >= 2;
    first_seen_.reset();
    last_ = Clock::now();
    gap_ = std::min(2 * gap_, kLongestGap);
  }

  TaskHost& host_;
  std::chrono::milliseconds gap_{500};
  std::optional<Clock::time_point> first_seen_;
  std::optional<Clock::time_point> last_;
  std::uint64_t vain_calls_ = 0;  // In a row.
  bool is_wait_committed_ = false;
};

}  // namespace tine
