// What a seed was computed from. The compiler's pass works it out beside the seed, and the guest runtime judges it.
#pragma once

#include <cstdint>

namespace tine::abi {

// A value has the bits of all its operands, so one with none is made of constants alone.
using SeedOrigin = std::uint32_t;
inline constexpr SeedOrigin kFromConstants = 0;
inline constexpr SeedOrigin kFromUnknown = 1;
inline constexpr SeedOrigin kFromBootsDraw = 2;
inline constexpr SeedOrigin kFromTest = 4;  // Its seed, or a number that depends on that.

// Stands for the value of an engine or a std::seed_seq, whose origin is that of its seed.
inline constexpr std::uint64_t kGeneratorsState = ~0ULL;

}  // namespace tine::abi
