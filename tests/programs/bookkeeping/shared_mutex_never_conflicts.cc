// A reader-writer lock that is released leaves nothing to conflict on, whoever held it last. Nor does the lock
// within an atomic<shared_ptr>.

#include <tine/tine.h>

#include <atomic>
#include <cassert>
#include <memory>
#include <mutex>
#include <shared_mutex>

int main() {
  std::shared_mutex mutex;
  tine::parallel_for(2, [&](size_t) { const std::unique_lock lock(mutex); });
  mutex.lock();
  mutex.unlock();
  tine::parallel_for(2, [&](size_t) {
    const std::shared_lock first(mutex);
    {
      const std::shared_lock second(mutex);
    }
    assert(!mutex.try_lock());
  });
  assert(mutex.try_lock() && !mutex.try_lock_shared());
  mutex.unlock();

  std::atomic<std::shared_ptr<int>> pointer = std::make_shared<int>(3);
  tine::parallel_for(2, [&](size_t) { assert(*pointer.load() == 3); });
  tine::fork([&] { pointer = std::make_shared<int>(4); }).join();
  assert(*pointer.load() == 4);
}
