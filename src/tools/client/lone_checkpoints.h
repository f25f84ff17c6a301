#pragma once

#include <condition_variable>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "compute/engine/saved_tasks.h"
#include "runs/run/outputs.h"
#include "tools/client/home.h"

namespace tine {

// Saves the checkpoints of a standalone run's tasks in its home, on threads of its own. Thread-safe.
class LoneCheckpoints {
 public:
  explicit LoneCheckpoints(Home& home) : home_(home) {}

  const std::filesystem::path& folder() const { return folder_; }
  // Never blocks.
  void Add(EndedCheckpoints ended);
  // Before the engine goes. It waits only briefly for those that are still being saved, and takes no more.
  PackedFiles Finish();

 private:
  Home& home_;
  const std::filesystem::path folder_ = home_.scratch_folder();
  std::stop_source enough_;

  Mutex mutex_;
  std::condition_variable_any changed_;
  std::size_t unfinished_ GUARDED_BY(mutex_) = 0;
  std::chrono::nanoseconds patience_ GUARDED_BY(mutex_) = {};
  PackedFiles saved_ GUARDED_BY(mutex_);

  WorkerPool pool_{/*max_threads=*/2, /*max_queued=*/64};
};

}  // namespace tine
