#pragma once

#include <source_location>

// Stops the process on a bug of our own, in every build. Never for bytes from a program, a peer or a disk.
#define CHECK(...) ((__VA_ARGS__) ? void() : ::tine::CheckFailed(#__VA_ARGS__))

namespace tine {

[[noreturn]] void CheckFailed(const char* condition, std::source_location where = std::source_location::current());

}  // namespace tine
