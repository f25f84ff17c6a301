#pragma once

#include <chrono>

namespace tine {

using Deadline = std::chrono::steady_clock::time_point;

inline Deadline After(std::chrono::steady_clock::duration wait) { return std::chrono::steady_clock::now() + wait; }
inline bool Passed(Deadline deadline) { return std::chrono::steady_clock::now() >= deadline; }

}  // namespace tine
