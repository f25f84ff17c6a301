// The standard streams and every FILE are each task's own. See journal/streams.md.
#pragma once

#include <array>
#include <cstdio>
#include <iosfwd>

#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/moment.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Gives stdin and stdout buffers that are never merged, so that using them allocates nothing.
void SetStandardBuffers();

// Hands the node all text and file contents that are still in a buffer. If there are none, it writes to no memory.
void FlushStreams();

// Before a test writes to its stderr, so that its judge can tell which stream spoke last. The two are separate files,
// so nothing else shows it.
void FlushStdoutOfTest();

// At the end of a child. The parent would never flush a FILE that the join brings it, so a write to one must go
// straight to its own function, or to its descriptor, which says what is wrong.
void UnbufferOwnFiles();

// cin, cout and the rest, each null unless it has been constructed. A wide one's pointers lie where a narrow one's do.
std::array<const std::ios*, 8> StandardStreams();

// At a fork. Removes every FILE and its buffers, and what the standard streams have allocated.
void RemoveStreams(RangeSet& kept);

// A child can move a FILE, or cin, within its buffer and with no system call. So a fork notes where each is.
struct ReadPosition {
  Moment opened;
  const Address* place;
  Address value;
  const std::FILE* drained = nullptr;  // Set if it had nothing left to read. To write on from there is no move.
};
PrivateVector<ReadPosition> ReadPositions();
// In a child, as it ends and before it closes a FILE.
void NoteMovesInBuffers();

// For the streams on an open file whose position a join has changed, or has taken away.
void ForgetCachedPosition(Moment opened);
// The latest FILE on it, or null.
const std::FILE* StreamOn(Moment opened);
// Whether a FILE, or a filebuf, has it.
bool IsOfStream(int descriptor);
void DropWhatWasReadAhead(Moment opened);

}  // namespace tine::guest
