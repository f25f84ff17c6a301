// What a task's outstanding children may still see of its heap. See journal/guest-heap.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory_resource>

#include "toolchain/guest/heap/range_set.h"

namespace tine::guest {

enum class ForkNumber : std::uint64_t {};  // Rises with each fork of one task.

// A freed block is held back while any outstanding fork's snapshot has it in use, since that child may yet write to it
// or free it too. All ranges are whole blocks.
class OpenForks {
 public:
  explicit OpenForks(std::pmr::memory_resource* memory) : eras_(memory) {}

  std::uint64_t count() const { return eras_.size(); }

  ForkNumber Begin();
  // Adds to `free` the blocks that only this fork held back.
  void End(ForkNumber fork, RangeSet& free);
  void EndAll(RangeSet& free);

  // Whether all of it came into use after the last fork, of which there must be one.
  bool IsUnseen(Range bytes) const { return eras_.rbegin()->second.born.Contains(bytes); }

  void NoteUsed(Range blocks);
  // Adds to `free` those that need not be held back.
  void NoteFreed(Range blocks, RangeSet& free);
  void NoteDiscarded(Range blocks);

  // Removes from `holes`, and returns, those that are zero only because they were discarded after the fork began.
  Ranges TakeDiscardedSince(ForkNumber fork, RangeSet& holes) const;

 private:
  // The time from one outstanding fork to the next.
  struct Era {
    explicit Era(std::pmr::memory_resource* memory) : born(memory), held(memory), discarded(memory) {}
    void HoldOrFree(Range blocks, RangeSet& free);

    RangeSet born;  // Came into use then, so its own fork and the earlier ones did not see them.
    RangeSet held;  // Freed, but in use at its fork and at no later one.
    RangeSet discarded;
  };

  std::pmr::memory_resource* memory() const { return eras_.get_allocator().resource(); }
  Era& newest() { return eras_.rbegin()->second; }

  std::pmr::map<ForkNumber, Era> eras_;
  std::uint64_t begun_ = 0;
};

}  // namespace tine::guest
