// The part of the heap that is lent to nobody. See journal/common-heap.md.
#pragma once

#include <cstdint>
#include <memory_resource>

#include "toolchain/guest/heap/range_set.h"

namespace tine::guest {

// Where a task that has run out of addresses of its own can pick blocks without asking its parent. It avoids those that
// are in use in its snapshot. What tasks elsewhere pick meanwhile it cannot know, so it goes to a random place.
class CommonHeap {
 public:
  static constexpr std::uint64_t kLargestPickBytes = 64 * 1024 * abi::kMiB;  // Larger ones would often collide.

  // One task's place in it.
  struct Cursor {
    std::uint64_t random = 0;  // At first, a hash of the task's name.
    Address next = 0;          // The end of its last pick.
  };

  CommonHeap(Range range, std::pmr::memory_resource* memory) : range_(range), used_(memory) {}

  Range range() const { return range_; }
  // That many bytes of whole blocks that are not in use, if it finds them soon. Otherwise empty.
  Range Choose(std::uint64_t size_bytes, Cursor& cursor) const;

  // A block is in use from when it is picked or adopted until it is zero again. Other addresses are ignored.
  void NoteUsed(Range blocks);
  void NoteDiscarded(Range blocks) { used_.Remove(blocks); }

 private:
  Range range_;
  RangeSet used_;
};

}  // namespace tine::guest
