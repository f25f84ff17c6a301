// The machine that every task believes it is on.
#pragma once

#include <cstdint>

namespace tine::guest {

inline constexpr int kProcessId = 100;
inline constexpr int kUserId = 1000;
inline constexpr std::uint64_t kPageBytes = 4096;
inline constexpr std::uint64_t kMemoryBytes = 64ULL << 30;
inline constexpr int kMaxDescriptors = 4096;

}  // namespace tine::guest
