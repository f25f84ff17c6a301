// Which heap addresses a task may use, and which it lends to its children. See journal/guest-heap.md.
#pragma once

#include <cstdint>
#include <memory_resource>
#include <span>

#include "toolchain/guest/heap/common_heap.h"
#include "toolchain/guest/heap/open_forks.h"
#include "toolchain/guest/heap/range_set.h"

namespace tine::guest {

// What a heap needs from outside its task.
class HeapHost {
 public:
  // Makes whole blocks zero.
  virtual void Discard(std::span<const Range> blocks) = 0;
  // At least that many bytes of zero blocks, or nothing.
  virtual Range AskParent(std::uint64_t size_bytes) = 0;
  // Just that many bytes, chosen by common(), or nothing.
  virtual Range Pick(std::uint64_t size_bytes) = 0;
  // This task is about to use them.
  virtual void Reach(Range /*blocks*/) {}
  // A child starts with a copy of its parent's.
  virtual CommonHeap& common() = 0;
  // The program has overwritten the header there.
  [[noreturn]] virtual void FailDamaged(Address header) = 0;
  // For the heap's own tables, which are never merged.
  virtual std::pmr::memory_resource* memory() = 0;

 protected:
  ~HeapHost() = default;
};

// The addresses set aside for the children of one fork: an equal slice each, which may be empty.
struct Loan {
  struct Run {  // Adjacent slices, for consecutive children.
    std::uint64_t first_child;
    Range slices;
  };
  ForkNumber fork{};
  std::uint64_t slice_bytes = 0;
  std::pmr::vector<Run> runs;
  Ranges grants;  // What the next child to be joined has had on top of its slice.

  Range SliceOf(std::uint64_t child) const;
};

// What a task that has ended did with its addresses. Each list is sorted.
struct Legacy {
  Ranges kept_blocks;
  Ranges picks;   // Those of them that are in the common heap.
  Ranges scraps;  // The unused parts of those blocks.
  Ranges unused;  // The scraps, and all its other addresses.
};

// Deals in addresses alone, and never touches them.
//
// No block is discarded while an outstanding child has it in use, so a free that races with a child stays a conflict.
// And a child is granted only what has been zero ever since its snapshot. Blocks of the common heap are never lent
// or granted: they go back to it when they are discarded.
class AddressSpace {
 public:
  struct Extent {
    Range range;  // Empty if there was no room.
    bool zero = false;
  };

  // A task that keeps nothing may help itself to `parent`, its snapshot's copy of its parent's space.
  AddressSpace(HeapHost& host, Range slice, AddressSpace* parent);

  // Whether whatever lies there was allocated by this task or by one that it joined.
  bool Owns(Address address) const { return owned_.Overlaps({address, address + 1}); }
  bool has_children() const { return forks_.count() != 0; }
  // For a task that has children: whether none of them has any of that in use.
  bool IsUnseen(Range bytes) const { return forks_.IsUnseen(bytes); }

  Extent Take(std::uint64_t size_bytes, bool prefer_zero);
  void Release(Range extent);
  bool IsPartlyFree(Range extent) const;

  // Starts a fork in which `slices` children need addresses of their own: all of them, or none.
  Loan BeginFork(std::uint64_t slices);
  // More addresses for the next child to be joined. Empty if there are none.
  Range Grant(Loan& loan, std::uint64_t size_bytes);
  // Takes back the grants, and the slices of the children from `first` up to `end`.
  void TakeBack(Loan& loan, std::uint64_t first, std::uint64_t end);
  // After TakeBack: part of that is in use.
  void Adopt(std::span<const Range> kept_blocks, std::span<const Range> scraps);
  void EndFork(ForkNumber fork);

  // The last call.
  Legacy Finish();

 private:
  std::uint64_t SliceBytesFor(std::uint64_t slices) const;
  std::uint64_t RoomFor(std::uint64_t slice_bytes, std::uint64_t enough) const;
  Range TakeGrant(std::uint64_t size_bytes);
  Range TakeZeros(std::uint64_t size_bytes);
  bool Grow(std::uint64_t size_bytes);
  void Acquire(Range blocks);
  void DiscardIfOver(std::uint64_t dirty_bytes);
  void CountDirtyAsHoles();

  HeapHost& host_;
  AddressSpace* parent_;
  OpenForks forks_;
  RangeSet owned_;
  // Each free address is in one of these, or held back by forks_.
  RangeSet holes_;   // Whole blocks that are zero.
  RangeSet dirty_;   // Whole blocks that are not.
  RangeSet scraps_;  // Parts of blocks.
};

}  // namespace tine::guest
