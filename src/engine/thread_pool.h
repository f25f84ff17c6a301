#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace tine::engine {

// Starts a thread only when all that it has are busy, so that an idle node has none. A thread lives as long as the
// pool, as the sandboxes that it has started require.
class ThreadPool {
 public:
  explicit ThreadPool(std::size_t most_threads) : most_threads_(most_threads) {}
  ~ThreadPool() { Join(); }

  // The work is dropped if `most_queued` are waiting already.
  void Post(std::function<void()> work, std::size_t most_queued = SIZE_MAX);
  // Waits for the work that has started. The rest, and any posted later, is dropped.
  void Join();

 private:
  void Work();

  const std::size_t most_threads_;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::function<void()>> queue_;
  std::vector<std::jthread> threads_;
  std::size_t idle_ = 0;
  bool joining_ = false;
};

}  // namespace tine::engine
