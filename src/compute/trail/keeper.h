#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "compute/engine/engine.h"
#include "compute/trail/selection.h"

namespace tine {

// Writes a run's trail while the run goes on, on a thread of its own, so that the root never waits for it.
//
//   TrailKeeper keeper(run, vault, free_bytes, spec.trail_bytes);
//   run.Compute(stop, publish, keeper.witness());
//   manifest.trail = keeper.Finish().value_or(Trail());
class TrailKeeper {
 public:
  // For the trail of an Excerpt. Half of the budget is held back for what the root has when it gets there.
  struct End {
    Milestone milestone;
    std::stop_source reached;
  };

  using FreeBytes = std::function<std::uint64_t()>;  // Of the sink's disk, whose last bytes a trail never takes.

  // `run` and `sink` must outlive it.
  TrailKeeper(LedRun& run, BlobSink& sink, FreeBytes free_bytes, std::optional<std::uint64_t> budget_bytes,
              std::optional<End> end = {});
  ~TrailKeeper() { stop_.request_stop(); }

  LedRun::Witness witness();
  // Call it once, after Compute. Blobs that are still on their way get a fiftieth of the run's time, or all they need
  // if a budget was given. An error is the sink's.
  Result<Trail> Finish();

 private:
  using Clock = std::chrono::steady_clock;

  void Work();
  // Whether there may be more to do at once.
  Result<bool> Advance();

  LedRun& run_;
  const FreeBytes free_bytes_;
  const std::optional<std::uint64_t> budget_bytes_;
  std::optional<End> end_;
  const Clock::time_point start_ = Clock::now();
  std::stop_source stop_;
  const std::unique_ptr<BlobSource> reader_;
  // These two are the thread's, until it is joined.
  TrailSelection selection_;
  std::vector<TaskEvent> before_end_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<TaskEvent> events_;
  bool at_end_ = false;
  bool finishing_ = false;
  std::optional<Result<>> outcome_;  // Of the thread.

  std::jthread thread_;
};

}  // namespace tine
