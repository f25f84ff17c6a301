#include "toolchain/guest/heap/common_heap.h"

#include <algorithm>

#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

constexpr int kMostPlacesTried = 8;

}  // namespace

Range CommonHeap::Choose(std::uint64_t size_bytes, Cursor& cursor) const {
  if (size_bytes > std::min(kLargestPickBytes, range_.size())) return {};
  // Going on from the last pick keeps a task's blocks together, in its tables and in snapshots.
  for (int tried = 0; tried < kMostPlacesTried; ++tried) {
    const Range blocks = {cursor.next, cursor.next + size_bytes};
    if (range_.Contains(blocks.begin) && blocks.end <= range_.end && !used_.Overlaps(blocks)) {
      cursor.next = blocks.end;
      return blocks;
    }
    cursor.random = Scramble(cursor.random);
    cursor.next = range_.begin + RoundDown(cursor.random % (range_.size() - size_bytes + 1), abi::kBlockBytes);
  }
  return {};
}

void CommonHeap::NoteUsed(Range blocks) {
  used_.Add({std::max(blocks.begin, range_.begin), std::min(blocks.end, range_.end)});
}

}  // namespace tine::guest
