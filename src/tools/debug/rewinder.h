#pragma once

#include <future>
#include <thread>

#include "tools/debug/glimpse.h"
#include "tools/debug/instant.h"
#include "tools/debug/landmarks.h"

namespace tine {

// Works out where a task would stop if it ran backwards, by replaying it in a sandbox of its own.
class Rewinder {
 public:
  struct Landing {
    Instant instant;
    Pause pause;                             // kNoHistory, if it has come to the task's beginning.
    std::shared_ptr<const Glimpse> glimpse;  // If it has one.
  };

  // The task must outlive it.
  Rewinder(PastTask& task, DebugTarget target);

  // Begins to work out a StepBack from there, on another thread.
  void Prepare(const Instant& from);

  // By one instruction. A call to the node, a join included, is one.
  Result<Landing> StepBack(const Instant& from, const Stops& stops, const std::stop_token& stop);
  // To a breakpoint, or to just before the instruction that last changed a watched place.
  Result<Landing> ContinueBack(const Instant& from, const Stops& stops, const std::stop_token& stop);

 private:
  // Its sightings from `first_step` on are consecutive instructions, and each of those has a glimpse.
  struct Trace {
    bool has_step_before(const Instant& instant) const {
      return glimpses.size() > 1 && end().sightings == instant.sightings;
    }
    Instant end() const { return steps.At(steps.sightings.size() - 1, first_step + 1); }

    Instant steps;
    std::size_t first_step = 0;
    std::vector<std::shared_ptr<const Glimpse>> glimpses;
  };

  Result<Trace> TraceUpTo(const Instant& end, const Stops& stops, const std::stop_token& stop);
  Result<> AwaitPreparation(const std::stop_token& stop);

  const DebugTarget target_;
  PastTask::Replayer replayer_;
  Landmarks landmarks_;
  Trace trace_;  // It ends where the last step back has landed.

  std::vector<Sighting> prepared_for_;
  std::future<Result<Trace>> prepared_;
  std::jthread preparing_;
};

}  // namespace tine
