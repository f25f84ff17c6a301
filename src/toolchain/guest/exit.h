// The ways in which a task ends. Each first writes out its text and files, flushed or not.
#pragma once

#include <csignal>
#include <span>
#include <string_view>

namespace tine::guest {

// `signal` is what would have killed a Linux process.
[[noreturn]] void FailTask(std::string_view reason, int signal = SIGABRT);

// exit() and its relatives. In a child, 0 is like returning from the closure, unless that had to return a value.
[[noreturn]] void ExitWithStatus(int status);

[[noreturn]] void FinishChild(std::span<const char> value);

// See abi::Descriptor.
[[noreturn]] void OnFault();

}  // namespace tine::guest
