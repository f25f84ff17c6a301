// A gzFile and a waveform of Verilator's have buffers of their own, which only(...) drops. Each such child would write
// its parent's unflushed bytes again, and lose its own. So waveforms are flushed around it. A gzFile cannot be without
// changing its file's bytes, so a use that would spoil that fails the task.
#pragma once

#include "toolchain/guest/moment.h"

namespace tine::guest {

// Before a fork or a join with only(...).
void FlushWaveforms();

// A gzFile has just been given that descriptor. A transparent one compresses nothing, and has no members.
void NoteGzFile(int descriptor, bool is_transparent);
void ForgetClosedGzFiles();

// As a child starts, and as it ends well.
void InheritBufferedWriters();
void FinishBufferedWriters();

// Before a write to an open file, and after the join of a child under only(...) has added to its file.
void CheckRepeatsNoBuffer(Moment opened);
void CheckTakesAppend(Moment opened);

}  // namespace tine::guest
