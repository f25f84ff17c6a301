#include "compute/engine/task_threads.h"

#include <utility>

namespace tine::engine {
namespace {

constexpr std::chrono::seconds kLongestIdle{1};  // Then the thread goes back to the pool.

}  // namespace

void TaskThreads::Post(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (idle_.empty()) {
    lock.unlock();
    pool_.Post([this, job = std::move(job)]() mutable { Work(std::move(job)); });
    return;
  }
  const std::shared_ptr<Thread> thread = std::move(idle_.back());
  idle_.pop_back();
  thread->job = std::move(job);
  lock.unlock();
  thread->sleeper.Wake();
}

void TaskThreads::Stop() {
  stop_.request_stop();
  pool_.Stop();
}

void TaskThreads::Work(std::function<void()> job) {
  const CoreSeat seat(cores_);
  const auto self = std::make_shared<Thread>();
  for (; job && !stop_.stop_requested(); job = AwaitJob(self)) std::exchange(job, nullptr)();
}

std::function<void()> TaskThreads::AwaitJob(const std::shared_ptr<Thread>& self) {
  std::unique_lock lock(mutex_);
  idle_.push_back(self);
  for (bool woken = true; woken && !self->job;) {
    lock.unlock();
    woken = self->sleeper.Sleep(stop_.get_token(), kLongestIdle);
    lock.lock();
  }
  if (!self->job) std::erase(idle_, self);
  return std::exchange(self->job, nullptr);
}

}  // namespace tine::engine
