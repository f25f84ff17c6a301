// The ways in which a task ends. Each first writes out its text and files, flushed or not.
#pragma once

#include <csignal>
#include <span>
#include <string_view>

namespace tine::guest {

// `signal` is what would have killed a Linux process.
[[noreturn]] void FailTask(std::string_view reason, int signal = SIGABRT);

// Whether it is writing out its streams after a failure. A stream's function in which it failed is not called again,
// since that would repeat what it had written.
bool IsFailing();
// However it ends from now on, it fails for having passed max_ticks.
void DoomForTicks();

// Goes before each flush that the runtime makes. A failing task that fails again within one goes on with its other
// streams, and for that one this is then false.
bool MayFlush(const void* stream);

// exit() and its relatives. In a child, 0 is like returning from the closure, unless that had to return a value.
[[noreturn]] void ExitWithStatus(int status);

[[noreturn]] void FinishChild(std::span<const char> value);

// See abi::Descriptor.
[[noreturn]] void OnFault();

}  // namespace tine::guest
