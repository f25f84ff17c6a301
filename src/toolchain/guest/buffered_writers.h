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

// What a child has added to the file of an inherited gzFile. And then in its parent, in the order of the joins.
struct GzProgress {
  enum class Kind : std::uint64_t {
    kWithMemory,    // The gzFile comes with the join, and the rest goes with that.
    kWholeMembers,  // It does not, but the bytes can be read by themselves.
    kBrokenMember
  };
  Moment opened;
  Kind kind;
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
