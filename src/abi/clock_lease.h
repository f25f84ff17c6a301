// How one logged reading of the clock serves many calls. See journal/clock.md.
#pragma once

#include <cstdint>

#include "abi/tests.h"

namespace tine::abi {

// The runtime adds one to `readings`, and stores that. If it is then above `last_allowed`, it calls kLeaseClock;
// otherwise it repeats what it last got. The node may lower `last_allowed` to `readings` at any moment, so nothing but
// that comparison may read it. The two are equal in every snapshot.
struct ClockLease {
  std::uint64_t readings;
  std::uint64_t last_allowed;
};
inline constexpr Address kClockLease = kTimeoutCounter + sizeof(TimeoutCounter);

}  // namespace tine::abi
