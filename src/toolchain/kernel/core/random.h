#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

namespace tine::kernel {

// A step of a hash that is quick, and need withstand nobody.
constexpr std::uint64_t Mix(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * 0x9e37'79b9'7f4a'7c15 + 1;
  hash = (hash ^ hash >> 30) * 0xbf58'476d'1ce4'e5b9;
  return hash ^ hash >> 31;
}

// The generator xoshiro256**.
class Random {
 public:
  constexpr void Seed(const std::array<std::uint64_t, 4>& words) {
    std::uint64_t hash = 0;
    for (std::size_t i = 0; i < 2 * words.size(); ++i) state_[i % 4] = hash = Mix(hash, words[i % 4]);
  }

  constexpr std::uint64_t Next() {
    const std::uint64_t result = std::rotl(state_[1] * 5, 7) * 9;
    const std::uint64_t shifted = state_[1] << 17;
    state_[2] ^= state_[0];
    state_[3] ^= state_[1];
    state_[1] ^= state_[2];
    state_[0] ^= state_[3];
    state_[2] ^= shifted;
    state_[3] = std::rotl(state_[3], 45);
    return result;
  }

  constexpr void Fill(std::span<char> bytes) {
    for (char& byte : bytes) byte = static_cast<char>(Next() >> 56);
  }

 private:
  std::array<std::uint64_t, 4> state_{};
};

// All that the command draws.
inline constinit Random entropy;

}  // namespace tine::kernel
