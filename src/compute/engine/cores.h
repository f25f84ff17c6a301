// Keeps a slot on its core when it passes from one thread to another. On a host that is nearly full, Linux does not
// look for the core that has just gone idle: it wakes the new thread beside another task, and takes long to part the
// two. Nothing stays pinned, so the kernel can still move tasks as it likes.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/affinity.h"

namespace tine::engine {

// Where a node's vacant slots last ran. If it has a slot for each of its cores, each slot keeps to one. Thread-safe.
class Cores {
 public:
  using Time = std::chrono::steady_clock::time_point;

  struct Vacancy {
    std::optional<int> core;
    Time since;
    bool is_worth_a_move = false;
  };

  // `cores` are those that the node may use.
  Cores(unsigned slots, const std::vector<int>& cores);

  // The one on the present core, or else the latest. There is none while more tasks are running than there are slots.
  std::optional<Vacancy> Take(int present_core, Time now);
  // Likewise for a thread that is asleep, and so costs nothing to move. Nothing, unless it is worth one.
  std::optional<Vacancy> TakeForSleeper(int preferred_core, Time now);
  void Leave(const Vacancy& taken, int present_core, Time now);

 private:
  std::vector<Vacancy>::iterator Choose(int preferred_core, Time now);

  const std::size_t slots_;
  const bool has_every_core_;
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
  friend class Sleeper;

  Cores& cores_;
  std::optional<Cores::Vacancy> taken_;
};

// Where one thread waits for others to give it a slot. Whoever wakes it takes a vacancy for it, and has it woken on
// that core. In a tree of forks a slot changes threads every millisecond, and a move afterwards would come too late.
class Sleeper {
 public:
  // Leaves the thread's seat meanwhile. Returns at once if Wake has been called since it last returned. False if it was
  // stopped or the time ran out.
  bool Sleep(const std::stop_token& stop, std::optional<std::chrono::milliseconds> limit = std::nullopt);
  void Wake();

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool woken_ = false;
  CoreSeat* asleep_ = nullptr;  // While it is, the waker may use it.
  pid_t thread_ = 0;
  std::optional<Pin> pin_;  // The waker's, until it is awake.
};

}  // namespace tine::engine
