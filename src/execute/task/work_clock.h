#pragma once

#include <chrono>
#include <ctime>
#include <optional>

#include "execute/sandbox/sandbox.h"

namespace tine {

inline std::chrono::nanoseconds ThreadCpuTime() {
  timespec own{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &own);
  return std::chrono::seconds(own.tv_sec) + std::chrono::nanoseconds(own.tv_nsec);
}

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
    if (!zero_) Set({});
    return Total() - *zero_;
  }
  // After a Read: the sandbox's part of that, and all that was Set.
  std::chrono::nanoseconds ReadSandbox() const { return sandbox_.cpu_time() - sandbox_zero_; }
  void Set(std::chrono::nanoseconds work) {
    zero_ = Total() - work;
    sandbox_zero_ = sandbox_.cpu_time() - work;
  }

 private:
  std::chrono::nanoseconds Total() const { return sandbox_.cpu_time() + ThreadCpuTime(); }

  const Sandbox& sandbox_;
  std::optional<std::chrono::steady_clock::time_point> first_tick_;
  std::optional<std::chrono::nanoseconds> zero_;
  std::chrono::nanoseconds sandbox_zero_{};
};

}  // namespace tine
