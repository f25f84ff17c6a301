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
#include "toolchain/guest/marked/mark.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

constinit int counting_scopes = 0;

extern "C" void* MARKED(memset)(void* to, int byte, std::size_t size);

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

// Counts as storing what is there already. One real store makes a page writable, and the marks do the rest.
void StoreAgain(Range bytes) {
  for (Address at = bytes.begin; at < bytes.end; at = RoundUp(at + 1, kPageBytes)) {
    auto* byte = reinterpret_cast<volatile char*>(at);
    *byte = *byte;
  }
  marked::MarkBytes(bytes.begin, bytes.size());
}

// So that two tasks that free one object conflict.
void StoreFirstByte(Address object) { StoreAgain({object, object + 1}); }

// An object that the parent cannot see being changed, such as an open FILE, is still in use there.
void PassFreeUp(Address object) {
  const Fork& origin = *task.origin;
  if (origin.keeps_heap && (task.Keeps(object) || object == origin.random_array))
    task.freed_inherited->push_back(object);
}

// The bytes of a block that this task has copied elsewhere.
void TakeCopiedBytes(Address object, bool owned, void (*visit)(Range) = [](Range) {}) {
  Lazy<CopiedBytes>& copied = owned ? task.copied_own : task.copied_inherited;
  if (copied.made()) copied->Take({object, object + AllocatedBytesAt(object)}, visit);
}

void StoreZeros(Range bytes) { MARKED(memset)(reinterpret_cast<void*>(bytes.begin), 0, bytes.size()); }

[[gnu::noinline]] void FreeShared(Address object) {
  if (AllocatedBytesAt(object) == 0) FailBadFree(object);
  NoteFreeOfPlaces(object);
  const bool owned = task.heap.Owns(object);
  if (task.heap.has_children() || task.Keeps(object)) {
    TakeCopiedBytes(object, owned, StoreZeros);  // Another task's store to them would be lost, so it must conflict.
    StoreFirstByte(object);
  }
  if (!owned) return PassFreeUp(object);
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

std::uint64_t AllocatedBytesAt(Address object) { return kProgramHeap.Contains(object - 1) ? Heap::SizeOf(object) : 0; }

void FreeForChild(Address object) {
  NoteFreeOfPlaces(object);
  if (!task.heap.Owns(object)) return PassFreeUp(object);
  TakeCopiedBytes(object, /*owned=*/true);  // Its place may be used again.
  if (!task.heap.Free(object)) FailBadFree(object);
}

void StoreWhatWasCopiedAndFreed() {
  if (!task.freed_inherited.made()) return;
  for (const Address object : *task.freed_inherited) TakeCopiedBytes(object, /*owned=*/false, StoreAgain);
}

void FailBadFree(Address object) {
  FailTask("invalid or double free of 0x" + NumberText(object, 16) + ": it is not an allocated block");
}

void StoreMovedBytes(Range bytes) {
  if (kProgramHeap.Contains(bytes.begin) && IsThisTasksAlone(bytes.begin)) return;
  if (!task.heap.has_children() && (task.is_root() || !task.Keeps(bytes.begin))) return;
  if (IsVariable(bytes.begin) && IsVariable(bytes.end - 1)) StoreAgain(bytes);
}

void NoteCopied(Range bytes) {
  if (!kProgramHeap.Contains(bytes.begin) || bytes.empty()) return;
  if (task.heap.Owns(bytes.begin)) {
    if (task.heap.has_children()) task.copied_own->Add(bytes);
  } else if (MindsCopies()) {
    task.copied_inherited->Add(bytes);
  }
}

void NoteCopiedByChild(Range bytes) {
  // A run may go on from a block of this task's into one that it inherited.
  for (Address end; !bytes.empty(); bytes.begin = end) {
    end = std::min(bytes.end, RoundUp(bytes.begin + 1, kSpanBytes));
    NoteCopied({bytes.begin, end});
  }
}

void NoteCopiedByLibrary(const void* to, const void* from, std::size_t size_bytes) {
  const Address source = AddressOf(from), target = AddressOf(to);
  if (!kProgramHeap.Contains(source) || !kProgramHeap.Contains(target) || IsThisTasksAlone(source)) return;
  if (task.heap.Owns(target)) NoteCopied({source, source + size_bytes});
}

bool MindsCopies() { return task.heap.has_children() || (!task.is_root() && task.origin->keeps_heap); }

CountedAllocations::CountedAllocations() { ++counting_scopes; }
CountedAllocations::~CountedAllocations() { --counting_scopes; }

extern "C" {

// Called by the wrappers in marked/strings.cc. Under only(...), just a copy to a place that is kept outlives the task.
void __tine_copied_to(const void* to, const void* from, std::size_t size_bytes) {
  const Range bytes = {AddressOf(from), AddressOf(from) + size_bytes};
  if (task.is_root() || MindsCopies()) return NoteCopied(bytes);
  if (task.origin->wants_copies && kProgramHeap.Contains(bytes.begin) && !task.heap.Owns(bytes.begin) &&
      task.Keeps(AddressOf(to)))
    task.copied_inherited->Add(bytes);
}

// Called by the code that compiler/pass/copies.h adds.
void __tine_copied(const void* from, std::size_t size_bytes) {
  NoteCopied({AddressOf(from), AddressOf(from) + size_bytes});
}

// Called by the code that compiler/pass/library_reports.h adds. No free comes for a part of an arena or a string's own
// room, so the bytes that have moved are stored here too.
void __tine_moving_buffer(const void* buffer, std::size_t moved_bytes) {
  // An allocator may have pointers of another kind, which the pass misreads.
  if (moved_bytes - 1 >= kProgramHeap.size()) return;
  const Range bytes = {AddressOf(buffer), AddressOf(buffer) + moved_bytes};
  NoteCopied(bytes);
  StoreMovedBytes(bytes);
}

void* malloc(std::size_t size) noexcept { return PointerOrError(task.heap.Allocate(size)); }

void free(void* pointer) noexcept {
  const Address object = AddressOf(pointer);
  if (object == 0) return;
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
  void* moved = nullptr;
  if (size != 0) {
    if (IsThisTasksAlone(object) && task.heap.Resize(object, size)) return pointer;
    moved = PointerOrError(size > old_size ? task.heap.AllocateGrowing(size) : task.heap.Allocate(size));
    if (moved == nullptr) return nullptr;
    std::memcpy(moved, pointer, std::min(size, old_size));
    __tine_copied(pointer, std::min(size, old_size));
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
  if (size > kMaxSmallBytes && DeleteIsPlainFree(__real__ZdlPvm)) {
    const Address object = AddressOf(pointer);
    if (IsThisTasksAlone(object) && task.heap.FreeUnseen(object, size)) return;
  }
  __real__ZdlPvm(pointer, size);
}

}  // namespace tine::guest
