#include "engine/lane.h"

namespace tine::engine {

void Lane::Run() {
  std::unique_lock lock(mutex_);
  while (!contents_.waiting.empty()) {
    Attempt& attempt = *(contents_.running = std::move(contents_.waiting.front()));
    contents_.waiting.pop_front();
    lock.unlock();
    Attempt::Outcome outcome = attempt.Run();
    lock.lock();
    contents_.finished.push_back({std::move(contents_.running), std::move(outcome)});
  }
}

Lane::Contents Lane::Take() {
  const std::lock_guard lock(mutex_);
  return std::exchange(contents_, {.running = contents_.running});
}

}  // namespace tine::engine
