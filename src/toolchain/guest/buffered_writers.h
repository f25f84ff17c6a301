// A gzFile and a waveform of Verilator's have buffers of their own, which only(...) drops. Each such child would write
// its parent's unflushed bytes again, and lose its own. So waveforms are flushed around it. A gzFile cannot be without
// changing its file's bytes, so a use that would spoil that fails the task.
#pragma once

#include "toolchain/guest/moment.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Before a fork or a join with only(...).
void FlushWaveforms();

// A gzFile has just been given that descriptor. A transparent one compresses nothing, and has no members.
void NoteGzFile(int descriptor, bool is_transparent);
void ForgetClosedGzFiles();

// As a child starts, and as it ends well.
void InheritBufferedWriters();
void FinishBufferedWriters();
// As it fails. Half a gzip member would hide all that others append.
void EndMembersOfFailingChild();

// What goes with the memory of an inherited gzFile that a child has written and keeps. And then in its parent.
struct GzProgress {
  Moment opened;
  std::int64_t finished_at;
  std::uint64_t has_written_part;
};
PrivateVector<GzProgress> GzProgressForParent();
void AdoptGzProgress(const GzProgress& progress);

// Before a write to an open file, and after the join of a child under only(...) has added to its file.
void CheckRepeatsNoBuffer(Moment opened);
void CheckTakesAppend(Moment opened);
// The same for children that keep everything, which a failed one does not.
void CheckStateCameWithAppend(Moment opened, bool has_any_failed);

}  // namespace tine::guest
