// alarm, setitimer and timer_create. While one is set, the task's ticks are cut into slices, and after each the node is
// asked whether it is time. Its answers are logged, so a signal comes at the same tick in every replay.
#pragma once

#include <chrono>
#include <optional>

#include "toolchain/guest/linux/signals.h"

namespace tine::guest {

// Sends the signals of the timers that are due. It asks the node only if a slice has ended.
void CheckTimers();
// The same, by a fresh look at the clock. Returns how long a sleep could last before a timer sends one of `signals`.
std::optional<std::chrono::nanoseconds> TimeToSignal(SignalSet signals);
bool HasUsedTimers();
// For timer_getoverrun.
void NoteOverruns(int timer, int overruns);
// A child has none of its parent's, and a task that is failing is not interrupted.
void ForgetTimers();
// Around a shared boot's branch. A test has the boot's timers and pending signals, and its wait for a slot does not
// count.
void PauseTimers();
void ResumeTimers();

}  // namespace tine::guest
