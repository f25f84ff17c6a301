// The parts of the heap that a child finds closed, from rules 15. Its parent lists them here before it forks, which
// spares each child a Call::kProtect. A test closes its own.
#pragma once

#include <cstdint>

#include "abi/tests.h"

namespace tine::abi {

struct UnusedHeap {
  static constexpr std::uint64_t kMostParts = 32;

  std::uint64_t count;
  Range parts[kMostParts];  // In any order. Each is whole units, below kUnusedHeapEnd; a node passes over any other.
};

// It is never merged, and no stray pointer is likely to lead there.
inline constexpr Address kUnusedHeap = kTimeoutCounter + 64;

constexpr bool IsUnitsOfUnusedHeap(Range pages) {
  return kHeap.begin <= pages.begin && !pages.empty() && pages.end <= kUnusedHeapEnd &&
         (pages.begin | pages.end) % kUnusedHeapUnit == 0;
}

}  // namespace tine::abi
