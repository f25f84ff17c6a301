#include "base/worker_pool.h"

#include "base/out_of_threads.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/threads.h"

namespace tine {
namespace {

constexpr std::chrono::seconds kIdleTime{10};
constexpr std::chrono::milliseconds kPauseWithoutThreads{10};

}  // namespace

bool WorkerPool::Post(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (stopped_ || queue_.size() >= max_queued_) return false;
  queue_.push_back(std::move(job));
  // The threads that there are may all be waiting for this job, so it cannot just be left in the queue.
  std::optional<std::chrono::steady_clock::time_point> since;
  while (!stopped_ && queue_.size() > idle_ && threads_ < max_threads_) {
    if (TryToStart([&] { std::thread(&WorkerPool::Work, this).detach(); })) {
      ++threads_;
      break;
    }
    if (!since) since = std::chrono::steady_clock::now();
    GiveUpOnThreadsIfDue(*since);
    ended_.wait_for(lock, kPauseWithoutThreads);
  }
  lock.unlock();
  wake_.notify_one();
  return true;
}

void WorkerPool::Stop() {
  std::deque<std::function<void()>> dropped;  // Destroyed after the lock is released.
  std::unique_lock lock(mutex_);
  stopped_ = true;
  dropped.swap(queue_);
  wake_.notify_all();
  ended_.wait(lock, [&] { return threads_ == 0; });
}

void WorkerPool::Work() {
  pthread_setname_np(pthread_self(), "worker");  // Or profiles would call it after the thread that started it.
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wake_.wait_for(lock, kIdleTime, [&] { return stopped_ || !queue_.empty(); });
    --idle_;
    if (queue_.empty()) break;
    std::function<void()> job = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
  --threads_;
  ended_.notify_all();
}

void ForEachInParallel(std::size_t count, std::size_t max_threads, const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    for (std::size_t index = next++; index < count; index = next++) work(index);
  };
  std::vector<std::jthread> others;
  while (others.size() + 1 < std::min(count, max_threads) && TryToStart([&] { others.emplace_back(take_turns); }))
    continue;
  take_turns();
}

}  // namespace tine
