// Which pages of the heap came from mmap, and have not been unmapped. Any other may belong to malloc.
#pragma once

#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

struct MappedPages {
  Range pages;
  Address object;                            // The block of the heap that they are part of.
  std::uint64_t first_bytes = pages.size();  // How many of its bytes were mapped at first.
};

void AddMappedPages(const MappedPages& mapped);
// Returns those that were mapped. It frees no memory, but until a block has no pages left, those that have gone do not
// count towards heap_bytes.
PrivateVector<MappedPages> RemoveMappedPages(Range pages);

bool AreMapped(Range pages);
bool HasMappedPages(Address object);

// For a child's will: those that it mapped and has not unmapped.
PrivateVector<MappedPages> MappedPagesLeft();

}  // namespace tine::guest
