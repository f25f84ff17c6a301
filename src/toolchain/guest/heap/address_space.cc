#include "toolchain/guest/heap/address_space.h"

#include <algorithm>
#include <bit>

namespace tine::guest {
namespace {

using abi::kBlockBytes;
using abi::kMiB;

// Freed memory is kept for reuse up to this much, so that a loop of malloc and free makes no calls.
constexpr std::uint64_t kMaxDirtyBytes = 64 * kMiB;
// More than this is worth a call to keep out of a snapshot.
constexpr std::uint64_t kMaxDirtyBytesAtFork = 1 * kMiB;
// Each request restarts every ancestor that it passes through, so the first asks for enough to be the last.
constexpr std::uint64_t kAmpleRequestBytes = 64 * 1024 * kMiB;

auto RunHolding(const Loan& loan, std::uint64_t child) {
  return std::ranges::upper_bound(loan.runs, child, {}, &Loan::Run::first_child) - 1;
}

}  // namespace

Range Loan::SliceOf(std::uint64_t child) const {
  if (runs.empty()) return {};
  const auto run = RunHolding(*this, child);
  const Address begin = run->slices.begin + (child - run->first_child) * slice_bytes;
  return {begin, begin + slice_bytes};
}

AddressSpace::AddressSpace(HeapHost& host, Range slice, AddressSpace* parent)
    : host_(host),
      parent_(parent),
      forks_(host.memory()),
      owned_(host.memory()),
      holes_(host.memory()),
      dirty_(host.memory()),
      scraps_(host.memory()) {
  owned_.Add(slice);
  holes_.Add(slice);
  if (parent_ != nullptr) Acquire(parent_->holes_.Take(parent_->holes_.largest().size()));
}

AddressSpace::Extent AddressSpace::Take(std::uint64_t size_bytes, bool prefer_zero) {
  if (const Range scrap = scraps_.Take(size_bytes); !scrap.empty()) return {scrap};

  const std::uint64_t block_bytes = RoundUp(size_bytes, kBlockBytes);
  Range blocks = prefer_zero && size_bytes > kMaxDirtyBytes ? Range{} : dirty_.Take(block_bytes);
  const bool zero = blocks.empty();
  if (zero) blocks = TakeZeros(block_bytes);
  if (blocks.empty()) return {};
  host_.Reach(blocks);
  forks_.NoteUsed(blocks);
  scraps_.Add({blocks.begin + size_bytes, blocks.end});
  return {{blocks.begin, blocks.begin + size_bytes}, zero};
}

Range AddressSpace::TakeZeros(std::uint64_t size_bytes) {
  if (const Range hole = holes_.Take(size_bytes); !hole.empty()) return hole;
  if (const Range picked = host_.Pick(size_bytes); !picked.empty()) {
    owned_.Add(picked);
    host_.common().NoteUsed(picked);
    return picked;
  }
  DiscardIfOver(0);
  if (holes_.largest().size() < size_bytes && !Grow(size_bytes)) return {};
  return holes_.Take(size_bytes);
}

void AddressSpace::Release(Range extent) {
  const Range free = scraps_.Add(extent);
  const Range blocks = {RoundUp(free.begin, kBlockBytes), RoundDown(free.end, kBlockBytes)};
  scraps_.Remove(blocks);
  forks_.NoteFreed(blocks, dirty_);
  DiscardIfOver(kMaxDirtyBytes);
}

bool AddressSpace::IsPartlyFree(Range extent) const {
  return scraps_.Overlaps(extent) || dirty_.Overlaps(extent) || holes_.Overlaps(extent);
}

Loan AddressSpace::BeginFork(std::uint64_t slices) {
  DiscardIfOver(kMaxDirtyBytesAtFork);
  Loan loan = {.slice_bytes = slices == 0 ? 0 : SliceBytesFor(slices),
               .runs = std::pmr::vector<Loan::Run>(host_.memory()),
               .grants = Ranges(host_.memory())};
  for (std::uint64_t child = 0; child < slices && loan.slice_bytes != 0;) {
    const Range hole = *holes_.by_size().lower_bound({0, loan.slice_bytes});
    const std::uint64_t children = std::min(slices - child, hole.size() / loan.slice_bytes);
    loan.runs.push_back({child, {hole.begin, hole.begin + children * loan.slice_bytes}});
    holes_.Remove(loan.runs.back().slices);
    child += children;
  }
  loan.fork = forks_.Begin();
  return loan;
}

// A group alone gets 3/4 of what is free, and the two halves of a binary split get 3/8 each. Later forks get so little
// that each doubling of their number costs 1/128.
std::uint64_t AddressSpace::SliceBytesFor(std::uint64_t slices) const {
  const std::uint64_t free_bytes = holes_.total_bytes();
  const std::uint64_t share = forks_.count() == 0   ? free_bytes * 3 / (slices == 1 ? 8 : 4)
                              : forks_.count() == 1 ? free_bytes * 3 / 5
                                                    : free_bytes / 128 / std::bit_floor(forks_.count());
  std::uint64_t slice_bytes = RoundDown(std::min(share / slices, holes_.largest().size()), kBlockBytes);
  while (slice_bytes != 0 && RoomFor(slice_bytes, slices) < slices) {
    slice_bytes = RoundDown(slice_bytes / 8 * 7, kBlockBytes);
  }
  return slice_bytes;
}

// How many such slices the holes have room for. It stops counting at `enough`.
std::uint64_t AddressSpace::RoomFor(std::uint64_t slice_bytes, std::uint64_t enough) const {
  std::uint64_t room = 0;
  for (auto hole = holes_.by_size().lower_bound({0, slice_bytes}); hole != holes_.by_size().end() && room < enough;
       ++hole) {
    room += hole->size() / slice_bytes;
  }
  return room;
}

Range AddressSpace::Grant(Loan& loan, std::uint64_t size_bytes) {
  const Ranges unfit = forks_.TakeDiscardedSince(loan.fork, holes_);
  const Range grant = TakeGrant(size_bytes);
  for (const Range hole : unfit) holes_.Add(hole);
  if (!grant.empty()) loan.grants.push_back(grant);
  return grant;
}

Range AddressSpace::TakeGrant(std::uint64_t size_bytes) {
  Range grant = holes_.largest();
  if (grant.size() / 2 >= size_bytes) {
    grant.begin = RoundDown(grant.begin + grant.size() / 2, kBlockBytes);
  } else {
    // What comes from above goes down whole: halving it at each level would soon leave nothing.
    if (grant.size() < size_bytes && !Grow(size_bytes)) return {};
    grant = holes_.largest();
  }
  holes_.Remove(grant);
  return grant;
}

void AddressSpace::TakeBack(Loan& loan, std::uint64_t first, std::uint64_t end) {
  for (const Range grant : loan.grants) holes_.Add(grant);
  loan.grants.clear();
  if (loan.runs.empty()) return;
  for (auto run = RunHolding(loan, first); first < end; ++run) {
    const std::uint64_t stop = std::min(end, run->first_child + run->slices.size() / loan.slice_bytes);
    holes_.Add({run->slices.begin + (first - run->first_child) * loan.slice_bytes,
                run->slices.begin + (stop - run->first_child) * loan.slice_bytes});
    first = stop;
  }
}

void AddressSpace::Adopt(std::span<const Range> kept_blocks, std::span<const Range> scraps) {
  for (const Range blocks : kept_blocks) {
    holes_.Remove(blocks);
    owned_.Add(blocks);
    host_.common().NoteUsed(blocks);
    forks_.NoteUsed(blocks);
  }
  for (const Range scrap : scraps) scraps_.Add(scrap);
}

void AddressSpace::EndFork(ForkNumber fork) {
  forks_.End(fork, dirty_);
  DiscardIfOver(kMaxDirtyBytes);
}

Legacy AddressSpace::Finish() {
  forks_.EndAll(dirty_);
  CountDirtyAsHoles();  // Writes to them are dropped, so to the parent they are still zero.
  for (const Range hole : holes_.by_address()) owned_.Remove(hole);
  for (const Range scrap : scraps_.by_address()) holes_.Add(scrap);
  return {.kept_blocks = owned_.ToVector(),
          .picks = owned_.Within(host_.common().range()),
          .scraps = scraps_.ToVector(),
          .unused = holes_.ToVector()};
}

// Gets a hole of at least that size.
bool AddressSpace::Grow(std::uint64_t size_bytes) {
  if (parent_ != nullptr) {
    for (const Range hole : parent_->holes_.by_address()) Acquire(hole);
    parent_ = nullptr;
  }
  std::uint64_t request_bytes = std::max(size_bytes, kAmpleRequestBytes);
  while (holes_.largest().size() < size_bytes) {
    const Range grant = host_.AskParent(request_bytes);
    if (!grant.empty()) {
      Acquire(grant);
    } else if (request_bytes > size_bytes) {
      request_bytes = size_bytes;
    } else {
      return false;
    }
  }
  return true;
}

// The parent does not know which holes a task has helped itself to, so a grant may be partly in use here.
void AddressSpace::Acquire(Range blocks) {
  Address next = blocks.begin;
  const auto& owned = owned_.by_address();
  for (auto had = owned.upper_bound({0, next}); had != owned.end() && had->begin < blocks.end; ++had) {
    holes_.Add({next, had->begin});
    next = had->end;
  }
  holes_.Add({next, blocks.end});
  owned_.Add(blocks);
}

void AddressSpace::DiscardIfOver(std::uint64_t dirty_bytes) {
  if (dirty_.total_bytes() <= dirty_bytes) return;
  host_.Discard(dirty_.ToVector());
  for (const Range blocks : dirty_.by_address()) forks_.NoteDiscarded(blocks);
  for (const Range picked : dirty_.Within(host_.common().range())) {
    dirty_.Remove(picked);
    owned_.Remove(picked);
    host_.common().NoteDiscarded(picked);
  }
  CountDirtyAsHoles();
}

void AddressSpace::CountDirtyAsHoles() {
  for (const Range blocks : dirty_.by_address()) holes_.Add(blocks);
  dirty_ = RangeSet(host_.memory());
}

}  // namespace tine::guest
