// The longest chain of work through a task and all that it joined: how long it would take on any number of cores. Each
// task works out its own from its children's, so nothing is kept for each task and no two nodes' clocks are compared.
#pragma once

#include <map>
#include <vector>

#include "base/profile/phase_times.h"
#include "base/task_id.h"

namespace tine {

struct CriticalPath {
  static constexpr std::size_t kMostListed = 5;

  // A descendant on the path, and its own time on it.
  struct Part {
    TaskId task;
    std::chrono::nanoseconds time{};
    TINE_FIELDS(task, time)
  };

  PhaseTimes times;                // None is kJoin.
  std::chrono::nanoseconds own{};  // How much of it is in the task itself.
  std::uint64_t descendants = 0;   // How many are on it.
  std::vector<Part> longest;       // Of those; the longest first.
  TINE_FIELDS(times, own, descendants, longest)
  bool Valid() const { return longest.size() <= kMostListed; }

  std::chrono::nanoseconds length() const { return times.own(); }
};

// Follows one attempt. `now` is always the reading of its Stopwatch.
class CriticalPathFinder {
 public:
  void OnFork(std::uint32_t first_child, std::uint32_t count, const PhaseTimes& now);
  // It does no harm to tell of a child twice.
  void OnJoin(const TaskId& child, const CriticalPath& path, const PhaseTimes& now);
  // The fork's children before `end` will not be told of again.
  void OnJoinedUpTo(std::uint32_t first_child, std::uint32_t end);
  void OnAbandon(std::uint32_t first_child) { forks_.erase(first_child); }

  CriticalPath Finish(const PhaseTimes& now, const ProcessorTime& used) &&;

 private:
  // The longest way to some moment of the attempt.
  struct Way {
    PhaseTimes own;  // Not yet apportioned.
    CriticalPath below;
    std::chrono::nanoseconds length() const { return own.own() + below.length(); }
  };
  struct Fork {
    std::uint32_t count = 0;
    Way way;
  };

  void Advance(const PhaseTimes& now);

  Way way_;
  PhaseTimes read_;  // When `way_` was last brought up to date.
  std::map<std::uint32_t, Fork> forks_;
};

}  // namespace tine
