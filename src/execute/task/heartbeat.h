#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <optional>

namespace tine {

// Says when a task whose children run inline is to be promoted, so that others can share its work. No hash depends on
// that. Times count from when they began to run so.
class Heartbeat {
 public:
  using Duration = std::chrono::nanoseconds;
  enum class Verdict : std::uint8_t {
    kGoOn,
    kPromote,
    kTaskIsLong,  // Promote it, and all down to the one that is running, which gains nothing by being inline.
  };

  // TINE_HEARTBEAT_US, which is for tests. With it, each task tries, and is promoted after just that long; 0 is never.
  static std::optional<Duration> FixedBeat();
  // The most processor time that may pass before a promotion.
  static Duration LongestBeat() { return std::max(kLongestWithBacklog, FixedBeat().value_or(Duration())); }

  explicit Heartbeat(std::optional<Duration> fixed = FixedBeat()) : fixed_(fixed), due_(fixed.value_or(kPeriod)) {}

  // When to ask next.
  Duration due() const { return due_; }
  void OnSwitch() { has_switched_ = true; }  // A child has begun or ended.
  // `used` is processor time. `has_backlog` says whether tasks are waiting for a slot anyway.
  Verdict Ask(Duration elapsed, Duration used, const std::function<bool()>& has_backlog);

 private:
  // A promotion costs about two tasks of a millisecond each.
  static constexpr Duration kPeriod = std::chrono::milliseconds(3);
  static constexpr Duration kLongestWithBacklog = std::chrono::milliseconds(100);
  static constexpr Duration kLongestTask = std::chrono::milliseconds(6);
  static constexpr Duration kLongestWait = std::chrono::milliseconds(400);  // For data, or a core.

  const std::optional<Duration> fixed_;
  Duration due_;
  Duration used_at_last_switch_{};
  bool has_switched_ = false;  // Since the last Ask.
};

}  // namespace tine
