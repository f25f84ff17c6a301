// A gzFile and a waveform of Verilator's have buffers of their own, which a fork copies and a join may drop. So each
// that has been used is flushed at every fork, join and child's end, and no child inherits pending bytes. A gzFile is
// flushed by ending its member. An FST cannot be, so only the task that opened it may dump to it.
// See journal/rules-at-a-join.md.
#pragma once

#include <span>

#include "toolchain/guest/moment.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// With the streams, since either may write to the other. That calls the program, which may fork and join.
void FlushWriters();

// It has just been given the open file of that moment. That is Moment{} for one that only reads.
void NoteGzFile(void* file, Moment opened);

// A writer that cannot be flushed leaves half a record, which hides all that others append. So each ancestor up to its
// opener fails. These are for a child as it starts and as it ends, for its will, and for the end of that join.
void InheritBufferedWriters();
PrivateVector<Moment> BrokenWriters();
void AdoptBrokenWriters(std::span<const Moment> opened);
void CheckJoinBrokeNoWriter();

}  // namespace tine::guest
