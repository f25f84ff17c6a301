// Mappings are heap objects. Protections are not enforced, except that nothing can become executable.
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "guest/linux/descriptors.h"
#include "guest/linux/identity.h"
#include "guest/linux/system_call.h"
#include "guest/malloc.h"
#include "guest/task.h"

namespace tine::guest {
namespace {

// Merged, as the memory below it is.
[[gnu::section(".tine.merged")]] constinit Address program_break = kBreakArea.begin;

long SetBreak(Address wanted) {
  if (kBreakArea.Contains(wanted)) program_break = wanted;
  return static_cast<long>(program_break);
}

long MapZeros(std::size_t size_bytes) {
  if (size_bytes > kProgramHeap.size()) return -ENOMEM;
  const Address pages = task.heap.AllocateZeroed(RoundUp(size_bytes, kPageBytes), kPageBytes);
  return pages == 0 ? -ENOMEM : static_cast<long>(pages);
}

long Map(Address, std::size_t size_bytes, int protection, int flags, int descriptor, std::uint64_t offset) {
  if (size_bytes == 0 || offset % kPageBytes != 0 || (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0) return -EINVAL;
  if ((protection & PROT_EXEC) != 0) return -EPERM;
  if ((flags & MAP_ANONYMOUS) != 0) return MapZeros(size_bytes);

  OpenFile* open = FileOf(descriptor);
  if (open == nullptr) return -EBADF;
  const File& file = open->file();
  const bool writable = (protection & PROT_WRITE) != 0;
  if (file.kind == FileKind::kZero) return MapZeros(size_bytes);
  if (file.kind == FileKind::kInput && !writable) return static_cast<long>(file.input.begin + offset);
  if (!file.is_regular() || (writable && (flags & MAP_SHARED) != 0)) return -ENODEV;

  const long copy = MapZeros(size_bytes);
  if (copy > 0) open->ReadAt(offset, {reinterpret_cast<char*>(copy), size_bytes});
  if (copy > 0 && file.kind == FileKind::kStored && (flags & MAP_SHARED) != 0) {
    NoteSharedMapping(copy, StoredNameOf(file.path));
  }
  return copy;
}

// Only a whole mapping is freed. Unmapping part of one leaves it as it is.
long Unmap(void* pages, std::size_t size_bytes) {
  if (AddressOf(pages) % kPageBytes != 0 || size_bytes == 0) return -EINVAL;
  ForgetMapping(AddressOf(pages));
  if (AllocatedBytesAt(AddressOf(pages)) == RoundUp(size_bytes, kPageBytes)) std::free(pages);
  return 0;
}

long Remap(void* pages, std::size_t old_bytes, std::size_t new_bytes, int flags) {
  if (flags != MREMAP_MAYMOVE) return -ENOMEM;
  const long moved = MapZeros(new_bytes);
  if (moved < 0) return moved;
  std::memcpy(reinterpret_cast<void*>(moved), pages, std::min(old_bytes, new_bytes));
  Unmap(pages, old_bytes);
  return moved;
}

long Protect(Address, std::size_t, int protection) { return (protection & PROT_EXEC) != 0 ? -EPERM : 0; }

long Advise(void* pages, std::size_t size_bytes, int advice) {
  if (advice == MADV_DONTNEED && kProgramHeap.Contains(AddressOf(pages))) std::memset(pages, 0, size_bytes);
  return 0;
}

}  // namespace

Answer AnswerMemoryCall(const SystemCall& call) {
  switch (call.number) {
    case SYS_brk:
      return call(SetBreak);
    case SYS_mmap:
      return call(Map);
    case SYS_munmap:
      return call(Unmap);
    case SYS_mremap:
      return call(Remap);
    case SYS_mprotect:
      return call(Protect);
    case SYS_madvise:
      return call(Advise);
    case SYS_msync:
    case SYS_mlock:
    case SYS_munlock:
      return 0;
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
