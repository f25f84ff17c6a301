#pragma once

#include <mutex>
#include <utility>
#include <vector>

namespace tine::engine {

// Where threads leave items that are best dealt with by one of them at a time. Whoever finds nobody there stays for
// as long as more come, so that what it works on stays in one core's caches and nobody queues. Thread-safe.
template <class T>
class Desk {
 public:
  // True if the caller must now call Take until that gives nothing.
  bool Leave(T item) {
    const std::lock_guard lock(mutex_);
    items_.push_back(std::move(item));
    return !std::exchange(attended_, true);
  }

  std::vector<T> Take() {
    const std::lock_guard lock(mutex_);
    attended_ = !items_.empty();
    return std::exchange(items_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<T> items_;
  bool attended_ = false;
};

}  // namespace tine::engine
