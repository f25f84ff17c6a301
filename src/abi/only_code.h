#pragma once

#include <array>
#include <cstdint>

namespace tine::abi {

// A function that takes an address within itself may be finding a table there. The compiler begins it with this `nopl`
// if it has none, and the scan then need not doubt its instructions.
inline constexpr std::array<std::uint8_t, 7> kOnlyCodeFollows = {0x0f, 0x1f, 0x80, 'c', 'o', 'd', 'e'};

}  // namespace tine::abi
