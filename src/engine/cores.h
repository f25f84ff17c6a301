// Keeps a slot on its core when it passes from one thread to another. On a host that is nearly full, Linux does not
// look for the core that has just gone idle: it wakes the new thread beside another task, and takes long to part the
// two. Nothing stays pinned, so the kernel can still move tasks as it likes.
#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <vector>

namespace tine::engine {

// Where a node's vacant slots last ran. Thread-safe.
class Cores {
 public:
  using Time = std::chrono::steady_clock::time_point;

  struct Vacancy {
    std::optional<int> core;  // If it is worth moving there.
    Time since;
  };

  explicit Cores(unsigned slots) : vacant_(slots) {}

  // The latest. There is none while more tasks are running than there are slots.
  std::optional<Vacancy> Take(int present_core, Time now);
  void Leave(int core, Time now);

 private:
  std::mutex mutex_;
  std::vector<Vacancy> vacant_;
  Time moved_;
};

// While it lives, this thread is one that runs tasks. On any other thread, its functions do nothing.
class CoreSeat {
 public:
  explicit CoreSeat(Cores& cores);
  ~CoreSeat();

  // Moves to a vacant slot's core, unless the thread has one already.
  static void Take();
  // Before the thread waits.
  static void Leave();

 private:
  Cores& cores_;
  bool taken_ = false;
};

}  // namespace tine::engine
