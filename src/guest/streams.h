// Keeps stdio and iostreams out of conflicts, and their bytes in order. See journal/library-bookkeeping.md.
#pragma once

#include "guest/heap/range_set.h"

namespace tine::guest {

// Gives stdin and stdout buffers that are never merged, so that using them allocates nothing.
void SetStandardBuffers();

// Hands the node all text and file contents that are still in a buffer. If there are none, it writes to no memory.
void FlushStreams();

// Removes every FILE, every file stream and their buffers, so that each child has its own.
void RemoveStreams(RangeSet& kept);

}  // namespace tine::guest
