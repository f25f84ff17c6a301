#include "tools/debug/skipper.h"

#include <algorithm>
#include <utility>

#include "tools/debug/insistent_timer.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kTrapsPerSample = 64;
constexpr auto kLongestGapWorthSkipping = 150us;  // Between traps.
// While it does not skip, it only looks whether it is past its end, or a checkpoint is due.
constexpr Skipper::Duration kFirstLook = 200us;
constexpr Skipper::Duration kLongestBetweenLooks = 20ms;
constexpr Skipper::Duration kLongestSprint = 2s;

}  // namespace

Skipper::Skipper(std::uint64_t last_progress, std::uint64_t patience, bool may_skip_last_tick,
                 std::function<Duration()> read_clock)
    : last_progress_(last_progress),
      patience_(patience),
      may_skip_last_tick_(may_skip_last_tick),
      read_clock_(std::move(read_clock)),
      time_to_run_(kFirstLook) {}

void Skipper::OnPause(std::uint64_t progress, std::uint64_t trap_count, bool is_timed) {
  if (!is_skipping() && is_timed) time_to_run_ = std::min(2 * time_to_run_, kLongestBetweenLooks);
  const bool is_due =
      is_skipping() ? is_timed || progress >= until_ : !last_ || trap_count >= last_->trap_count + kTrapsPerSample;
  if (!is_due) return;
  const Sample now{.progress = progress, .trap_count = trap_count, .time = read_clock_()};
  const std::optional<Sample> before = std::exchange(last_, now);
  if (!before) return;
  is_skipping() ? EndSprint(progress - before->progress, progress) : ConsiderSkipping(*before, now);
}

void Skipper::ConsiderSkipping(const Sample& before, const Sample& now) {
  const std::uint64_t traps = now.trap_count - before.trap_count;
  const std::uint64_t gained = now.progress - before.progress;
  traps_in_tick_ = gained > 0 ? 0 : traps_in_tick_ + traps;
  if (now.time - before.time > traps * kLongestGapWorthSkipping) return;

  const std::uint64_t left = last_progress_ - now.progress;
  const double window = static_cast<double>(gained) * static_cast<double>(patience_) / static_cast<double>(traps);
  if (gained > 0 && static_cast<double>(left) > 2 * window) {
    until_ = last_progress_ - static_cast<std::uint64_t>(window);
  } else if (traps_in_tick_ > patience_ && (left > 0 || may_skip_last_tick_)) {
    until_ = std::max(last_progress_, now.progress + 1);
  } else {
    return;
  }
  has_skipped_ = true;
  is_within_tick_ = std::exchange(traps_in_tick_, 0) > 0;
  time_to_run_ = InsistentTimer::kShortest;
}

void Skipper::EndSprint(std::uint64_t gained, std::uint64_t progress) {
  const double half_of_rest = static_cast<double>(last_progress_ - progress) / static_cast<double>(gained) / 2;
  const double growth = gained == 0 ? 2 : std::min(half_of_rest, 4.0);
  time_to_run_ = std::min(std::chrono::duration_cast<Duration>(growth * time_to_run_), kLongestSprint);
  if (progress < until_ && time_to_run_ >= InsistentTimer::kShortest) {
    if (gained > 0) is_within_tick_ = false;
    return;
  }
  until_.reset();
  time_to_run_ = kFirstLook;
}

}  // namespace tine
