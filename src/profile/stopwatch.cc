#include "profile/stopwatch.h"

#include <ctime>

namespace tine {
namespace {

thread_local Stopwatch* current = nullptr;

std::chrono::nanoseconds ThreadProcessorTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Stopwatch::Stopwatch()
    : outer_(std::exchange(current, this)),
      outer_phase_(outer_ != nullptr ? outer_->Switch(Phase::kJoin) : Phase::kOverhead),
      processor_start_(ThreadProcessorTime()) {}

Stopwatch::~Stopwatch() {
  current = outer_;
  if (outer_ == nullptr) return;
  outer_->inner_processor_time_ += ThreadProcessorTime() - processor_start_;
  outer_->Switch(outer_phase_);
}

const PhaseTimes& Stopwatch::Read() {
  Switch(phase_);
  return times_;
}

std::chrono::nanoseconds Stopwatch::ReadProcessorTime() const {
  return ThreadProcessorTime() - processor_start_ - inner_processor_time_;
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
