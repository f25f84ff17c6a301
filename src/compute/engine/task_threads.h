#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/worker_pool.h"
#include "compute/engine/cores.h"

namespace tine::engine {

// The threads that run tasks. Unlike a WorkerPool it has no queue: a job goes to the thread that fell idle last, which
// is woken on the core of a vacant slot. Thread-safe.
class TaskThreads {
 public:
  explicit TaskThreads(unsigned slots) : cores_(slots, CoresOfThisThread()) {}
  ~TaskThreads() { Stop(); }

  // The job runs in a CoreSeat. It is dropped if Stop has been called.
  void Post(std::function<void()> job);
  // Waits for the jobs that have started.
  void Stop();

 private:
  struct Thread {
    Sleeper sleeper;
    std::function<void()> job;  // Under the lock.
  };

  void Work(std::function<void()> job);
  // Null if none comes for a while.
  std::function<void()> AwaitJob(const std::shared_ptr<Thread>& self);

  Cores cores_;
  std::stop_source stop_;
  WorkerPool pool_{SIZE_MAX};  // The scheduler bounds the attempts.
  std::mutex mutex_;
  std::vector<std::shared_ptr<Thread>> idle_;  // The latest is last.
};

}  // namespace tine::engine
