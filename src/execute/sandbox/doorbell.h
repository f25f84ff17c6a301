// How the node and the monitor give each other the turn on a host that allows no HandOver. Waking a core that has gone
// idle costs far more than most turns last, so the one who waits spins for a while, as long as that has lately paid
// off, and then sleeps on a pipe. See journal/sandbox-doorbell.md.
#pragma once

#include <atomic>
#include <cstdint>

namespace tine::monitor {

// As Linux's own getcpu finds it, in the limit of a segment. A sandbox may not use `rdtscp`.
inline unsigned ThisCpu() {
  constexpr unsigned kSegment = 0x7b;
  unsigned cpu = 0;
  asm volatile("lsl %1, %0" : "+r"(cpu) : "r"(kSegment) : "cc");
  return cpu;
}

// One for each direction, in shared memory. Any value is safe: at worst a wait ends early, or only with the sandbox.
struct alignas(64) Doorbell {
  enum State : std::uint32_t { kQuiet, kRung, kAsleep };

  // True if the listener is asleep, and must be woken by a byte in its pipe.
  [[nodiscard]] bool Ring() {
    ringer_cpu.store(ThisCpu(), std::memory_order_relaxed);
    return state.exchange(kRung) == kAsleep;
  }

  // Linux puts the core's NUMA node in the higher bits.
  int ringer_core() const { return static_cast<int>(ringer_cpu.load(std::memory_order_relaxed) & 0xfff); }

  std::atomic<State> state;
  std::atomic<unsigned> ringer_cpu;
};

class Listener {
 public:
  // Returns true once the bell has rung. `sleep` reads a byte from the pipe, and returns false if the ringer is gone.
  bool Wait(Doorbell& bell, auto sleep) {
    const bool rung = Spin(bell) || bell.state.exchange(Doorbell::kAsleep) == Doorbell::kRung || sleep();
    bell.state.store(Doorbell::kQuiet, std::memory_order_relaxed);
    return rung;
  }

 private:
  static constexpr std::uint32_t kSpins = 2'000;  // About two wake-ups of an idle core.
  static constexpr std::uint32_t kMaxBackoff = 1023;

  bool Spin(const Doorbell& bell) {
    if (waits_to_skip_ > 0) {
      --waits_to_skip_;
      return false;
    }
    if (ThisCpu() == bell.ringer_cpu.load(std::memory_order_relaxed)) return false;  // We would only be in its way.
    for (std::uint32_t spin = 0; spin < kSpins; ++spin) {
      if (bell.state.load(std::memory_order_acquire) == Doorbell::kRung) {
        backoff_ /= 2;
        return true;
      }
      __builtin_ia32_pause();
    }
    waits_to_skip_ = backoff_;
    backoff_ = (2 * backoff_ + 1) & kMaxBackoff;
    return false;
  }

  std::uint32_t backoff_ = 0;
  std::uint32_t waits_to_skip_ = 0;
};

}  // namespace tine::monitor
