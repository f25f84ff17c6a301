// The ways in which a task ends. Each first writes out its text and files, flushed or not.
#pragma once

#include <csignal>
#include <span>
#include <string_view>

namespace tine::guest {

// `signal` is what would have killed a Linux process.
[[noreturn]] void FailTask(std::string_view reason, int signal = SIGABRT);

// Whether it is writing out its streams after a failure.
bool IsFailing();
// Likewise, and its own code ended it, as by abort or exit. A stream's function that did so is not called again, since
// it would repeat what it had written. One that a limit cut short is.
bool HasFailedByItself();

// Goes before each flush that the runtime makes. A failing task that fails again within one goes on with its other
// streams, and for that one this is then false.
bool MayFlush(const void* stream);

// exit() and its relatives. In a child, 0 is like returning from the closure, unless that had to return a value.
[[noreturn]] void ExitWithStatus(int status);

[[noreturn]] void FinishChild(std::span<const char> value);

// See abi::Descriptor.
[[noreturn]] void OnFault();

}  // namespace tine::guest
