// The machine that a command believes it runs on.
#pragma once

#include <string_view>
#include "toolchain/kernel/core/layout.h"

namespace tine::kernel {

inline constexpr std::string_view kHostName = "tine";
inline constexpr std::string_view kLinuxRelease = "6.1.0-tine";
inline constexpr std::uint64_t kMachineMemoryBytes = 16 * kGiB;

}  // namespace tine::kernel
