#include "compute/engine/lane.h"

namespace tine::engine {

bool Lane::IsJust(RunId run, const TaskId& task) {
  const std::lock_guard lock(mutex_);
  const auto& waiting = contents_.waiting;
  return waiting.size() == 1 && waiting.front()->id().run == run && waiting.front()->id().task == task;
}

void Lane::Run(Runners& runners) {
  PooledRunner runner;
  std::unique_lock lock(mutex_);
  while (!contents_.waiting.empty()) {
    Attempt& attempt = *(contents_.running = std::move(contents_.waiting.front()));
    contents_.waiting.pop_front();
    lock.unlock();
    Attempt::Outcome outcome = attempt.Run(runner);
    lock.lock();
    contents_.finished.push_back({std::move(contents_.running), std::move(outcome)});
  }
  lock.unlock();
  if (runner.runner) runners.Put(std::move(runner));
}

Lane::Contents Lane::Take() {
  const std::lock_guard lock(mutex_);
  return std::exchange(contents_, {.running = contents_.running});
}

}  // namespace tine::engine
