#pragma once

#include <chrono>
#include <stop_token>
#include <utility>

#include "base/wakeup.h"

namespace tine {

// For a job under way that finds too few disks with room. It tries again for about a minute, and only a few times,
// since each try leaves files behind on the disks that do have room.
class WaitForRoom {
 public:
  // False once it is time to give up, or to stop.
  bool Pause(const std::stop_token& stop) {
    return pause_ <= kLastPause && Sleep(std::exchange(pause_, 2 * pause_), stop);
  }

 private:
  static constexpr std::chrono::seconds kLastPause{32};

  std::chrono::seconds pause_{1};
};

}  // namespace tine
