#pragma once

#include "tools/debug/instant.h"
#include "tools/debug/landmarks.h"

namespace tine {

// Works out where a task would stop if it ran backwards, by replaying it in a sandbox of its own.
class Rewinder {
 public:
  struct Landing {
    Instant instant;
    Pause pause;  // kNoHistory, if it has come to the task's beginning.
  };

  // Both must outlive it.
  Rewinder(PastTask& task, const DebugTarget& target);

  // By one instruction. A call to the node, a join included, is one.
  Result<Landing> StepBack(const Instant& from, const std::stop_token& stop);
  // To a breakpoint, or to just before the instruction that last changed a watched place.
  Result<Landing> ContinueBack(const Instant& from, const Stops& stops, const std::stop_token& stop);

 private:
  // Fills `trace_`.
  Result<> TraceUpTo(const Instant& end, const std::stop_token& stop);
  Instant EndOfTrace() const { return trace_.At(trace_.sightings.size() - 1, first_step_ + 1); }

  const DebugTarget& target_;
  PastTask::Replayer replayer_;
  Landmarks landmarks_;
  // Its sightings from `first_step_` on are consecutive instructions. The last is where the last step back has landed.
  Instant trace_;
  std::size_t first_step_ = 0;
};

}  // namespace tine
