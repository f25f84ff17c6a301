#pragma once

#include <chrono>

#include "base/checkpointed.h"
#include "execute/sandbox/sandbox.h"
#include "execute/task/guest_memory.h"
#include "execute/task/host.h"

namespace tine {

// The node's side of a test's `timeout`. It logs where the task is stopped or, at its end, that it was not; and tells
// the task through its abi::TimeoutCounter. See journal/timeouts.md.
class Timeout {
 public:
  Timeout(const GuestMemory& guest, const Program& program, Sandbox& sandbox, TaskHost& host)
      : guest_(guest), program_(program), sandbox_(sandbox), host_(host) {}

  void Start(std::chrono::nanoseconds limit) { limit_ = limit; }
  bool has_started() const { return limit_.has_value(); }

  // Once it has started: each time that the task is about to go on, having `used` that much processor time.
  Result<> BeforeRunning(std::chrono::nanoseconds used);
  // Attempts learn where to stop at different times, so the task's memory must not show it to a snapshot.
  Result<> BeforeServing();

  // At the end of the slice that is marked as its last: whether it is to go on to a logged instruction.
  Result<bool> GoesOn() const;
  // After BeforeRunning, at a TimerExpired. If its last slice is not ending, this logs where the task is. No attempt
  // can stop at the same turn of that loop, so all stop at the first, and this one fails with kUnavailable.
  Result<> CheckIsTicking(std::chrono::nanoseconds used);
  // In place of the first BeforeRunning. Rejects a checkpoint that may be past that first turn.
  Result<> AfterResuming(std::chrono::nanoseconds used);
  void OnCrash();
  std::string Describe(std::string_view where) const;

  // Logs that no attempt may be stopped short of here.
  Result<> BeforeCheckpoint();

  // Logs that none may be stopped at all, unless it is logged where.
  Result<> Finish();

 private:
  bool is_decided() const;
  bool logs_its_end() const { return program_.descriptor().rules_version >= 14; }
  bool IsInLastStretch(std::uint64_t slices) const;
  Hash HashOfCodeAt(Address instruction) const;
  // Takes the marks that come next in the log. At its end, it logs the one that `decide` gives.
  Result<> Follow(const TaskLog::DecideTimeout& decide);
  Result<std::uint64_t> ReadSlices() const;
  Result<> WriteStop(std::uint64_t stop_at) const;

  const GuestMemory& guest_;
  const Program& program_;
  Sandbox& sandbox_;
  TaskHost& host_;
  std::optional<std::chrono::nanoseconds> limit_;  // Before rules 14, nothing until its first slice has ended.
  TimeoutMark logged_;
  std::uint64_t reached_ = 0;  // The most slices that it is logged to have ended.
  std::uint64_t calls_ = 0;
  std::uint64_t slices_at_call_ = 0;  // At the last. Unlike a count that a timer finds, it is the same in each attempt.
  bool has_crashed_ = false;
  std::optional<std::chrono::nanoseconds> overdue_since_;
  TINE_CHECKPOINTED((limit_, logged_, reached_, calls_, slices_at_call_, has_crashed_, overdue_since_),
                    (guest_, program_, sandbox_, host_))
};

}  // namespace tine
