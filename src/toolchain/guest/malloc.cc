#include "toolchain/guest/malloc.h"

#include <malloc.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <new>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/freed_places.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/library_objects.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/marked/mark.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

constinit int counting_scopes = 0;

void* PointerOrError(Address object) {
  // operator new tries again for as long as there is a handler.
  if (object == 0 || counting_scopes != 0) [[unlikely]] {
    SpendWork(abi::kWorkPerTick);
  }
  if (object == 0) [[unlikely]] {
    errno = ENOMEM;
    return nullptr;
  }
  library_objects.NoteAllocated(object);
  return reinterpret_cast<void*>(object);
}

// An object that the parent cannot see being changed, such as an open FILE, is still in use there.
void PassFreeUp(Address object) {
  const Fork& origin = *task.origin;
  if (origin.keeps_heap && (task.Keeps(object) || object == origin.random_array))
    task.freed_inherited->push_back(object);
}

[[gnu::noinline]] void FreeShared(Address object) {
  const std::uint64_t size_bytes = AllocatedBytesAt(object);
  if (size_bytes == 0) FailBadFree(object);
  NoteFreeOfPlaces(object);
  if (task.heap.has_children() || task.Keeps(object)) NoteFreed({object, object + size_bytes});
  if (!task.heap.Owns(object)) return PassFreeUp(object);
  if (!task.heap.Free(object)) FailBadFree(object);
}

bool IsThisTasksAlone(Address object) { return !task.heap.has_children() && task.heap.Owns(object); }

extern "C" [[gnu::weak]] void __wrap_free(void* pointer);  // A program's leak checker.

bool DeleteIsPlainFree(void (*sized)(void*, std::size_t)) {
  void (*const unsized)(void*) = ::operator delete;
  return IsLibraryDelete(reinterpret_cast<Address>(sized)) && IsLibraryDelete(reinterpret_cast<Address>(unsized)) &&
         __wrap_free == nullptr;
}

}  // namespace

std::uint64_t AllocatedBytesAt(Address object) {
  return kProgramHeap.Contains(object - 1) && !IsUnusedHeap(object - 1) ? Heap::SizeOf(object) : 0;
}

void FreeForChild(Address object) {
  DropProtections(object);
  NoteFreeOfPlaces(object);
  if (!task.heap.Owns(object)) return PassFreeUp(object);
  if (!task.heap.Free(object)) FailBadFree(object);
}

void FailBadFree(Address object) {
  FailTask("invalid or double free of 0x" + NumberText(object, 16) + ": it is not an allocated block");
}

CountedAllocations::CountedAllocations() { ++counting_scopes; }
CountedAllocations::~CountedAllocations() { --counting_scopes; }

extern "C" {

void* malloc(std::size_t size) noexcept { return PointerOrError(task.heap.Allocate(size)); }

void free(void* pointer) noexcept {
  const Address object = AddressOf(pointer);
  if (object == 0) return;
  DropProtections(object);
  library_objects.NoteFreed(object);
  if (!IsThisTasksAlone(object)) [[unlikely]] {
    return FreeShared(object);
  }
  if (!task.heap.Free(object)) FailBadFree(object);
}

void* calloc(std::size_t count, std::size_t size) noexcept {
  return PointerOrError(__builtin_mul_overflow(count, size, &size) ? 0 : task.heap.AllocateZeroed(size));
}

void* realloc(void* pointer, std::size_t size) noexcept {
  const Address object = AddressOf(pointer);
  if (object == 0) return malloc(size);
  const std::uint64_t old_size = AllocatedBytesAt(object);
  if (old_size == 0) FailBadFree(object);
  DropProtections(object);
  void* moved = nullptr;
  if (size != 0) {
    if (IsThisTasksAlone(object) && task.heap.Resize(object, size)) return pointer;
    moved = PointerOrError(size > old_size ? task.heap.AllocateGrowing(size) : task.heap.Allocate(size));
    if (moved == nullptr) return nullptr;
    std::memcpy(moved, pointer, std::min(size, old_size));
  }
  free(pointer);
  return moved;
}

void* memalign(std::size_t alignment, std::size_t size) noexcept {
  return PointerOrError(task.heap.AllocateAligned(size, std::bit_ceil(std::min(alignment, abi::kHeap.end))));
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept { return memalign(alignment, size); }
void* valloc(std::size_t size) noexcept { return memalign(kPageBytes, size); }
void* pvalloc(std::size_t size) noexcept { return valloc(std::max(size, RoundUp(size, kPageBytes))); }

int posix_memalign(void** result, std::size_t alignment, std::size_t size) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof(void*)) return EINVAL;
  const Address object = task.heap.AllocateAligned(size, alignment);
  if (object == 0) return ENOMEM;
  *result = PointerOrError(object);
  marked::Mark(result);
  return 0;
}

std::size_t malloc_usable_size(void* pointer) noexcept { return AllocatedBytesAt(AddressOf(pointer)); }

// A program that tuned the C library's allocator would otherwise link it in beside this one.
int mallopt(int, int) noexcept { return 1; }
int malloc_trim(std::size_t) noexcept { return 0; }
struct mallinfo2 mallinfo2() noexcept { return {}; }
struct mallinfo mallinfo() noexcept { return {}; }
void malloc_stats() noexcept {}
int malloc_info(int, FILE*) noexcept { return 0; }

}  // extern "C"

// Every operator new and delete is the C++ library's or the program's own. This is only a short cut through the sized
// one, for when it would certainly end in the free above: that reads the object's header, which may be on another node.
extern "C" void __real__ZdlPvm(void* pointer, std::size_t size) noexcept;
extern "C" void __wrap__ZdlPvm(void* pointer, std::size_t size) noexcept {
  if (size > kMaxSmallBytes && !has_protections && DeleteIsPlainFree(__real__ZdlPvm)) {
    const Address object = AddressOf(pointer);
    if (IsThisTasksAlone(object) && task.heap.FreeUnseen(object, size)) return;
  }
  __real__ZdlPvm(pointer, size);
}

}  // namespace tine::guest
