#pragma once

#include <deque>

#include "compute/engine/attempt.h"

namespace tine::engine {

// The attempts that one thread runs in a row between two visits to the scheduler. There are several only if they are
// expected to be tiny; if they are not, the timer breaks the lane up. Thread-safe.
class Lane {
 public:
  struct Finished {
    std::shared_ptr<Attempt> attempt;
    Attempt::Outcome outcome;
  };
  struct Contents {
    std::vector<Finished> finished;
    std::shared_ptr<Attempt> running;
    std::deque<std::shared_ptr<Attempt>> waiting;
  };

  // Before Run.
  void Add(std::shared_ptr<Attempt> attempt) { contents_.waiting.push_back(std::move(attempt)); }
  bool IsJust(RunId run, const TaskId& task);
  void Run(Runners& runners);
  // Leaves it with only the attempt that is running, if any.
  Contents Take();

 private:
  std::mutex mutex_;
  Contents contents_;
};

}  // namespace tine::engine
