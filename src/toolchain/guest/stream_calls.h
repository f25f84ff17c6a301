// A call of one of the program's own stream functions: a stream buffer's `sync`, `overflow` or `xsputn`, or the `write`
// of an fopencookie stream. One that was cut short could be neither called again nor left, without repeating text or
// losing it. So a limit that is passed there ends the task only as the call returns, or kGraceWork later.
#pragma once

#include <cstdint>

#include "abi/ticks.h"

namespace tine::guest {

inline constexpr std::uint64_t kGraceWork = abi::kWorkPerTick << 20;

// Set during such a call, until it has been called. It adds kGraceWork to what the task has left, which is then sure to
// fail for its ticks.
[[gnu::used]] inline constinit void (*grant_grace)() asm("__tine_grant_grace") = nullptr;

void EnterStreamCall();
void LeaveStreamCall();
bool IsInStreamCall();
// As a child starts, and as a task begins to fail.
void ForgetStreamCalls();

}  // namespace tine::guest
