#pragma once

#include <chrono>
#include <ctime>
#include <optional>

#include "execute/sandbox/sandbox.h"

namespace tine {

// The processor time that has gone into a task, in its sandbox and on this thread. Reading it takes two system calls,
// which a tiny task is spared: the clock starts at the first Tick after a millisecond, or at the first Read.
class WorkClock {
 public:
  explicit WorkClock(const Sandbox& sandbox) : sandbox_(sandbox) {}

  void Tick() {
    if (zero_) return;
    const auto now = std::chrono::steady_clock::now();
    if (!first_tick_) first_tick_ = now;
    if (now - *first_tick_ > std::chrono::milliseconds(1)) Set({});
  }
  std::chrono::nanoseconds Read() {
    const std::chrono::nanoseconds total = Total();
    if (!zero_) zero_ = total;
    return total - *zero_;
  }
  void Set(std::chrono::nanoseconds work) { zero_ = Total() - work; }

 private:
  std::chrono::nanoseconds Total() const {
    timespec own{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &own);
    return sandbox_.cpu_time() + std::chrono::seconds(own.tv_sec) + std::chrono::nanoseconds(own.tv_nsec);
  }

  const Sandbox& sandbox_;
  std::optional<std::chrono::steady_clock::time_point> first_tick_;
  std::optional<std::chrono::nanoseconds> zero_;
};

}  // namespace tine
