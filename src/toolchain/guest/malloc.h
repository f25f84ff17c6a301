// The C library's allocation functions, on this task's Heap.
#pragma once

#include <cstddef>
#include <cstdint>

#include "abi/layout.h"

namespace tine::guest {

// The size of the live heap object at any address; 0 if there is none.
std::uint64_t AllocatedBytesAt(abi::Address object);

// Frees an inherited object that a joined child freed. The write to its first byte came with the join.
void FreeForChild(abi::Address object);

// In a child that is ending. One of its own children may have freed an inherited block that it, or another, copied.
void StoreWhatWasCopiedAndFreed();

// While one lives, each allocation is a tick. A search that backtracks allocates as it goes, and calls nothing else.
class CountedAllocations {
 public:
  CountedAllocations();
  ~CountedAllocations();
  CountedAllocations(const CountedAllocations&) = delete;
  CountedAllocations& operator=(const CountedAllocations&) = delete;
};

[[noreturn]] void FailBadFree(abi::Address object);

// These have been copied to where they will be used. Another task's store to them would be lost, so it must conflict.
void StoreMovedBytes(abi::Range bytes);

// Those bytes have been copied elsewhere: see copied_bytes.h.
void NoteCopied(abi::Range bytes);
void NoteCopiedByChild(abi::Range bytes);
// Prebuilt code copies for many reasons, so only a copy to a block of this task's own counts.
void NoteCopiedByLibrary(const void* to, const void* from, std::size_t size_bytes);
// Whether a free by this task could meet another task's store.
bool MindsCopies();

}  // namespace tine::guest
