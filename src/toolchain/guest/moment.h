// Tells whether a library's object is the one that a fork saw at its address, or a later one.
#pragma once

#include <cstdint>

namespace tine::guest {

enum class Moment : std::uint64_t {};

// Later than any that this task has made or inherited.
inline Moment NextMoment() {
  constinit static std::uint64_t last = 0;
  return Moment{++last};
}

}  // namespace tine::guest
