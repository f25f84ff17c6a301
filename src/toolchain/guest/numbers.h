#pragma once

#include <array>
#include <charconv>
#include <concepts>
#include <cstdint>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Works when the program's heap is full or corrupt.
PrivateString NumberText(std::integral auto number, int base = 10) {
  std::array<char, 24> digits{};
  return {digits.data(), std::to_chars(digits.begin(), digits.end(), number, base).ptr};
}

// The SplitMix64 permutation: each bit of the result depends on every bit of `value`.
constexpr std::uint64_t Scramble(std::uint64_t value) {
  value += 0x9e37'79b9'7f4a'7c15;
  value = (value ^ value >> 30) * 0xbf58'476d'1ce4'e5b9;
  value = (value ^ value >> 27) * 0x94d0'49bb'1331'11eb;
  return value ^ value >> 31;
}

}  // namespace tine::guest
