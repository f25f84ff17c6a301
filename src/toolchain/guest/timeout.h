// The guest's side of a test's `timeout`. See abi::TimeoutCounter. Without one, these do nothing.
#pragma once

namespace tine::guest {

// As a task begins: each of a test's descendants has the whole timeout for itself.
void RestartTimeout();
// A task that is failing is not interrupted.
void ForgetTimeout();

// The timeout's slices lie within those of the timers. These go around each system call, or end of a slice: the first
// before it spends any work, and the second once the timers have cut theirs.
void UncutTimeoutSlice();
void CutTimeoutSlice();

// Fails the task if a slice has ended, and was its last.
void CheckTimeout();
// The same, for a wait that does no work, and as the task ends: it may have overrun in code that counts nothing. It
// ends the slice.
void CheckTimeoutNow();
// As a child ends. One that is still in its first slice logs nothing: if it has overrun, its node stops an ancestor.
void CheckChildsTimeout();
// After a join, which is only a few ticks but may bring such a child.
void CheckTimeoutAtJoin();
// If that was put off. See stream_calls.h.
void EndIfTimedOut();

}  // namespace tine::guest
