// The C library's allocation functions, on this task's Heap.
#pragma once

#include <cstddef>
#include <cstdint>

#include "abi/layout.h"

namespace tine::guest {

// The size of the live heap object at any address; 0 if there is none.
std::uint64_t AllocatedBytesAt(abi::Address object);

// Frees an inherited object that a joined child freed. The write to its bytes came with the join.
void FreeForChild(abi::Address object);

// While one lives, each allocation is a tick. A search that backtracks allocates as it goes, and calls nothing else.
class CountedAllocations {
 public:
  CountedAllocations();
  ~CountedAllocations();
  CountedAllocations(const CountedAllocations&) = delete;
  CountedAllocations& operator=(const CountedAllocations&) = delete;
};

[[noreturn]] void FailBadFree(abi::Address object);

}  // namespace tine::guest
