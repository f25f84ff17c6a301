#pragma once

#include <chrono>

#include "base/checkpointed.h"
#include "execute/task/guest_memory.h"
#include "execute/task/host.h"

namespace tine {

// The node's side of a test's `timeout`. It logs where the task is stopped or, at its end, that it was not; and tells
// the task through its abi::TimeoutCounter. See journal/timeouts.md.
class Timeout {
 public:
  Timeout(const GuestMemory& guest, TaskHost& host) : guest_(guest), host_(host) {}

  void Start(std::chrono::nanoseconds limit) { limit_ = limit; }
  bool has_started() const { return limit_.has_value(); }

  // Once it has started: each time that the task is about to go on, having `used` that much processor time.
  Result<> BeforeRunning(std::chrono::nanoseconds used);
  // For a rerun of another program, or with other arguments. Whether it has used up its time, and has got further than
  // the task whose log it follows ever did. A replay never has.
  Result<bool> HasOutrunItsLog(std::chrono::nanoseconds used);
  // Attempts learn where to stop at different times, so the task's memory must not show it to a snapshot.
  Result<> BeforeServing();

  // Logs that no attempt may be stopped short of here.
  Result<> BeforeCheckpoint();

  // As the task makes its last call, while its memory can still be read.
  void NoteEnd();
  // Logs that none may be stopped at all, unless it is logged where.
  Result<> Finish();

 private:
  bool is_decided() const;
  // Takes the marks that come next in the log. At its end, it logs the one that `decide` gives.
  Result<> Follow(const TaskLog::DecideTimeout& decide);
  Result<std::uint64_t> ReadSlices() const;
  Result<> WriteStop(std::uint64_t stop_at) const;

  const GuestMemory& guest_;
  TaskHost& host_;
  std::optional<std::chrono::nanoseconds> limit_;  // Nothing until the task has ended its first slice.
  TimeoutMark logged_;
  std::optional<std::uint64_t> slices_at_end_;
  TINE_CHECKPOINTED((limit_, logged_), (guest_, host_, slices_at_end_))
};

// Why such a rerun is aborted.
std::unexpected<Error> LogLacksTimeout(const TaskId& task);

}  // namespace tine
