#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>

namespace tine {

// Threads for work that blocks. They are started when they are needed and end when they have been idle for a while, so
// that a thousand quiet nodes fit on one host.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t max_threads, std::size_t max_queued = SIZE_MAX)
      : max_threads_(max_threads), max_queued_(max_queued) {}
  ~WorkerPool() { Stop(); }

  // False, and the job is dropped, if the queue is full or the pool has stopped.
  bool Post(std::function<void()> job);
  // Drops the queue, and waits for the jobs that have started.
  void Stop();

 private:
  void Work();

  const std::size_t max_threads_;
  const std::size_t max_queued_;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::condition_variable ended_;
  std::deque<std::function<void()>> queue_;
  std::size_t threads_ = 0;
  std::size_t idle_ = 0;
  bool stopped_ = false;
};

// Calls `work` with each index below `count`, on up to `max_threads` threads of which the caller's is one. Returns when
// all are done.
void ForEachInParallel(std::size_t count, std::size_t max_threads, const std::function<void(std::size_t)>& work);

}  // namespace tine
