// How a test ends once its first process has. Others may still hold its text, as the `tee` of `exec > >(tee log)` does,
// and the verdict needs that.
#pragma once

#include <string_view>

namespace tine::kernel {

// The first process has ended, with that wait status. `cause` may say more of a signal.
void BeginEndOfTest(int wait_status, std::string_view cause);

// For when the last process ends. The test ends with the status of its first.
void EndTestIfFirstProcessHas();
// For when every thread waits. It does the same, unless a process that has been given all its input has yet to end, and
// `can_wake`.
void EndTestIfNothingIsOwed(bool can_wake);

}  // namespace tine::kernel
