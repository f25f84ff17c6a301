// An offset in a model counts from its root; or, if its highest bits have a number, from the root of that block.
#pragma once

#include <cstdint>

namespace tine::abi {

inline constexpr unsigned kBitsOfOffset = 48;
inline constexpr std::uint64_t kMostBlocks = UINT64_MAX >> kBitsOfOffset;

// From 1, or 0 for the model's own root.
constexpr std::uint64_t BlockOf(std::uint64_t offset) { return offset >> kBitsOfOffset; }
constexpr std::uint64_t WithinBlock(std::uint64_t offset) { return offset & ((1ULL << kBitsOfOffset) - 1); }
constexpr std::uint64_t InBlock(std::uint64_t block, std::uint64_t offset) {
  return block << kBitsOfOffset | WithinBlock(offset);
}

}  // namespace tine::abi
