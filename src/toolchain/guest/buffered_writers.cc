#include "toolchain/guest/buffered_writers.h"

#include <unistd.h>

#include <algorithm>
#include <cstdarg>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/stream_calls.h"
#include "toolchain/guest/task.h"

[[gnu::weak]] void FlushVcd(void* vcd) asm("_ZN12VerilatedVcd5flushEv");

namespace tine::guest {
namespace {

constexpr int kFinish = 4;  // Z_FINISH.
extern "C" [[gnu::weak]] int __real_gzflush(void* file, int how);

struct Writer {
  Moment opened;  // Its open file's, if it has one.
  bool is_vcd = false;
  bool is_pending = false;  // Whether it has been used since its last flush.
};
constinit Lazy<PrivateMap<void*, Writer>> writers;
constinit Lazy<PrivateSet<Moment>> broken;
constinit Moment broken_by_child = {};

// The depth of the task that opened each: by its VerilatedFst, and by fstWriterCreate's result.
constinit Lazy<PrivateMap<void*, std::uint32_t>> fst_depths;
// In place of a depth, from when a child closes its ancestor's until it opens another. The object still has that state.
constexpr std::uint32_t kLetGo = UINT32_MAX;

bool IsAncestorsFst(void* fst) { return fst_depths->contains(fst) && fst_depths->at(fst) != task.depth; }

// A scratch file is never merged, so a child's bytes can reach its parent only while they are in the buffer.
bool IsShared(const Writer& writer) {
  const SharedFile open = FileOpenedAt(writer.opened);
  if (open == nullptr) return writer.is_vcd;
  const bool takes_text = writer.opened == OpenedAt(STDOUT_FILENO) || writer.opened == OpenedAt(STDERR_FILENO);
  return open->file().kind != FileKind::kStored || open->file().is_output() || takes_text;
}

bool IsDue(const Writer& writer) { return writer.is_pending && IsShared(writer); }

// Returns whether there was one.
bool FlushOneWriter() {
  if (!writers.made()) return false;
  const auto due = std::ranges::find_if(*writers, [](const auto& entry) { return IsDue(entry.second); });
  if (due == writers->end()) return false;
  const auto [object, writer] = *due;
  // It stays pending meanwhile, in case the task fails there.
  const bool may_flush = MayFlush(object);
  if (may_flush && writer.is_vcd) FlushVcd(object);
  if (!may_flush || (!writer.is_vcd && __real_gzflush(object, kFinish) != 0)) broken->insert(writer.opened);
  if (writers->contains(object)) writers->at(object).is_pending = false;
  return true;
}

void SetPending(void* object, bool is_pending) {
  if (const auto known = writers->find(object); known != writers->end()) known->second.is_pending = is_pending;
}

// No limit ends the task in the middle of it: see stream_calls.h.
auto Use(void* file, auto call) {
  SetPending(file, true);
  EnterStreamCall();
  const auto result = call();
  LeaveStreamCall();
  return result;
}

}  // namespace

void FlushWriters() {
  do FlushStreams();
  while (FlushOneWriter());
}

void NoteGzFile(void* file, Moment opened) {
  if (opened == Moment{}) return void(writers->erase(file));
  Writer& writer = (*writers)[file] = {opened};
  writer.is_pending = !IsShared(writer);  // A join may bring it bytes, before its file is renamed into /out.
}

void InheritBufferedWriters() {
  if (broken.made()) broken = {};
}

PrivateVector<Moment> BrokenWriters() {
  if (!writers.made() && !broken.made()) return {};
  for (const auto& [object, writer] : *writers) {
    if (IsDue(writer)) broken->insert(writer.opened);
  }
  return {broken->begin(), broken->lower_bound(task.origin->moment)};
}

void AdoptBrokenWriters(std::span<const Moment> opened) {
  for (const Moment one : opened) broken->insert(broken_by_child = one);
}

void CheckJoinBrokeNoWriter() {
  if (broken_by_child == Moment{}) return;
  const SharedFile open = FileOpenedAt(broken_by_child);
  FailTask("a child could not finish what it had written to a gzFile or a waveform" +
           (open == nullptr ? "" : " on " + open->file().Name()) +
           ", which would spoil the rest: give each child a file of its own");
}

extern "C" {

// Each has up to three more arguments, which like its result are passed in registers.
#define USES_GZFILE(name)                                                             \
  [[gnu::weak]] long __real_##name(void* file, long second, long third, long fourth); \
  long __wrap_##name(void* file, long second, long third, long fourth) {              \
    return Use(file, [&] { return __real_##name(file, second, third, fourth); });     \
  }
USES_GZFILE(gzwrite)
USES_GZFILE(gzputc)
USES_GZFILE(gzputs)
USES_GZFILE(gzvprintf)
USES_GZFILE(gzsetparams)
USES_GZFILE(gzseek)
USES_GZFILE(gzseek64)

[[gnu::weak]] std::size_t __real_gzfwrite(const void* items, std::size_t size, std::size_t count, void* file);
std::size_t __wrap_gzfwrite(const void* items, std::size_t size, std::size_t count, void* file) {
  return Use(file, [&] { return __real_gzfwrite(items, size, count, file); });
}

int __wrap_gzprintf(void* file, const char* format, ...) {
  std::va_list values;
  va_start(values, format);
  const long result =
      __wrap_gzvprintf(file, static_cast<long>(AddressOf(format)), static_cast<long>(AddressOf(values)), 0);
  va_end(values);
  return static_cast<int>(result);
}

int __wrap_gzflush(void* file, int how) {
  return Use(file, [&] {
    const int error = __real_gzflush(file, how);
    if (error == 0 && how == kFinish) SetPending(file, writers->contains(file) && !IsShared(writers->at(file)));
    return error;
  });
}

[[gnu::weak]] int __real_gzclose_w(void* file);
int __wrap_gzclose_w(void* file) {
  return Use(file, [&] {
    const bool is_shared = writers->contains(file) && IsShared(writers->at(file));
    const int error = __real_gzclose_w(file);
    if (error != 0 && is_shared) broken->insert(writers->at(file).opened);
    writers->erase(file);
    return error;
  });
}

// See compiler/pass/waveform_calls.h.
void __tine_on_vcd_use(void* vcd) {
  if (!writers->contains(vcd)) writers->emplace(vcd, Writer{NextMoment(), /*is_vcd=*/true});
  SetPending(vcd, true);
  EnterStreamCall();
}

void __tine_on_vcd_dumped(void* /*vcd*/) { LeaveStreamCall(); }

void __tine_on_vcd_opened(void* vcd) {
  Moment& opened = writers->at(vcd).opened;
  if (FileOpenedAt(opened) == nullptr) opened = std::max(opened, OpenedAt(LatestDescriptor()));
  LeaveStreamCall();
}

void __tine_on_vcd_closed(void* vcd) { writers->erase(vcd); }

// Null says that the call is to do nothing.
void* __tine_on_fst_create(void* fst) {
  std::uint32_t& depth = fst_depths->try_emplace(fst, kLetGo).first->second;
  if (depth == kLetGo) depth = task.depth;  // Opening one that is open does nothing.
  return fst;
}

void* __tine_on_fst_dump(void* fst) {
  if (!IsAncestorsFst(fst)) return fst;
  FailTask(
      "a child dumped to an FST waveform from before its fork, which cannot be added to: open one in the child, or use "
      "VCD");
}

void* __tine_on_fst_flush(void* fst) { return IsAncestorsFst(fst) ? nullptr : fst; }

// As with a FILE, a child that closes it, as at a $fatal, leaves its ancestor's as it was. If `handle`, by which the
// object knows that it is open, is this task's alone, then it is cleared, so that the task can open another file.
void* __tine_on_fst_close(void* fst, void** handle) {
  if (!IsAncestorsFst(fst)) {
    fst_depths->erase(fst);
    return fst;
  }
  if (handle == nullptr || task.Keeps(reinterpret_cast<Address>(handle))) return nullptr;
  *handle = nullptr;
  fst_depths->at(fst) = kLetGo;
  return nullptr;
}

}  // extern "C"
}  // namespace tine::guest
