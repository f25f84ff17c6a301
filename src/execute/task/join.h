#pragma once

#include <cstdint>
#include <optional>

namespace tine {

// A task is joining its children at `index` up to `end` of the fork that `first_child` names.
struct Join {
  static constexpr std::uint32_t kFewestAhead = 256;

  // The later children that it would like to see while it waits: consecutive ones, below `end`.
  struct Ahead {
    std::optional<std::uint32_t> first;  // If not given, the first long run of them that is not far off.
    std::uint32_t end = 0;
  };

  std::uint32_t first_child = 0;
  std::uint32_t index = 0;
  std::uint32_t end = 0;
  Ahead ahead;
};

}  // namespace tine
