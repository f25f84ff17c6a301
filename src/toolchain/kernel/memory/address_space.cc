#include "toolchain/kernel/memory/address_space.h"

#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/debug/attachment.h"
#include "toolchain/kernel/files/images.h"

namespace tine::kernel {

PER_PROCESS AddressSpace* this_space = nullptr;

namespace {

constinit std::uint64_t space_count = 0;

// Nothing can be run until it has been opened.
int OnHost(int protection) { return protection == PROT_NONE ? PROT_NONE : PROT_READ | (protection & PROT_WRITE); }

void ProtectOnHost(Address begin, Address end, int protection) {
  MustSucceed(HostCall(SYS_mprotect, begin, end - begin, OnHost(protection)), "protect memory");
}

bool Continues(const std::pair<const Address, Region>& first, const std::pair<const Address, Region>& second) {
  const Region& a = first.second;
  const Region& b = second.second;
  return a.end == second.first && a.protection == b.protection && a.is_shared == b.is_shared &&
         a.may_write == b.may_write && (!a.file || a.was_writable == b.was_writable) &&
         a.is_past_end == b.is_past_end && a.is_forked == b.is_forked && a.file == b.file &&
         a.host_file == b.host_file && (!a.file || a.offset + (a.end - first.first) == b.offset);
}

// The host moves only what is one mapping to it, and may not have merged what we have.
void MoveOnHost(Address from, std::uint64_t size, Address to) {
  const long result = HostCall(SYS_mremap, from, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, to);
  if (result != -EFAULT || size == kPageBytes) {
    MustSucceed(result, "move memory");
    return;
  }
  const std::uint64_t half = PageStart(size / 2);
  MoveOnHost(from, half, to);
  MoveOnHost(from + half, size - half, to + half);
}

}  // namespace

void Region::NoteRun() {
  has_run = true;
  if (file) file->contents.NoteRun();
}

AddressSpace::AddressSpace() : id(++space_count) {}

AddressSpace::AddressSpace(const AddressSpace& parent)
    : id(++space_count),
      break_begin(parent.break_begin),
      break_end(parent.break_end),
      stack_bottom(parent.stack_bottom),
      hidden_flags(parent.hidden_flags),
      forbids_dump(parent.forbids_dump),
      regions_(parent.regions_),
      spans_(parent.spans_),
      opened_code_(parent.opened_code_),
      has_code_changed_(parent.has_code_changed_),
      seen_code_writes_(parent.seen_code_writes_) {}

AddressSpace::~AddressSpace() {
  if (this_space == this) this_space = nullptr;
}

void AddressSpace::Map(Address begin, Region region) {
  Contents::Place place;
  if (region.file) {
    place = region.file->contents.PlaceForMapping(region.offset, region.end - begin);
    if (place.size != 0 && place.size < region.end - begin) {
      Region rest = region;
      rest.offset += place.size;
      region.end = begin + place.size;
      Map(region.end, std::move(rest));
    }
    if (region.file->mappings.expired()) region.file->mappings = region.mapping = std::make_shared<char>();
    region.mapping = region.file->mappings.lock();
    region.is_past_end = place.size == 0;
    region.host_file = place.file;
    region.host_start = place.offset - region.offset;
  }
  Forget(begin, region.end);
  MapOnHost(begin, region.end - begin, OnHost(region.protection), region.is_shared, place.file, place.offset);
  Insert(begin, std::move(region));
}

void AddressSpace::Unmap(Address begin, Address end) {
  Forget(begin, end);
  MustSucceed(HostCall(SYS_munmap, begin, end - begin), "unmap memory");
}

Result<> AddressSpace::Protect(Address begin, Address end, int protection) {
  const auto first = Split(begin);
  const auto last = Split(end);
  const auto refuses = [&](const auto& entry) { return (protection & PROT_WRITE) != 0 && !entry.second.may_write; };
  const bool is_refused = std::any_of(first, last, refuses);
  for (auto entry = first; entry != last && !is_refused; ++entry) {
    Region& region = entry->second;
    if (region.protection == protection) continue;
    has_code_changed_ |= std::exchange(region.has_run, false);
    CloseCode(entry->first, region.end);
    region.protection = protection;
    region.was_writable |= (protection & PROT_WRITE) != 0;
    ProtectOnHost(entry->first, region.end, protection);
  }
  MergeAround(begin, end);
  if (is_refused) return Error(EACCES);
  return {};
}

void AddressSpace::Discard(Address begin, Address end) {
  for (Address at = begin; at < end;) {
    Region& region = *Find(at);
    has_code_changed_ |= region.has_run && (region.protection & PROT_WRITE) == 0;
    at = region.end;
  }
  CloseCode(begin, end);
  MustSucceed(HostCall(SYS_madvise, begin, end - begin, MADV_DONTNEED), "free memory");
}

void AddressSpace::SetForked(Address begin, Address end, bool is_forked) {
  const auto first = Split(begin);
  std::for_each(first, Split(end), [&](auto& entry) { entry.second.is_forked = is_forked; });
  has_unforked |= !is_forked;
  MergeAround(begin, end);
}

void AddressSpace::DropUnforked() {
  for (const auto& [begin, region] : std::map(regions_)) {
    if (!region.is_forked) Unmap(begin, region.end);
  }
}

void AddressSpace::Move(Address from, std::uint64_t size, Address to) {
  Region region = From(from);
  region.end = to + size;
  Forget(from, from + size);
  MoveOnHost(from, size, to);
  Insert(to, std::move(region));
}

void AddressSpace::DropWriters() {
  for (auto& [begin, region] : regions_) region.writer = nullptr;
}

void AddressSpace::Clear() {
  opened_code_ = {};
  Unmap(0, kUserEnd);
  hidden_flags.clear();
  forbids_dump = false;
  stack_bottom = kStackTop;
  has_code_changed_ = true;
}

void AddressSpace::WithOwnPagesReadable(void (*use)()) {
  const auto protect_hidden = [this](int protection) {
    for (const auto& [begin, region] : regions_) {
      if (region.MayHaveOwnPages() && region.protection == PROT_NONE) ProtectOnHost(begin, region.end, protection);
    }
  };
  protect_hidden(PROT_READ);
  use();
  protect_hidden(PROT_NONE);
}

void AddressSpace::Restore(void (*fill)()) {
  for (const auto& [begin, region] : regions_) {
    const std::uint64_t size = region.end - begin;
    const std::uint64_t offset =
        region.is_past_end ? abi::command::kSharedFileBytes : region.host_start + region.offset;
    if (const int image = region.host_file - abi::command::kFirstImageFile; image >= 0)
      LoadFromImage(image, offset, size);
    MapOnHost(begin, size, OnHost(region.MayHaveOwnPages() ? PROT_WRITE : region.protection), region.is_shared,
              region.host_file, offset);
  }
  fill();
  for (const auto& [begin, region] : regions_) {
    if (region.MayHaveOwnPages() && (region.protection & PROT_WRITE) == 0)
      ProtectOnHost(begin, region.end, region.protection);
  }
  opened_code_.OpenAgain();
}

Region* AddressSpace::Find(Address address) {
  const auto after = regions_.upper_bound(address);
  return after != regions_.begin() && address < std::prev(after)->second.end ? &std::prev(after)->second : nullptr;
}

Region AddressSpace::From(Address page) {
  const auto& [begin, whole] = *--regions_.upper_bound(page);
  Region part = whole;
  if (part.file) part.offset += page - begin;
  return part;
}

bool AddressSpace::IsFree(Address begin, Address end) const {
  const auto after = regions_.lower_bound(end);
  return begin >= kUserBegin && begin < end && end <= kUserEnd &&
         (after == regions_.begin() || std::prev(after)->second.end <= begin);
}

bool AddressSpace::IsMapped(Address begin, Address end) const {
  auto entry = regions_.upper_bound(begin);
  if (entry == regions_.begin()) return false;
  for (--entry; entry != regions_.end() && entry->first <= begin && begin < end; ++entry) {
    begin = std::max(begin, entry->second.end);
  }
  return begin >= end;
}

Result<Address> AddressSpace::FindRoom(std::uint64_t size, Address bottom, Address top) const {
  for (auto span = spans_.ends().lower_bound(top); span != spans_.ends().begin();) {
    const auto [begin, end] = *--span;
    if (end + size <= top) break;
    // The stack may grow, and has a gap below it.
    top = std::min({top, begin, begin < kStackTop && end >= kStackTop ? kStackTop - 2 * kMostStackBytes : top});
  }
  if (top < bottom + size) return Error(ENOMEM);
  return top - size;
}

std::uint64_t AddressSpace::Reach(Address address, std::uint64_t size, int access) {
  std::uint64_t reached = 0;
  while (reached < size) {
    const Region* const region = Find(address + reached);
    if (region == nullptr || !region->Allows(access)) return reached;
    reached = region->end - address;
  }
  return size;
}

std::uint64_t AddressSpace::MappedBytes(bool only_data) const {
  std::uint64_t bytes = 0;
  for (const auto& [begin, region] : regions_) {
    if (!only_data || (!region.is_shared && (region.protection & PROT_WRITE) != 0)) bytes += region.end - begin;
  }
  return bytes;
}

bool AddressSpace::TakeChangeOfCode() {
  if (std::exchange(seen_code_writes_, Contents::code_writes()) != Contents::code_writes()) {
    CloseCode(0, kUserEnd);
    has_code_changed_ = true;
  }
  return std::exchange(has_code_changed_, false);
}

void AddressSpace::OpenCode(Address pc) {
  if (opened_code_.IsOpen(pc)) return;
  Region* const region = Find(pc);
  if (region == nullptr || !region->Allows(PROT_EXEC) || !region->file || region->was_writable || region->MayChange())
    return;
  region->NoteRun();
  const Address region_begin = std::prev(regions_.upper_bound(pc))->first;
  const std::uint64_t offset = region->offset + (pc - region_begin);
  const Address chunk = pc - offset % kSweepBytes;
  const Address begin = std::max(region_begin, chunk), end = std::min(region->end, chunk + kSweepBytes);
  CloseCode(begin, end);  // The region may have been smaller.
  opened_code_.Open(begin, end, chunk, Sweep(region->file->contents, offset - offset % kSweepBytes));
}

std::uint64_t AddressSpace::HashContents() const {
  std::uint64_t hash = 0;
  for (const auto& [begin, region] : regions_) {
    if (region.is_shared || !region.Allows(PROT_WRITE | PROT_EXEC)) continue;
    // A stack may have gigabytes that were never used.
    for (Address at = region.end == kStackTop ? std::max(begin, kStackTop - kMiB) : begin; at < region.end;
         at += sizeof hash) {
      if (const auto word = *reinterpret_cast<const std::uint64_t*>(at); word != 0)
        hash = Mix(hash, word ^ std::rotl(at, 32));
    }
  }
  return hash;
}

std::string AddressSpace::Describe(Address address) {
  const Region* const region = Find(address);
  if (region == nullptr || !region->file) return "0x" + Hex(address);
  return Text(region->file->name, "+0x", Hex(From(address).offset));
}

AddressSpace::Iterator AddressSpace::Split(Address address) {
  const auto next = regions_.lower_bound(address);
  if (next == regions_.begin() || std::prev(next)->second.end <= address) return next;
  Region tail = From(address);
  std::prev(next)->second.end = address;
  return regions_.emplace_hint(next, address, std::move(tail));
}

void AddressSpace::Forget(Address begin, Address end) {
  CloseCode(begin, end);
  ForgetBreakpoints(begin, end);
  const auto first = Split(begin);
  const auto last = Split(end);
  has_code_changed_ |= std::any_of(first, last, [](const auto& entry) { return entry.second.has_run; });
  regions_.erase(first, last);
  spans_.Fill(begin, end);
}

void AddressSpace::Insert(Address begin, Region region) {
  const Address end = region.end;
  region.has_run = false;
  region.was_writable |= (region.protection & PROT_WRITE) != 0;
  regions_.emplace(begin, std::move(region));
  spans_.Add(begin, end);
  MergeAround(begin, end);
}

void AddressSpace::MergeAround(Address begin, Address end) {
  auto entry = regions_.lower_bound(begin);
  if (entry != regions_.begin()) --entry;
  while (entry != regions_.end() && entry->second.end <= end) {
    const auto next = std::next(entry);
    if (next == regions_.end() || !Continues(*entry, *next)) {
      entry = next;
      continue;
    }
    entry->second.end = next->second.end;
    entry->second.has_run |= next->second.has_run;
    entry->second.was_writable |= next->second.was_writable;
    regions_.erase(next);
  }
}

}  // namespace tine::kernel
