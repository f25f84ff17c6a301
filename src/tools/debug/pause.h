// What passes between a Debuggee and whoever drives it.
#pragma once

#include <chrono>
#include <set>

#include "base/task_id.h"
#include "execute/sandbox/tracer.h"

namespace tine {

// Paging, system calls and calls to the node are never a reason to pause.
struct Pause {
  enum class Why : std::uint8_t {
    kStart,
    kJoined,      // At `after_join`, and the task's call to join will now just return.
    kJoinedPart,  // The same, but the call has more children to join, or a failure to throw.
    kEnd,         // With `at_end`: it is about to end, and will not pause as kFailure.
    kBeforeJoin,  // At `before_join`.
    kEvaluated,   // At `after_evaluation`.
    kStep,
    kBreakpoint,
    kWatch,  // The last instruction or system call touched `watched`.
    kMerge,  // A join changed `watched`.
    kInterrupt,
    kFailure,  // It is about to fail. Its stack is still as the cause left it.
    // Nothing has happened. It is at the checkpoint that it starts from, or a ProgressMeter's tripwire, or
    // Resume::glance_after is up.
    kGlance,
    kNoHistory,  // Only for gdb: it can go back no further.
  };
  Why why = Why::kStart;
  abi::Address watched = 0;
  bool again = false;       // The task has not moved since it paused for another watched place.
  int signal = 0;           // kFailure.
  std::string reason;       // kFailure.
  bool is_in_test = false;  // kStart: of a list.

  bool is_in_call() const {
    return why == Why::kJoined || why == Why::kJoinedPart || why == Why::kEnd || why == Why::kBeforeJoin;
  }
};

// Where a task is to be shown: before its first instruction, unless one of the others is given.
struct DebugTarget {
  TaskId task;
  std::optional<std::uint32_t> after_join;   // Of that child.
  std::optional<std::uint64_t> before_join;  // Its first call to join is 1.
  std::optional<std::uint64_t> after_evaluation;
  bool at_end = false;

  bool IsAt(const Pause& pause) const {
    if (at_end && pause.why == Pause::Why::kFailure) return true;
    if (after_evaluation) return pause.why == Pause::Why::kEvaluated;
    return after_join || at_end ? pause.is_in_call() : pause.why == Pause::Why::kStart;
  }
};

// The signal that a task's exit code stands for, if any.
std::optional<int> SignalFor(std::int64_t exit_code, std::string_view reason);

struct Resume {
  bool step = false;
  bool retry = false;              // After a crash: run on from the registers as they are, rather than fail.
  bool passes_breakpoint = false;  // One where it stands is not hit at once.
  std::optional<std::chrono::nanoseconds> glance_after;
};

struct Stops {
  std::set<abi::Address> breakpoints;
  std::vector<Tracer::Watch> watches;

  bool empty() const { return breakpoints.empty() && watches.empty(); }
  void Add(const Stops& more);
};

}  // namespace tine
