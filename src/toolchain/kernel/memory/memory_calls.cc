#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/memory/file_mappings.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/simulators.h"

namespace tine::kernel {
namespace {

constexpr int kAllProtections = PROT_READ | PROT_WRITE | PROT_EXEC;
// Fewer than Linux allows by default, so that the host's limit is seldom met first.
constexpr std::size_t kMostRegions = 63'000;
// What is more than any host has is refused, as by Linux, unless the call says to reserve nothing.
constexpr std::uint64_t kMostReservedBytes = 1024 * kGiB;

// The end of the whole pages that have those bytes.
Result<Address> EndOfRange(Address begin, std::uint64_t size, int error) {
  if (begin % kPageBytes != 0) return Error(EINVAL);
  if (size > kUserEnd || begin > kUserEnd - PageEnd(size)) return Error(error);
  return begin + PageEnd(size);
}

bool IsData(int protection, bool is_shared) { return (protection & PROT_WRITE) != 0 && !is_shared; }

// Whether `size` more bytes fit under that limit, which does not count `uncounted` of those that are mapped.
Result<> CheckLimit(int resource, std::uint64_t size, std::uint64_t uncounted) {
  const std::uint64_t limit = ThisProcess().limits[resource].rlim_cur;
  if (limit >= kUserEnd || size == 0) return {};
  if (ThisSpace().MappedBytes(/*only_data=*/resource == RLIMIT_DATA) + size > limit + uncounted) return Error(ENOMEM);
  return {};
}

Result<> CheckDataGrowth(std::uint64_t size) {
  if (ThisProcess().limits[RLIMIT_DATA].rlim_cur == 0) return {};  // Linux allows this for Valgrind's sake.
  return CheckLimit(RLIMIT_DATA, size, kStackTop - ThisSpace().stack_bottom);
}

Result<> CheckGrowth(std::uint64_t size, bool is_data) {
  if (ThisSpace().regions().size() >= kMostRegions) return Error(ENOMEM);
  if (ThisProcess().limits[RLIMIT_AS].rlim_cur != RLIM_INFINITY)
    TRY(CheckLimit(RLIMIT_AS, size, BottomOfUsedStack() - ThisSpace().stack_bottom));
  return is_data ? CheckDataGrowth(size) : Result<>();
}

// How many bytes of that mapped range are private, and cannot be written yet.
std::uint64_t BytesToBecomeData(Address begin, Address end) {
  std::uint64_t bytes = 0;
  for (Address at = begin; at < end;) {
    const Region& region = *ThisSpace().Find(at);
    if (!region.is_shared && (region.protection & PROT_WRITE) == 0) bytes += std::min(region.end, end) - at;
    at = region.end;
  }
  return bytes;
}

// Where the mapping that has `address` ends. The part that is past its file's end is a region of its own.
Address EndOfMapping(Address address) {
  const Region& region = *ThisSpace().Find(address);
  const Region* const next = ThisSpace().Find(region.end);
  const bool goes_on = next != nullptr && next->is_past_end && next->file == region.file &&
                       next->protection == region.protection && next->is_shared == region.is_shared;
  return goes_on ? next->end : region.end;
}

Result<Address> ChoosePlace(Address hint, std::uint64_t size, int flags) {
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0) {
    const Address end = TRY(EndOfRange(hint, size, ENOMEM));
    if (hint < kUserBegin) return Error(EPERM);
    if ((flags & MAP_FIXED_NOREPLACE) != 0 && !ThisSpace().IsFree(hint, end)) return Error(EEXIST);
    return hint;
  }
  if (hint != 0 && ThisSpace().IsFree(PageEnd(hint), PageEnd(hint) + size)) return PageEnd(hint);
  return (flags & MAP_32BIT) != 0 ? ThisSpace().FindRoom(size, kGiB, 2 * kGiB) : ThisSpace().FindRoom(size);
}

// Says what `region` shows. Null stands for zeros.
Result<> SetFile(Region& region, const File* file, std::uint64_t size, std::uint64_t offset) {
  if (file != nullptr) {
    region.may_write = !region.is_shared || file->is_writable();
    if (!file->is_readable() || (!region.may_write && (region.protection & PROT_WRITE) != 0)) return Error(EACCES);
    region.file = TRY(file->InodeToMap());
  }
  if (region.file) {
    region.offset = offset;
  } else if (region.is_shared) {
    region.file = Inode::Make(S_IFREG | 0600);
    region.file->name = "zero";
    TRY(Renaming(EFBIG, ENOMEM, region.file->contents.Resize(size)));
  }
  if (region.is_shared) {
    Contents& contents = region.file->contents;
    const ChangeOfMappedFile change(*region.file);
    // Either lasts as long as some part of the mapping does.
    region.writer = region.may_write ? contents.NoteSharedWriter() : contents.NoteSharedReader();
    if (region.may_write && region.file->links > 0) region.writer = MappedWrites::Of(region.file);
  }
  return {};
}

CallResult Mmap(Address hint, std::uint64_t size, int protection, int flags, int descriptor, std::uint64_t offset) {
  if (offset % kPageBytes != 0) return Error(EINVAL);
  const FilePointer file = (flags & MAP_ANONYMOUS) != 0 ? nullptr : TRY(FileOf(descriptor));
  const int type = flags & MAP_TYPE;
  if (size == 0 || type < MAP_SHARED || type > MAP_SHARED_VALIDATE) return Error(EINVAL);
  if (size > kUserEnd || (flags & MAP_HUGETLB) != 0) return Error(ENOMEM);
  size = PageEnd(size);
  if (offset + size < offset) return Error(EOVERFLOW);
  if ((protection & PROT_WRITE) != 0 && (flags & MAP_NORESERVE) == 0 && size > kMostReservedBytes) return Error(ENOMEM);
  TRY(CheckGrowth(size, IsData(protection, type != MAP_PRIVATE)));
  const Address begin = TRY(ChoosePlace(hint, size, flags));
  Region region{.end = begin + size, .protection = protection & kAllProtections, .is_shared = type != MAP_PRIVATE};
  TRY(SetFile(region, file.get(), size, offset));
  ThisSpace().Map(begin, std::move(region));
  if (file && (protection & PROT_EXEC) != 0) NoteLibrary(*file->inode());
  return begin;
}

CallResult Munmap(Address begin, std::uint64_t size) {
  if (size == 0) return Error(EINVAL);
  ThisSpace().Unmap(begin, TRY(EndOfRange(begin, size, EINVAL)));
  return 0;
}

// ENOMEM unless all of it is mapped.
Result<Address> EndOfMappedRange(Address begin, std::uint64_t size) {
  const Address end = TRY(EndOfRange(begin, size, ENOMEM));
  if (size != 0 && !ThisSpace().IsMapped(begin, end)) return Error(ENOMEM);
  return end;
}

CallResult Mprotect(Address begin, std::uint64_t size, int protection) {
  if ((protection & ~(kAllProtections | PROT_GROWSDOWN)) != 0) return Error(EINVAL);
  const Address end = TRY(EndOfMappedRange(begin, size));
  if ((protection & PROT_GROWSDOWN) != 0) {  // So ld.so makes the stack executable.
    if (begin < ThisSpace().stack_bottom || begin >= kStackTop) return Error(EINVAL);
    begin = ThisSpace().stack_bottom;
  }
  TRY(CheckGrowth(0, /*is_data=*/false));
  if ((protection & PROT_WRITE) != 0) TRY(CheckDataGrowth(BytesToBecomeData(begin, end)));
  if (size != 0) TRY(ThisSpace().Protect(begin, end, protection & kAllProtections));
  return 0;
}

CallResult Mremap(Address from, std::uint64_t old_size, std::uint64_t size, int flags, Address to) {
  AddressSpace& space = ThisSpace();
  const bool is_fixed = (flags & MREMAP_FIXED) != 0;
  const bool may_move = (flags & MREMAP_MAYMOVE) != 0;
  if ((flags & ~(MREMAP_MAYMOVE | MREMAP_FIXED)) != 0 || (is_fixed && !may_move) || from % kPageBytes != 0 ||
      size == 0 || size > kUserEnd || old_size == 0 || old_size > kUserEnd) {
    return Error(EINVAL);
  }
  old_size = PageEnd(old_size);
  size = PageEnd(size);
  const std::uint64_t kept = std::min(size, old_size);
  if (space.Find(from) == nullptr || EndOfMapping(from) < from + kept) return Error(EFAULT);
  const bool is_data = IsData(space.Find(from)->protection, space.Find(from)->is_shared);
  if (size > old_size) TRY(size > kMostReservedBytes ? Error(ENOMEM) : CheckGrowth(size - old_size, is_data));
  if (is_fixed) {
    const Address end = TRY(EndOfRange(to, size, EINVAL));
    if (to < kUserBegin || (to < from + old_size && from < end)) return Error(EINVAL);
    space.Unmap(to, end);
  } else if (size <= old_size || space.IsFree(from + old_size, from + size)) {
    to = from;
  } else {
    to = TRY(may_move ? space.FindRoom(size) : Error(ENOMEM));
  }
  Region added = space.From(from);
  if (size < old_size) space.Unmap(from + size, std::min(from + old_size, kUserEnd));
  for (std::uint64_t moved = 0, part = 0; to != from && moved < kept; moved += part) {
    part = std::min(kept, space.Find(from + moved)->end - from) - moved;
    space.Move(from + moved, part, to + moved);
  }
  added.end = to + size;
  if (added.file) added.offset += kept;
  if (size > kept) space.Map(to + kept, std::move(added));
  return to;
}

CallResult Brk(Address wanted) {
  AddressSpace& space = ThisSpace();
  if (wanted < space.break_begin || wanted - space.break_begin > kMostReservedBytes) return space.break_end;
  const Address old_end = PageEnd(space.break_end);
  const Address end = PageEnd(wanted);
  if (end > old_end) {
    if (!space.IsFree(old_end, end) || !CheckGrowth(end - old_end, /*is_data=*/true)) return space.break_end;
    space.Map(old_end, {.end = end, .protection = PROT_READ | PROT_WRITE});
  }
  if (end < old_end) space.Unmap(end, old_end);
  return space.break_end = wanted;
}

CallResult PunchHoles(Address begin, Address end) {
  for (Address at = begin; at < end;) {
    const Region part = ThisSpace().From(at);
    if (!part.file) return Error(EINVAL);
    if (!part.is_shared || !part.may_write) return Error(EACCES);
    part.file->contents.Zero(part.offset, std::min(part.end, end) - at);
    part.file->NoteModified();
    at = part.end;
  }
  return 0;
}

CallResult Madvise(Address begin, std::uint64_t size, int advice) {
  switch (advice) {
    case MADV_DONTNEED:
      if (size != 0) ThisSpace().Discard(begin, TRY(EndOfMappedRange(begin, size)));
      return 0;
    case MADV_NORMAL ... MADV_WILLNEED:
    case MADV_FREE:  // Linux frees those pages only if it is short of memory.
    case MADV_MERGEABLE ... MADV_DODUMP:
    case MADV_COLD:
    case MADV_PAGEOUT:
      TRY(EndOfMappedRange(begin, size));
      return 0;
    case MADV_DONTFORK:
    case MADV_DOFORK:
      ThisSpace().SetForked(begin, TRY(EndOfMappedRange(begin, size)), advice == MADV_DOFORK);
      return 0;
    case MADV_REMOVE:
      return PunchHoles(begin, TRY(EndOfMappedRange(begin, size)));
    default:
      return Error(EINVAL);
  }
}

// Nothing is ever swapped out, or waits to be written.
CallResult CheckMapped(Address begin, std::uint64_t size) {
  TRY(EndOfMappedRange(begin, size));
  return 0;
}
CallResult Msync(Address begin, std::uint64_t size) {
  const Address end = TRY(EndOfMappedRange(begin, size));
  for (Address at = begin; at < end; at = ThisSpace().Find(at)->end) {
    const InodePointer& file = ThisSpace().Find(at)->file;
    if (const auto writes = file ? file->mapped_writes.lock() : nullptr) writes->Sync();
  }
  return 0;
}
CallResult Mlock(Address address, std::uint64_t size) {
  return CheckMapped(PageStart(address), size + address % kPageBytes);
}

CallResult Mincore(Address begin, std::uint64_t size, Address vector) {
  const std::uint64_t pages = (TRY(EndOfMappedRange(begin, size)) - begin) / kPageBytes;
  for (std::uint64_t page = 0; page < pages; ++page) TRY(User<char>{vector + page}.Store(1));
  return 0;
}

}  // namespace

void AddMemoryCalls(CallTable& table) {
  table.Add<Mmap>(SYS_mmap);
  table.Add<Munmap>(SYS_munmap);
  table.Add<Mprotect>(SYS_mprotect);
  table.Add<Mremap>(SYS_mremap);
  table.Add<Brk>(SYS_brk);
  table.Add<Madvise>(SYS_madvise);
  table.Add<Msync>(SYS_msync);
  table.Add<Mlock>(SYS_mlock);
  table.Add<Mlock>(SYS_mlock2);
  table.Add<Mlock>(SYS_munlock);
  table.Add<Succeed>(SYS_mlockall);
  table.Add<Succeed>(SYS_munlockall);
  table.Add<Mincore>(SYS_mincore);
}

}  // namespace tine::kernel
