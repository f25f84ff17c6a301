#include "base/profile/stopwatch.h"

#include <algorithm>
#include <ctime>

namespace tine {
namespace {

using Time = std::chrono::steady_clock::time_point;

constexpr std::chrono::microseconds kTinyTask{100};
constexpr std::chrono::microseconds kLongestEstimate{500};  // It bounds the error in the next longer task's time.

// A thread's processor time: as last read, plus estimates for the tiny tasks since.
struct ThreadClock {
  std::chrono::nanoseconds Read(Time now) {
    timespec exact{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &exact);
    read_at = now;
    return time = std::chrono::seconds(exact.tv_sec) + std::chrono::nanoseconds(exact.tv_nsec);
  }

  std::chrono::nanoseconds Estimate(Time now) {
    if (now - read_at < kLongestEstimate) return time;
    const std::chrono::nanoseconds estimated = time;
    excess += std::max(estimated - Read(now), {});
    return time;
  }

  // Returns how much of it counts.
  std::chrono::nanoseconds Add(std::chrono::nanoseconds estimate) {
    const std::chrono::nanoseconds repaid = std::min(excess, estimate);
    excess -= repaid;
    time += estimate;
    return estimate - repaid;
  }

  std::chrono::nanoseconds time{};
  Time read_at;
  std::chrono::nanoseconds excess{};  // On a busy host estimates are too high. Later ones make up for it.
};

thread_local Stopwatch* current = nullptr;
thread_local ThreadClock thread_clock;

}  // namespace

Stopwatch::Stopwatch()
    : outer_(std::exchange(current, this)),
      outer_phase_(outer_ != nullptr ? outer_->Switch(Phase::kJoin) : Phase::kOverhead),
      processor_start_(thread_clock.Estimate(switched_)) {}

Stopwatch::~Stopwatch() {
  current = outer_;
  if (outer_ == nullptr) return;
  outer_->inner_processor_time_ += thread_clock.time - processor_start_;
  outer_->Switch(outer_phase_);
}

const PhaseTimes& Stopwatch::Read() {
  Switch(phase_);
  return times_;
}

std::chrono::nanoseconds Stopwatch::TakeProcessorTime(std::chrono::nanoseconds in_sandbox) {
  if (times_.busy() >= kTinyTask) {
    const std::chrono::nanoseconds used = thread_clock.Read(switched_) - processor_start_ - inner_processor_time_;
    thread_clock.excess += std::max(-used, {});  // Its start was an estimate.
    return std::max(used, {});
  }
  return thread_clock.Add(std::max(times_.busy() - in_sandbox, {}));
}

Phase Stopwatch::Switch(Phase next) {
  const auto now = std::chrono::steady_clock::now();
  times_[phase_] += now - std::exchange(switched_, now);
  return std::exchange(phase_, next);
}

PhaseScope::PhaseScope(Phase phase)
    : stopwatch_(current), outer_(stopwatch_ != nullptr ? stopwatch_->Switch(phase) : phase) {}

PhaseScope::~PhaseScope() {
  if (stopwatch_ != nullptr) stopwatch_->Switch(outer_);
}

}  // namespace tine
