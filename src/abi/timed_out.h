#pragma once

#include <cstdint>

namespace tine::abi {

// The argument of Call::kTimedOut. Before rules 15 it has only `ticks`.
struct TimedOut {
  static constexpr std::uint64_t kUnknown = UINT64_MAX;

  std::uint64_t ticks = 0;
  std::uint64_t simulated_time = kUnknown;
};

}  // namespace tine::abi
