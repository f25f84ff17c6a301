#pragma once

#include <chrono>
#include <optional>

#include "execute/sandbox/sandbox.h"
#include "execute/task/clock_pace.h"
#include "execute/task/guest_memory.h"
#include "execute/task/host.h"

namespace tine {

// The node's side of an abi::ClockLease. A new reading is repeated until this ends its lease, by the wall clock, and
// the log then has how often that was. One that is already in the log is repeated just as often. Each commit ends the
// lease, so a checkpoint needs nothing from here.
class ClockLease {
 public:
  // The host's log must not be used once this is gone.
  ClockLease(const GuestMemory& guest, Sandbox& sandbox, TaskHost& host)
      : guest_(guest), sandbox_(sandbox), host_(host) {}

  // Serves kLeaseClock.
  Result<std::chrono::nanoseconds> Begin();
  // At each stop.
  Result<> EndIfDue();
  // Ends it, unless that call is sure neither to wait nor to take a snapshot.
  Result<> BeforeServing(abi::Call call);

 private:
  Result<> End();
  Result<std::uint64_t> CountReadings() const;
  Result<> AllowUpTo(std::uint64_t last) const;

  const GuestMemory& guest_;
  Sandbox& sandbox_;
  TaskHost& host_;
  ClockPace pace_;
  std::optional<ClockPace::Time> due_;  // While one is open.
  std::uint64_t readings_at_start_ = 0;
  std::uint64_t repeats_ = 0;  // Of the last new reading, once its lease has ended.
};

}  // namespace tine
