#include "toolchain/guest/buffered_writers.h"

#include <algorithm>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/task.h"

[[gnu::weak]] void RunVerilatorsFlushCallbacks() asm("_ZN9Verilated17runFlushCallbacksEv");

namespace tine::guest {
namespace {

// The part of a gzFile that zlib.h shows.
struct GzFile {
  unsigned have;
  const unsigned char* next;
  std::int64_t position;
};

struct GzWriter {
  const GzFile* file;
  int descriptor;
  bool is_transparent;
  std::int64_t finished_at = 0;  // Its position at the end of the last whole gzip member.
  std::int64_t position_at_fork = 0;
  bool has_parents_bytes = false;  // An unfinished member, which a fork with only(...) has copied.

  bool is_finished() const { return file->position == finished_at; }
};
constinit Lazy<PrivateMap<Moment, GzWriter>> writers;

// Forgets those that have been closed. Returns whether any is left.
bool HasWriters() {
  if (!writers.made()) return false;
  std::erase_if(*writers, [](const auto& entry) { return OpenedAt(entry.second.descriptor) != entry.first; });
  return !writers->empty();
}

const GzWriter* FindWriter(Moment opened) {
  return HasWriters() && writers->contains(opened) ? &writers->at(opened) : nullptr;
}

[[noreturn]] void FailAsShared(const GzWriter& writer) {
  FailTask("a gzFile on " + FileOf(writer.descriptor)->file().Name() +
           " is written on both sides of a fork with only(...), which would repeat or lose its bytes: open it in the "
           "child, or call gzflush with Z_FINISH before each fork, join and child's end");
}

// What a waveform from before then holds is an ancestor's to flush. A flush stores, so children that keep everything
// would conflict, and each of theirs would repeat the bytes.
constinit Moment flushes_from = {};

std::optional<Moment> OldestPossibleWaveform() {
  std::optional<Moment> oldest;
  if (&RunVerilatorsFlushCallbacks == nullptr) return oldest;
  for (const OpenFile* open : OpenFiles()) {
    if (!open->can_write() || !open->file().is_output() || StreamOn(open->opened()) != nullptr) continue;
    if (!oldest || open->opened() < *oldest) oldest = open->opened();
  }
  return oldest;
}

bool HasAncestorsWaveform() {
  return flushes_from != Moment{} && OldestPossibleWaveform().value_or(flushes_from) < flushes_from;
}

}  // namespace

void FlushWaveforms() {
  if (const auto oldest = OldestPossibleWaveform(); oldest && *oldest >= flushes_from) RunVerilatorsFlushCallbacks();
}

void NoteGzFile(int descriptor, bool is_transparent) {
  const OpenFile* open = FileOf(descriptor);
  if (open == nullptr || !open->can_write() || !(open->file().is_output() || open->file().kind == FileKind::kText))
    return;
  HasWriters();
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  writers->insert_or_assign(open->opened(),
                            GzWriter{reinterpret_cast<const GzFile*>(open->reader()), descriptor, is_transparent});
}

void ForgetClosedGzFiles() { HasWriters(); }

void InheritBufferedWriters() {
  if (&RunVerilatorsFlushCallbacks != nullptr && (task.origin->keeps_heap || HasAncestorsWaveform())) {
    flushes_from = task.origin->moment;
  }
  if (task.origin->keeps_heap || !HasWriters()) return;
  for (auto& [opened, writer] : *writers) {
    writer.position_at_fork = writer.file->position;
    writer.has_parents_bytes |= !writer.is_finished();
  }
}

void FinishBufferedWriters() {
  FlushWaveforms();
  if (task.origin->keeps_heap || !HasWriters()) return;
  for (const auto& [opened, writer] : *writers) {
    const bool was_used = opened < task.origin->moment && writer.file->position != writer.position_at_fork;
    if (was_used && !writer.is_finished()) FailAsShared(writer);
  }
}

void CheckRepeatsNoBuffer(Moment opened) {
  const GzWriter* writer = FindWriter(opened);
  if (writer != nullptr && writer->has_parents_bytes) FailAsShared(*writer);
}

void CheckTakesAppend(Moment opened) {
  const GzWriter* writer = FindWriter(opened);
  if (writer != nullptr && !writer->is_finished()) FailAsShared(*writer);
}

extern "C" {

[[gnu::weak]] int __real_gzflush(GzFile* file, int how);
int __wrap_gzflush(GzFile* file, int how) {
  constexpr int kFinish = 4;  // Z_FINISH.
  const int error = __real_gzflush(file, how);
  if (error != 0 || !HasWriters()) return error;
  for (auto& [opened, writer] : *writers) {
    if (writer.file == file && (how == kFinish || writer.is_transparent)) writer.finished_at = file->position;
  }
  return 0;
}

}  // extern "C"
}  // namespace tine::guest
