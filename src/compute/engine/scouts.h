#pragma once

#include <condition_variable>
#include <deque>

#include "base/worker_pool.h"
#include "compute/engine/site.h"
#include "compute/schedule/effects.h"

namespace tine::engine {

class Driver;

// The threads that run a node's scouts, at most one for each slot. Thread-safe.
//
// They run beside the slots, which mostly have nothing of that fork to do until they report. A thread keeps its sandbox
// for a moment, in case more of that run's children follow.
class Scouts {
 public:
  Scouts(Driver& driver, std::uint32_t slots) : driver_(driver), most_threads_(slots), pool_(slots) {}
  ~Scouts() { Stop(); }

  // Ends in Scheduler::OnScouted, unless the run ends first.
  void Post(std::shared_ptr<Site> site, schedule::ScoutChildren order);
  void Stop();

 private:
  struct Job {
    std::shared_ptr<Site> site;
    schedule::ScoutChildren order;
  };
  class Worker;

  void Work();
  // Nothing if none comes soon, or if `site` ends first.
  std::optional<Job> AwaitJob(const Site* site);

  Driver& driver_;
  const std::uint32_t most_threads_;
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Job> jobs_;
  std::uint32_t threads_ = 0;
  std::uint32_t idle_ = 0;
  WorkerPool pool_;
};

}  // namespace tine::engine
