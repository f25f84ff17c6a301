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

constexpr int kFinish = 4;  // Z_FINISH.
extern "C" [[gnu::weak]] int __real_gzflush(void* file, int how);

struct GzWriter {
  GzFile* file;
  int descriptor;
  bool is_transparent;
  std::int64_t finished_at = 0;  // Its position at the end of the last whole gzip member.
  std::int64_t position_at_fork = 0;
  bool was_finished_at_fork = true;
  bool has_parents_bytes = false;  // An unfinished member, which a fork with only(...) has copied.

  bool has_written_part = false;    // The file has the start of a member from this task or an ancestor.
  bool has_adopted = false;         // A child's progress, in the join that is going on.
  std::uint64_t last_to_write = 0;  // The identity of that task.
  std::uint64_t last_to_take = 0;   // That of one to which a join brought bytes.

  bool is_finished() const { return file->position == finished_at && !has_written_part; }
};
constinit Lazy<PrivateMap<Moment, GzWriter>> writers;
constinit Lazy<PrivateVector<GzProgress>> closed_writers;  // That the task wrote. For its will, in case it fails.

GzProgress::Kind KindOfPart(bool is_whole) {
  return is_whole ? GzProgress::Kind::kWholeMembers : GzProgress::Kind::kBrokenMember;
}

// Forgets those that have been closed. Returns whether any is left.
bool HasWriters() {
  if (!writers.made()) return false;
  std::erase_if(*writers, [](const auto& entry) {
    const auto& [opened, writer] = entry;
    if (OpenedAt(writer.descriptor) == opened) return false;
    if (!task.is_root() && opened < task.origin->moment && writer.last_to_write == task.identity)
      closed_writers->push_back({opened, KindOfPart(writer.was_finished_at_fork)});
    return true;
  });
  return !writers->empty();
}

GzWriter* FindWriter(Moment opened) {
  return HasWriters() && writers->contains(opened) ? &writers->at(opened) : nullptr;
}

// By its VerilatedFst, and by fstWriterCreate's result. An FST can be neither flushed nor appended to.
struct FstWriter {
  std::uint32_t depth;             // Of the task that opened it.
  std::uint64_t last_to_dump = 0;  // The identity of that task.

  // Whether a fork with only(...) lies between that task and this one.
  bool is_dropped() const {
    const Fork* fork = task.origin;
    for (std::uint32_t below = depth; below < task.depth; ++below, fork = fork->above) {
      if (!fork->keeps_heap) return true;
    }
    return false;
  }
};
constinit Lazy<PrivateMap<void*, FstWriter>> fst_writers;
constinit bool is_flushing_waveforms = false;

// Whether all that it holds is an ancestor's to write.
bool IsAncestorsFst(void* fst) {
  const auto known = fst_writers->find(fst);
  return known != fst_writers->end() && known->second.is_dropped() && known->second.last_to_dump != task.identity;
}

[[noreturn]] void FailAsShared(const GzWriter& writer) {
  FailTask("a gzFile on " + FileOf(writer.descriptor)->file().Name() +
           " is written on both sides of a fork with only(...), which would repeat or lose its bytes: open it in the "
           "child, or call gzflush with Z_FINISH before each fork, join and child's end");
}

[[noreturn]] void FailAsSpoiled(const GzWriter& writer) {
  FailTask("a child that failed had written to the gzFile on " + FileOf(writer.descriptor)->file().Name() +
           ", which would spoil the rest: open it in the child, or call gzflush with Z_FINISH before each fork and "
           "child's end");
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
  if (const auto oldest = OldestPossibleWaveform(); !oldest || *oldest < flushes_from) return;
  is_flushing_waveforms = true;
  RunVerilatorsFlushCallbacks();
  is_flushing_waveforms = false;
}

void NoteGzFile(int descriptor, bool is_transparent) {
  const OpenFile* open = FileOf(descriptor);
  if (open == nullptr || !open->can_write() || !(open->file().is_output() || open->file().kind == FileKind::kText))
    return;
  HasWriters();
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  writers->insert_or_assign(open->opened(),
                            GzWriter{reinterpret_cast<GzFile*>(open->reader()), descriptor, is_transparent});
}

void ForgetClosedGzFiles() { HasWriters(); }

void InheritBufferedWriters() {
  if (&RunVerilatorsFlushCallbacks != nullptr && (task.origin->keeps_heap || HasAncestorsWaveform())) {
    flushes_from = task.origin->moment;
  }
  if (closed_writers.made()) closed_writers = {};
  if (!HasWriters()) return;
  for (auto& [opened, writer] : *writers) {
    writer.was_finished_at_fork = writer.is_finished();
    if (task.origin->keeps_heap) continue;
    writer.position_at_fork = writer.file->position;
    writer.has_parents_bytes |= !writer.is_finished();
  }
}

void FinishBufferedWriters() {
  FlushWaveforms();
  const auto loses_dumps = [](const auto& entry) {
    return entry.second.is_dropped() && entry.second.last_to_dump == task.identity;
  };
  if (fst_writers.made() && std::ranges::any_of(*fst_writers, loses_dumps)) {
    FailTask(
        "a task under only(...) dumped to an FST waveform from before that fork, which would lose those times: open "
        "one in the child, use VCD, or keep everything");
  }
  if (task.origin->keeps_heap || !HasWriters()) return;
  for (const auto& [opened, writer] : *writers) {
    const bool was_used = opened < task.origin->moment && writer.file->position != writer.position_at_fork;
    if (was_used && !writer.is_finished()) FailAsShared(writer);
  }
}

void EndMembersOfFailingChild() {
  if (task.is_root() || __real_gzflush == nullptr || !HasWriters()) return;
  for (auto& [opened, writer] : *writers) {
    const bool left_half = writer.has_written_part && writer.last_to_write == task.identity;
    if (left_half && MayFlush(writer.file) && __real_gzflush(writer.file, kFinish) == 0)
      writer.has_written_part = false;
  }
}

PrivateVector<GzProgress> GzProgressForParent() {
  const bool has_writers = HasWriters();
  PrivateVector<GzProgress> all;
  if (IsFailing() && closed_writers.made()) all = *closed_writers;
  if (!has_writers) return all;
  for (const auto& [opened, writer] : *writers) {
    const bool has_written = writer.last_to_write == task.identity;
    if (opened >= task.origin->moment || (!has_written && writer.last_to_take != task.identity)) continue;
    const bool is_broken = has_written && (writer.has_written_part || !writer.was_finished_at_fork);
    const auto kind = has_written && !IsFailing() ? GzProgress::Kind::kWithMemory : KindOfPart(!is_broken);
    all.push_back({opened, kind, writer.finished_at, writer.has_written_part ? 1U : 0U});
  }
  return all;
}

void AdoptGzProgress(const GzProgress& progress) {
  GzWriter* writer = FindWriter(progress.opened);
  if (writer == nullptr) return;
  if (progress.kind != GzProgress::Kind::kWithMemory) {
    if (progress.kind == GzProgress::Kind::kBrokenMember || writer->has_written_part) FailAsSpoiled(*writer);
    return;
  }
  writer->finished_at = progress.finished_at;
  writer->has_written_part = progress.has_written_part != 0;
  writer->last_to_write = task.identity;
  writer->has_adopted = true;
}

void CheckRepeatsNoBuffer(Moment opened) {
  GzWriter* writer = FindWriter(opened);
  if (writer == nullptr) return;
  if (writer->has_parents_bytes) FailAsShared(*writer);
  writer->has_written_part = !writer->is_transparent;
  writer->last_to_write = task.identity;
}

void CheckStateCameWithAppend(Moment opened, bool has_any_failed) {
  GzWriter* writer = FindWriter(opened);
  if (writer == nullptr) return;
  writer->last_to_take = task.identity;
  if (!std::exchange(writer->has_adopted, false) && has_any_failed && !writer->is_finished()) FailAsSpoiled(*writer);
}

void CheckTakesAppend(Moment opened) {
  GzWriter* writer = FindWriter(opened);
  if (writer == nullptr) return;
  writer->last_to_take = task.identity;
  if (!writer->is_finished()) FailAsShared(*writer);
}

extern "C" {

int __wrap_gzflush(GzFile* file, int how) {
  const int error = __real_gzflush(file, how);
  if (error != 0 || !HasWriters()) return error;
  for (auto& [opened, writer] : *writers) {
    if (writer.file != file || (how != kFinish && !writer.is_transparent)) continue;
    writer.finished_at = file->position;
    writer.has_written_part = false;
  }
  return 0;
}

// See compiler/pass/fst_calls.h. Null says that the call is to do nothing.
void* __tine_on_fst_create(void* fst) {
  fst_writers->insert_or_assign(fst, FstWriter{task.depth});
  return fst;
}

void* __tine_on_fst_dump(void* fst) {
  if (const auto known = fst_writers->find(fst); known != fst_writers->end())
    known->second.last_to_dump = task.identity;
  return fst;
}

// It would write nothing, and only store a flag, on which siblings would conflict.
void* __tine_on_fst_flush(void* fst) { return is_flushing_waveforms || IsAncestorsFst(fst) ? nullptr : fst; }

// As with a FILE, a child that only closes it, as at a $fatal, leaves its parent's as it was.
void* __tine_on_fst_close(void* fst) {
  if (IsAncestorsFst(fst)) return nullptr;
  fst_writers->erase(fst);
  return fst;
}

}  // extern "C"
}  // namespace tine::guest
