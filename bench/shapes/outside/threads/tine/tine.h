// The yardstick: tine::parallel_for on a pool of std::threads that share memory.
// There are no snapshots, so programs keep per-thread scratch under #ifdef ON_THREADS.
#pragma once
#include <sched.h>

#include <atomic>
#include <barrier>
#include <cstddef>
#include <functional>
#include <thread>
#include <vector>

namespace tine {
namespace detail {

// One thread for each usable core, the caller included. Indices are handed out one at a time.
class Pool {
 public:
  Pool() {
    for (int i = 1; i < size_; i++)
      threads_.emplace_back([this] {
        for (gate_.arrive_and_wait(); body_; gate_.arrive_and_wait()) work();
      });
  }
  ~Pool() {
    body_ = nullptr;
    gate_.arrive_and_wait();
  }
  void run(size_t count, std::function<void(size_t)> body) {
    body_ = std::move(body);
    count_ = count;
    next_ = 0;
    gate_.arrive_and_wait();
    work();
  }

 private:
  static int cores() {
    cpu_set_t set;
    return sched_getaffinity(0, sizeof set, &set) == 0 ? CPU_COUNT(&set) : 1;
  }
  void work() {
    for (size_t i; (i = next_++) < count_;) body_(i);
    gate_.arrive_and_wait();
  }

  const int size_ = cores();
  std::barrier<> gate_{size_};
  std::function<void(size_t)> body_;
  size_t count_ = 0;
  std::atomic<size_t> next_{0};
  std::vector<std::jthread> threads_;
};

inline Pool& pool() {
  static Pool instance;
  return instance;
}

}  // namespace detail

// Runs f(0) to f(n-1). Calls must not nest.
template <class F>
void parallel_for(size_t n, F f) {
  detail::pool().run(n, std::ref(f));
}

}  // namespace tine
