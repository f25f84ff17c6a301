#include "engine/thread_pool.h"

#include <utility>

namespace tine::engine {

void ThreadPool::Post(std::function<void()> work, std::size_t most_queued) {
  {
    const std::lock_guard lock(mutex_);
    if (joining_ || queue_.size() >= most_queued) return;
    queue_.push_back(std::move(work));
    if (queue_.size() > idle_ && threads_.size() < most_threads_) {
      ++idle_;
      threads_.emplace_back([this] { Work(); });
    }
  }
  posted_.notify_one();
}

void ThreadPool::Join() {
  std::unique_lock lock(mutex_);
  joining_ = true;
  const auto dropped = std::exchange(queue_, {});
  const auto threads = std::exchange(threads_, {});
  lock.unlock();
  posted_.notify_all();
}

void ThreadPool::Work() {
  std::unique_lock lock(mutex_);
  while (true) {
    posted_.wait(lock, [&] { return joining_ || !queue_.empty(); });
    if (joining_) return;
    --idle_;
    std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
    ++idle_;
  }
}

}  // namespace tine::engine
