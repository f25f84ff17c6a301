// Which pages the program may not read or write. The node enforces it; this is the copy that children inherit.
#pragma once

#include "abi/calls.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

using abi::Protection;

// False, with nothing changed, unless all the pages are variables, heap or stack.
bool SetProtection(const Protection& protection);
// Those that are in force in these pages.
PrivateVector<Protection> ProtectionsIn(abi::Range pages);

// See abi::kUnusedHeapEnd. The first is for the root, as it starts.
void CloseUnusedHeap();
// Before a fork. See abi/unused_heap.h.
void ListUnusedHeap();
void OpenHeapAround(abi::Range bytes);
// Whole units. A parent opens what its child did, since even a dangling pointer may come with the join.
void OpenHeap(abi::Range pages);
bool IsUnusedHeap(abi::Address address);

// Before a block of the heap is freed or resized, so that its next owner finds it open.
extern constinit bool has_protections;
void OpenPagesOf(abi::Address object);
inline void DropProtections(abi::Address object) {
  if (has_protections) [[unlikely]] {
    OpenPagesOf(object);
  }
}

// Lets the runtime use these pages while it lives.
class Unprotected {
 public:
  explicit Unprotected(abi::Range pages);
  ~Unprotected();
  Unprotected(const Unprotected&) = delete;
  Unprotected& operator=(const Unprotected&) = delete;

 private:
  PrivateVector<Protection> lifted_;
};

// As a child starts.
void InheritProtections();
// For a child's will: what it has set, on memory that its fork keeps. The parent sets the same.
PrivateVector<Protection> ProtectionsLeft();

}  // namespace tine::guest
