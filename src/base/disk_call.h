#pragma once

#include <atomic>
#include <chrono>
#include <optional>

namespace tine {

// Lives for as long as a system call that may wait for a disk, so that one that hangs is seen whatever file it is on.
// It takes no lock, and leaves errno alone.
class DiskCall {
 public:
  using Time = std::chrono::steady_clock::time_point;

  DiskCall();
  ~DiskCall();
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;

  // When the oldest of those in this process began. One that begins while hundreds are under way is not counted.
  static std::optional<Time> OldestStart();

  // The latest calls that each took long, with little time between them. Calls that overlap count as one.
  struct SlowSpell {
    Time began;
    Time ended;
    unsigned calls = 0;
  };
  static SlowSpell LatestSlowSpell();

 private:
  Time start_;
  std::atomic<Time>* slot_ = nullptr;
};

}  // namespace tine
