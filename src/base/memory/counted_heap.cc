// Replaces operator new and operator delete, so that the ledger sees every allocation. The last bytes of each hold its
// tag. The library's other forms of these operators call the ones here.
#include <malloc.h>

#include <cstdlib>
#include <cstring>
#include <new>

#include "base/memory/ledger.h"

namespace {

using tine::ledger::Tag;

constexpr std::size_t kMallocHeaderBytes = 8;

std::size_t WithRoomForTag(std::size_t size_bytes) {
  if (size_bytes > PTRDIFF_MAX) throw std::bad_alloc();
  return size_bytes + sizeof(Tag);
}

void* Tagged(void* memory) {
  if (memory == nullptr) throw std::bad_alloc();
  const std::size_t size_bytes = malloc_usable_size(memory);
  const Tag tag = tine::ledger::CurrentTag();
  std::memcpy(static_cast<char*>(memory) + size_bytes - sizeof tag, &tag, sizeof tag);
  tine::ledger::CountAllocation(tag, size_bytes + kMallocHeaderBytes);
  return memory;
}

void Free(void* memory) {
  if (memory == nullptr) return;
  const std::size_t size_bytes = malloc_usable_size(memory);
  Tag tag{};
  std::memcpy(&tag, static_cast<char*>(memory) + size_bytes - sizeof tag, sizeof tag);
  tine::ledger::CountFree(tag, size_bytes + kMallocHeaderBytes);
  std::free(memory);
}

}  // namespace

void* operator new(std::size_t size_bytes) { return Tagged(std::malloc(WithRoomForTag(size_bytes))); }
void* operator new(std::size_t size_bytes, std::align_val_t alignment) {
  return Tagged(memalign(static_cast<std::size_t>(alignment), WithRoomForTag(size_bytes)));
}

void operator delete(void* memory) noexcept { Free(memory); }
void operator delete(void* memory, std::size_t /*size_bytes*/) noexcept { Free(memory); }
void operator delete(void* memory, std::align_val_t /*alignment*/) noexcept { Free(memory); }
