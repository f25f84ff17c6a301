// Says what a thread is doing for a task:
//
//   const PhaseScope paging(Phase::kPaging);
//
// The innermost scope counts, and time outside any is kOverhead. A scope costs two readings of the clock, or nothing on
// a thread that is not running a task.
#pragma once

#include "base/profile/phase_times.h"

namespace tine {

// Times this thread's phases while it lives. If the thread runs a child inside its parent's join, the child's stopwatch
// takes over, and the parent's counts that time as kJoin.
class Stopwatch {
 public:
  Stopwatch();
  ~Stopwatch();
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;

  // So far, by the wall clock.
  const PhaseTimes& Read();
  // This thread's, up to the last Read, without that of inner stopwatches. Call it once, at the end. A tiny task is not
  // worth a system call, so it is taken to have had a processor throughout: here, or for `in_sandbox` in its sandbox.
  std::chrono::nanoseconds TakeProcessorTime(std::chrono::nanoseconds in_sandbox);

 private:
  friend class PhaseScope;

  // Returns the phase that it ends.
  Phase Switch(Phase next);

  Stopwatch* const outer_;
  const Phase outer_phase_;
  std::chrono::nanoseconds inner_processor_time_{};
  std::chrono::steady_clock::time_point switched_ = std::chrono::steady_clock::now();
  const std::chrono::nanoseconds processor_start_;
  Phase phase_ = Phase::kOverhead;
  PhaseTimes times_;
};

class PhaseScope {
 public:
  explicit PhaseScope(Phase phase);
  ~PhaseScope();
  PhaseScope(const PhaseScope&) = delete;
  PhaseScope& operator=(const PhaseScope&) = delete;

 private:
  Stopwatch* const stopwatch_;
  const Phase outer_;
};

}  // namespace tine
