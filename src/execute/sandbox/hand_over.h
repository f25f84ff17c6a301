#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/fd.h"
#include "execute/sandbox/doorbell.h"

namespace tine {

// Passes the turn between a node's thread and its sandbox on one core, so that no other has to be woken and nobody
// spins. Linux does that for one kind of wake-up alone: a seccomp notification. So the monitor's wait for an order is
// made into one. See journal/sandbox-doorbell.md.
class HandOver {
 public:
  // With the monitor that `spawn` starts. Nothing, and `spawn` is not called, before Linux 6.6 or in a container that
  // uses notifications itself; or if there is no thread to be had.
  static std::optional<HandOver> With(const std::function<void()>& spawn);

  // Ends the monitor's wait.
  void Give() const;
  // Waits until the monitor has rung `bell` and is waiting again. False if `reports`, its pipe, has been closed.
  // Calls `meanwhile` each time that it wakes for anything else, which is at least every `period`.
  bool Await(monitor::Doorbell& bell, const Fd& reports, std::chrono::milliseconds period,
             const std::function<void()>& meanwhile);

 private:
  explicit HandOver(Fd listener) : listener_(std::move(listener)) {}

  Fd listener_;
  std::uint64_t wait_id_ = 0;
};

}  // namespace tine
