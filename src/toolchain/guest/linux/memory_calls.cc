// Mappings are heap objects. Nothing can become executable.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <numeric>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/linux/copy_on_write.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/mapped_pages.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

// Merged, as the memory below it is.
[[gnu::section(".tine.merged")]] constinit Address program_break = kBreakArea.begin;

void Zero(Range bytes) {
  if (!bytes.empty()) std::memset(reinterpret_cast<void*>(bytes.begin), 0, bytes.size());
}

void ZeroPagesInUse(Range pages) {
  for (Address page = pages.begin; page < pages.end; page += kPageBytes) {
    const std::span words(reinterpret_cast<const std::uint64_t*>(page), kPageBytes / sizeof(std::uint64_t));
    if (std::reduce(words.begin(), words.end(), std::uint64_t{0}, std::bit_or()) != 0) Zero({page, page + kPageBytes});
  }
}

// They become zeros, and count as freed. It costs by the pages that have been written, however many the rest are.
void GiveUp(Range pages) {
  if (pages.empty()) return;
  const Range blocks = {RoundUp(pages.begin, abi::kBlockBytes), RoundDown(pages.end, abi::kBlockBytes)};
  if (task.heap.has_children() || pages.begin < abi::kHeap.begin || pages.end > abi::kHeap.end) {
    Zero(pages);
  } else if (blocks.empty()) {
    ZeroPagesInUse(pages);
  } else {
    ZeroPagesInUse({pages.begin, blocks.begin});
    ZeroPagesInUse({blocks.end, pages.end});
    SendFrees();
    CallNode(Call::kDropPages, blocks);
  }
  NoteFreed(pages);
}

// Empty if a system call would refuse them.
Range PagesAt(Address first, std::size_t size_bytes) {
  if (first % kPageBytes != 0 || size_bytes > abi::kMemoryLimit) return {};
  return {first, first + RoundUp(size_bytes, kPageBytes)};
}

abi::Access AccessOf(int protection) {
  return (protection & PROT_WRITE) != 0  ? abi::Access::kAll
         : (protection & PROT_READ) != 0 ? abi::Access::kRead
                                         : abi::Access::kNone;
}

// The node is not asked to open what is open.
void Open(Range pages) {
  if (!ProtectionsIn(pages).empty()) SetProtection({pages, abi::Access::kAll});
}

long SetBreak(Address wanted) {
  if (!kBreakArea.Contains(wanted)) return static_cast<long>(program_break);
  const auto growth_bytes = static_cast<std::int64_t>(wanted - program_break);
  if (growth_bytes > 0 && growth_bytes > task.heap.budget_bytes()) return static_cast<long>(program_break);
  task.heap.Charge(growth_bytes);
  task.break_growth_bytes += growth_bytes;
  Open({RoundUp(wanted, kPageBytes), RoundUp(program_break, kPageBytes)});
  Zero({RoundUp(wanted, kPageBytes), RoundUp(program_break, kPageBytes)});  // For whoever takes them again.
  NoteFreed({wanted, program_break});
  program_break = wanted;
  return static_cast<long>(program_break);
}

long MapZeros(std::size_t size_bytes) {
  if (size_bytes > kProgramHeap.size()) return -ENOMEM;
  // So that round parts of a large one are whole blocks, which GiveUp need not read.
  const std::uint64_t alignment = size_bytes >= 16 * abi::kMiB ? abi::kBlockBytes : kPageBytes;
  const Address pages = task.heap.AllocateZeroed(RoundUp(size_bytes, kPageBytes), alignment);
  if (pages == 0) return -ENOMEM;
  AddMappedPages({PagesAt(pages, size_bytes), pages});
  return static_cast<long>(pages);
}

// MAP_FIXED, as a program commits part of what it has reserved.
long Replace(Range pages) {
  if (pages.empty()) return -EINVAL;
  if (!AreMapped(pages)) {
    Refuse("mmap with MAP_FIXED at an address that mmap did not give, or that has been unmapped,",
           "leave the address to mmap, or keep it mapped with PROT_NONE");
  }
  ForgetMappings(pages);
  Open(pages);
  GiveUp(pages);
  return static_cast<long>(pages.begin);
}

long Map(Address wanted, std::size_t size_bytes, int protection, int flags, int descriptor, std::uint64_t offset) {
  if (size_bytes == 0 || offset % kPageBytes != 0 || (flags & (MAP_SHARED | MAP_PRIVATE)) == 0) return -EINVAL;
  if ((flags & MAP_FIXED_NOREPLACE) != 0) return Decline("mmap with MAP_FIXED_NOREPLACE", EEXIST);
  if ((flags & MAP_32BIT) != 0) return Decline("mmap with MAP_32BIT", ENOMEM);
  if ((protection & PROT_EXEC) != 0) return Decline("mmap with PROT_EXEC", EPERM);
  const bool is_fixed = (flags & MAP_FIXED) != 0;
  const abi::Access access = AccessOf(protection);

  Mapping mapping = {{.offset = offset,
                      .shared = (flags & MAP_SHARED) != 0,
                      .may_write = true,
                      .writable = (protection & PROT_WRITE) != 0},
                     {FileKind::kZero},
                     task.depth};
  if ((flags & MAP_ANONYMOUS) == 0) {
    const OpenFile* open = FileOf(descriptor);
    if (open == nullptr) return -EBADF;
    if (mapping.shared) CopyBeforeWriting(*open);
    mapping.file = open->file();
    mapping.opened = open->opened();
    mapping.may_write = !mapping.shared || (open->flags() & O_ACCMODE) == O_RDWR;
    if ((open->flags() & O_ACCMODE) == O_WRONLY || (mapping.writable && !mapping.may_write)) return -EACCES;
    if (!mapping.file.is_regular() && mapping.file.kind != FileKind::kZero) return -ENODEV;
    if (mapping.shared && mapping.may_write) TellOfWrite(mapping.file.path, HowWritten::kUpdate);
    if (mapping.file.kind == FileKind::kInput && !IsUsersFile(mapping.file) && access == abi::Access::kRead &&
        !is_fixed && !open->can_write() && offset < mapping.file.input.size()) {
      const Address first = mapping.file.input.begin + offset;
      // It may yet be written to, as a copy under /out.
      if (mapping.shared && !mapping.file.is_read_only()) {
        mapping.pages = PagesAt(first, std::min(size_bytes, mapping.file.input.size() - offset));
        ForgetMappings(mapping.pages);
        SetMapping(mapping);
      }
      return static_cast<long>(first);
    }
  }
  const long first = is_fixed ? Replace(PagesAt(wanted, size_bytes)) : MapZeros(size_bytes);
  if (first < 0) return first;
  mapping.pages = PagesAt(first, size_bytes);
  ReadPages(mapping, mapping.pages);
  if (mapping.file.kind != FileKind::kZero || mapping.shared) SetMapping(mapping);
  if (access != abi::Access::kAll) SetProtection({mapping.pages, access});
  return first;
}

// A block of the heap is freed with the last of its pages.
long Unmap(Address first, std::size_t size_bytes) {
  const Range pages = PagesAt(first, size_bytes);
  if (pages.empty()) return -EINVAL;
  ForgetMappings(pages);
  Address freed = 0;
  for (const auto [part, object, first_bytes] : RemoveMappedPages(pages)) {
    if (HasMappedPages(object)) {
      NoteFreed(part);
    } else if (std::exchange(freed, object) != object) {
      std::free(reinterpret_cast<void*>(object));
    }
  }
  return 0;
}

long Remap(Address first, std::size_t old_bytes, std::size_t new_bytes, int flags) {
  const Range old_pages = PagesAt(first, old_bytes);
  const Range new_pages = PagesAt(first, new_bytes);
  if ((flags & ~MREMAP_MAYMOVE) != 0) return Decline("mremap with MREMAP_FIXED or MREMAP_DONTUNMAP", EINVAL);
  if (old_pages.empty() || new_pages.empty()) return -EINVAL;
  if (abi::kInputs.Contains(first)) return static_cast<long>(first);  // The rest of the input is there already.

  if (!AreMapped(old_pages)) return -EFAULT;
  const PrivateVector<Mapping> known = MappingsIn(old_pages);
  if (known.size() > 1 || (known.size() == 1 && (known[0].pages.begin > first || known[0].pages.end < old_pages.end))) {
    return -EFAULT;
  }
  Mapping mapping =
      known.empty() ? Mapping{{.pages = old_pages, .may_write = true}, {FileKind::kZero}, task.depth} : known[0];
  if (new_pages.size() <= old_pages.size()) {
    Unmap(new_pages.end, old_pages.end - new_pages.end);
    return static_cast<long>(first);
  }
  if (flags != MREMAP_MAYMOVE) return -ENOMEM;

  const PrivateVector<Protection> protections = ProtectionsIn(old_pages);
  if (!protections.empty() && protections[0].pages != old_pages) return -EFAULT;
  const long moved = MapZeros(new_bytes);
  if (moved < 0) return moved;
  Open(old_pages);
  std::memcpy(reinterpret_cast<void*>(moved), reinterpret_cast<void*>(first), old_pages.size());
  mapping.offset += first - mapping.pages.begin;
  mapping.pages = PagesAt(moved, new_bytes);
  mapping.depth = task.depth;
  ReadPages(mapping, {moved + old_pages.size(), mapping.pages.end});
  // The new one keeps an unlinked file alive meanwhile, and is shared only once the old one has gone.
  const bool shared = std::exchange(mapping.shared, false);
  if (!known.empty()) SetMapping(mapping);
  Unmap(first, old_bytes);
  mapping.shared = shared;
  if (shared) SetMapping(mapping);
  if (!protections.empty()) SetProtection({mapping.pages, protections[0].access});
  return moved;
}

long Protect(Address first, std::size_t size_bytes, int protection) {
  if (first % kPageBytes != 0) return -EINVAL;
  if ((protection & PROT_EXEC) != 0) return Decline("mprotect with PROT_EXEC", EPERM);
  if (size_bytes == 0) return 0;
  const Range pages = PagesAt(first, size_bytes);
  const abi::Access access = AccessOf(protection);
  if (abi::kInputs.Contains(first) || (abi::kImage.Contains(first) && first < LibraryData().begin)) {
    if (access == abi::Access::kRead) return 0;
    return Decline("mprotect of an input's read-only mapping, or of the program's code or constants,", EACCES);
  }
  for (Mapping& mapping : MappingsIn(access == abi::Access::kAll ? pages : Range{})) {
    if (!mapping.may_write) return -EACCES;
    if (mapping.writable || !mapping.is_shared_file()) continue;
    if (mapping.depth < task.depth) {
      FailTask("mprotect cannot make an inherited mapping of " + mapping.file.path +
               " writable: map it so before the fork");
    }
    mapping.writable = true;
    SetMapping(mapping);
  }
  return SetProtection({pages, access}) ? 0 : -ENOMEM;
}

// Private pages go back to what they were when they were mapped.
void DropPages(Range pages) {
  if (abi::kInputs.Contains(pages.begin)) return;
  if (abi::kImage.Contains(pages.begin)) {
    FailTask("madvise(MADV_DONTNEED) is not supported on the program's code or variables: use memory from mmap");
  }
  const Unprotected unprotected(pages);
  Address done = pages.begin;
  for (const Mapping& mapping : MappingsIn(pages)) {
    const Range part = {std::max(pages.begin, mapping.pages.begin), std::min(pages.end, mapping.pages.end)};
    GiveUp({std::exchange(done, part.end), mapping.shared ? part.begin : part.end});
    if (!mapping.shared) ReadPages(mapping, part);
  }
  GiveUp({done, pages.end});
}

long Advise(Address first, std::size_t size_bytes, int advice) {
  constexpr int kLastAdvice = 25;  // Of the Linux that uname names. All but two change only speed, or fork(2).
  if (first % kPageBytes != 0 || advice < 0 || advice > kLastAdvice) return -EINVAL;
  if (advice == MADV_REMOVE) return Decline("madvise(MADV_REMOVE)", EINVAL);
  const Range pages = PagesAt(first, size_bytes);
  if (!pages.empty() && (advice == MADV_DONTNEED || advice == MADV_DONTNEED_LOCKED)) DropPages(pages);
  return 0;
}

// The task's own reads of a file always show its shared mappings, but a look from outside does not.
long Sync(Address first, std::size_t size_bytes) {
  const Range pages = PagesAt(first, size_bytes);
  if (!pages.empty()) SyncMappings(pages);
  return 0;
}

long CreateMemoryFile(const char*, unsigned flags) {
  if ((flags & MFD_HUGETLB) != 0) return Decline("memfd_create with MFD_HUGETLB", EINVAL);
  const File file = {FileKind::kStored, NewUnlinkedPath()};
  ResizeFile(StoredNameOf(file.path), 0);
  return AddDescriptor({file, O_RDWR | ((flags & MFD_CLOEXEC) != 0 ? O_CLOEXEC : 0)});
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
    case SYS_memfd_create:
      return call(CreateMemoryFile);
    case SYS_msync:
      return call(Sync);
    case SYS_mlock:
    case SYS_mlock2:
    case SYS_mlockall:
    case SYS_munlockall:
    case SYS_munlock:
      return 0;
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
