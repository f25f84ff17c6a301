// How the guest runtime tells compiled code which stores need marks. The node knows nothing of it.
//
// `__tine_marked_places` is null if none do. Otherwise it points to places in rising order, of which the last ends at
// INT64_MAX. A mark elsewhere is harmless. The places never change while it points to them, and it changes only within
// a call that forks, joins or goes on in another task.
#pragma once

#include <cstdint>

namespace tine::abi {

inline constexpr const char* kMarkedPlacesSymbol = "__tine_marked_places";

// Signed, so that no range around a small address wraps.
struct MarkedPlace {
  std::int64_t first;
  std::int64_t last;
};

inline constexpr MarkedPlace kEverywhere = {.first = INT64_MIN, .last = INT64_MAX};

}  // namespace tine::abi

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const tine::abi::MarkedPlace* __tine_marked_places;
