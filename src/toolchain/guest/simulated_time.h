// The one place where a simulator's evaluations and its time are seen. Compiled code calls it before and after each
// evaluation. See journal/simulated-time.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace tine::guest {

inline constexpr std::uint64_t kNever = UINT64_MAX;

// Each takes effect after the last evaluation at or before its time, just before the next.
struct TimeWatch {
  std::uint64_t max_time = kNever;  // The task fails.
  std::uint64_t branch_time = kNever;
  void (*branch)() = nullptr;  // It must set another watch.
};

// Replaces the last watch. With a `clock`, such as "tb.clk", time is that signal's rising edges; they go on being
// counted if the last watch had the same. Fails the task if the program has no simulator, or no such signal.
void WatchTime(const TimeWatch& wanted, std::string_view clock);

// As a task ends. Fails it if a time was watched for, and the model was kept at time 0.
void CheckTimeAdvanced();

// For a debugger, to which the task ends before its exit handlers run.
void NoteExitInSimulation();

std::uint64_t LastTimeSeen();
// kNever if there has been none, or if only running the bench's own code could have told.
std::uint64_t TimeOfLastEvaluation();
// Whether an evaluation has begun since the first watch.
bool HasEvaluated();

}  // namespace tine::guest
