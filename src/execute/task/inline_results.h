#pragma once

#include <chrono>
#include <map>
#include <memory>

#include "base/mutex.h"
#include "execute/task/spec.h"
#include "execute/task/undo_log.h"

namespace tine {

// Of a task that ran inline, and ended well.
struct InlineResult {
  Hash first_digest;  // With its name, this tells it from a task that an attempt with other logged values forked.
  std::vector<ResultLine> lines;
  TaskResult rest;  // All but its patches, edits and net changes.

  // What the task gives in a sandbox of its own. Nothing, if that needs more of its memory than the lines have.
  Result<std::optional<TaskResult>> ToTaskResult(const TaskSpec& task, const Workspace& workspace) const;
};

// What one run's tasks on one node have learnt by running children inline. It is all a cache. Thread-safe.
class InlineResults {
 public:
  // For each task its result; or null, if it is known to do what only a sandbox of its own allows.
  using Known = std::map<TaskId, std::unique_ptr<InlineResult>>;

  // For when a task has been promoted, and so it and some of its descendants must run again.
  void Keep(Known known);
  // Removes and returns what is known of the task and its descendants.
  Known TakeWithin(const TaskId& task);
  // Removes and returns its result, if there is one.
  std::unique_ptr<InlineResult> TakeResultOf(const TaskId& task);

  // Whether it is worth trying to run a task's children inline, by what the tries so far have saved and lost.
  bool IsWorthTrying();
  void OnTried(std::size_t tasks_ended, std::chrono::nanoseconds lost);

 private:
  Mutex mutex_;
  Known known_ GUARDED_BY(mutex_);
  std::size_t size_bytes_ GUARDED_BY(mutex_) = 0;
  std::atomic<bool> is_empty_ = true;
  std::chrono::nanoseconds credit_ GUARDED_BY(mutex_) = std::chrono::milliseconds(20);
};

}  // namespace tine
