// What a function does with a number that it is given, or that is a member of its object. It tells a handle from a
// number that is only reported: see guest/captured_handles.h.
#pragma once

#include <cstdint>

namespace tine::abi {

// Followed by a pointer to the uses of each argument that it is passed as, to a function of another file. That is null
// if the function is prebuilt.
struct NumberUses {
  enum Kind : std::uint32_t {
    kMayName = 1 << 0,         // It picks what is written, or goes where the compiler cannot follow.
    kRaisesItsCount = 1 << 1,  // As in `++counts[number]`.
    kLowersItsCount = 1 << 2,
    kRaisesATotal = 1 << 3,  // As in `total += number`, or `if (number != 0) ++total`.
    kLowersATotal = 1 << 4,
    kAddsToItsCount = 1 << 5,     // An amount that is no constant.
    kGoesWithANegative = 1 << 6,  // As in `Count(number, -1)`. With the last, it lowers its count.
  };

  std::uint32_t kinds;
  std::uint32_t callees;
};

}  // namespace tine::abi
