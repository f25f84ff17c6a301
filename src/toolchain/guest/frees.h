// Rule 4: freeing memory that another task can see writes all of it, so that no store there is lost in silence. The
// memory is not touched: the node is told which bytes they are. See journal/frees.md.
#pragma once

#include <bitset>
#include <unordered_map>

#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

struct Frees {
  // A bit for each word of a window of memory: whether a block of some one size began there.
  using Starts = std::bitset<1024>;

  PrivateVector<Range> unsent;
  // Some of those since the last fork. A parent that works beside its children frees the same places again and again.
  std::pmr::unordered_map<std::uint64_t, Starts> listed{PrivateMemory()};
  std::uint64_t children_forked = 0;  // When `listed` was begun.
};

// For any bytes that the task gives up, or whose contents it moves elsewhere. It does nothing if they are its alone.
void NoteFreed(Range bytes);

// Must come before each call by which the node orders the task's writes: to fork, join, discard and exit.
void SendFrees();

}  // namespace tine::guest
