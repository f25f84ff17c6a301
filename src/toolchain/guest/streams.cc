// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/streams.h"

#include <fcntl.h>
#include <stdio_ext.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <ostream>

#include "toolchain/guest/cookie_streams.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/file_buffers.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/kept_readers.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/own_buffers.h"
#include "toolchain/guest/stream_conflicts.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/text.h"

extern "C" std::FILE* _IO_list_all;
extern "C" void _IO_doallocbuf(std::FILE* file);

// Not from <iostream>, which would construct them in every program.
[[gnu::weak]] extern std::ostream standard_output asm("_ZSt4cout");
[[gnu::weak]] extern std::ostream standard_error asm("_ZSt4cerr");
[[gnu::weak]] extern std::ostream standard_log asm("_ZSt4clog");
[[gnu::weak]] extern std::istream standard_input asm("_ZSt3cin");
[[gnu::weak]] extern std::wostream wide_output asm("_ZSt5wcout");
[[gnu::weak]] extern std::wostream wide_error asm("_ZSt5wcerr");
[[gnu::weak]] extern std::wostream wide_log asm("_ZSt5wclog");
[[gnu::weak]] extern std::wistream wide_input asm("_ZSt4wcin");

namespace tine::guest {
namespace {

constexpr int kClosed = -1;  // A stream from fmemopen or fopencookie has -2.
// glibc's _IO_USER_BUF and _IO_CURRENTLY_PUTTING.
constexpr int kUserBuffer = 1, kWriting = 0x800;

constinit std::array<char, 1024> stdin_buffer{};
constinit std::array<char, 4096> stdout_buffer{};

Range Between(const void* begin, const void* end) { return {AddressOf(begin), AddressOf(end)}; }

// Empty unless `object` is on the heap.
Range Allocation(const void* object) {
  return {AddressOf(object), AddressOf(object) + AllocatedBytesAt(AddressOf(object))};
}

// The start of glibc's _IO_wide_data.
struct WideData {
  wchar_t *read_position, *read_end, *read_begin;
  wchar_t* write_positions[3];
  wchar_t *buffer_begin, *buffer_end;
  wchar_t *save_begin, *backup_begin, *save_end;
};

// What iword, pword and register_callback have allocated.
void RemoveExtensions(const std::ios_base& stream, RangeSet& kept) {
  if (stream._M_word != stream._M_local_word) kept.Remove(Allocation(stream._M_word));
  for (const auto* callback = stream._M_callbacks; !Allocation(callback).empty(); callback = callback->_M_next) {
    kept.Remove(Allocation(callback));
  }
}

WideData& WideDataOf(const std::FILE& file) { return *reinterpret_cast<WideData*>(file._wide_data); }

Moment OpenFileOf(const std::FILE& file) {
  return file._fileno < kClosed ? CookieStreamOpened(&file) : OpenedAt(file._fileno);
}

// Whether a call on it has yet to return.
bool IsInUse(const std::FILE& file) {
  struct Lock {  // glibc's _IO_lock_t.
    int word, count;
    const void* owner;
  };
  return static_cast<const Lock*>(file._lock)->owner != nullptr;
}

// The same, for a stream from fopencookie.
bool IsInOwnFunction(const std::FILE& file) { return file._fileno < kClosed && IsInUse(file); }

// Those that the standard streams have after sync_with_stdio(false).
PrivateVector<std::filebuf*> StandardFileBuffers() {
  PrivateVector<std::filebuf*> buffers = FileBuffers();
  std::erase_if(buffers, [](const std::filebuf* buffer) {
    return !LibraryData().Contains(AddressOf(buffer)) || buffer->_M_file._M_cfile == nullptr;
  });
  return buffers;
}

// A FILE's buffer is never merged, so it must not be memory that the program gave to setvbuf: a child may close the
// FILE, and then store there. What such memory holds is indeterminate, so the FILE simply moves out.
void GiveOwnBuffer(std::FILE& file) {
  char* const lent = file._IO_buf_base;
  if ((file._flags & kUserBuffer) == 0 || lent == nullptr || lent == file._shortbuf) return;
  if (LibraryData().Contains(AddressOf(lent))) return;
  const UncappedHeap uncapped;
  const std::size_t size_bytes = file._IO_buf_end - lent;
  char* const own = static_cast<char*>(std::malloc(size_bytes));
  if (own == nullptr) FailTask("there is no memory for a copy of the buffer that was given to setvbuf");
  std::copy_n(lent, size_bytes, own);
  for (char** position : {&file._IO_read_ptr, &file._IO_read_end, &file._IO_read_base, &file._IO_write_base,
                          &file._IO_write_ptr, &file._IO_write_end, &file._IO_buf_base, &file._IO_buf_end,
                          &file._IO_save_base, &file._IO_backup_base, &file._IO_save_end}) {
    if (const std::size_t offset = AddressOf(*position) - AddressOf(lent); offset <= size_bytes)
      *position = own + offset;
  }
  file._flags &= ~kUserBuffer;
}

bool IsPipe(const SharedFile& open) { return open != nullptr && open->file().kind == FileKind::kPipe; }

}  // namespace

void SetStandardBuffers() {
  std::setvbuf(stdin, stdin_buffer.data(), _IOFBF, stdin_buffer.size());
  std::setvbuf(stdout, stdout_buffer.data(), _IOFBF, stdout_buffer.size());
}

void FlushStreams() {
  FlushOwnBuffers();
  FlushFileBuffers();
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == kClosed || !MayFlush(file)) continue;
    if (IsFailing() && IsInOwnFunction(*file)) continue;
    // Flushing one that is being read would drop what was pushed back.
    if (file->_IO_write_ptr > file->_IO_write_base || (file->_mode > 0 && __fpending(file) > 0)) fflush_unlocked(file);
  }
  FlushMappings();
  SendText();
}

void FlushStdoutOfTest() {
  if (!IsWithinTest() || stdout->_IO_write_ptr <= stdout->_IO_write_base || IsInUse(*stdout)) return;
  const auto& open = FileOf(stdout->_fileno);
  if (open == nullptr || open->file().kind != FileKind::kText || open->file().stream != abi::Stream::kStdout) return;
  if (MayFlush(stdout)) fflush_unlocked(stdout);
}

void UnbufferOwnFiles() {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == kClosed || !task.heap.Owns(AddressOf(file))) continue;
    if (__fwritable(file) != 0) std::setvbuf(file, nullptr, _IONBF, 0);
    if (HidesParentsDescriptor(file->_fileno)) file->_fileno = kChildsDescriptor;
  }
}

bool IsOfStream(int descriptor) {
  for (const std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == descriptor) return true;
  }
  return false;
}

const std::FILE* StreamOn(Moment opened) {
  const std::FILE* file = _IO_list_all;
  while (file != nullptr && OpenFileOf(*file) != opened) file = file->_chain;
  return file;
}

void ForgetCachedPosition(Moment opened) {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (OpenFileOf(*file) == opened) file->_offset = -1;
  }
}

std::array<const std::ios*, 8> StandardStreams() {
  const auto ios_of = [](const auto* stream) -> const std::ios* {
    if (stream == nullptr || *reinterpret_cast<const Address*>(stream) == 0) return nullptr;
    return static_cast<const std::ios*>(static_cast<const std::ios_base*>(stream));
  };
  return {ios_of(&standard_input), ios_of(&standard_output), ios_of(&standard_error), ios_of(&standard_log),
          ios_of(&wide_input),     ios_of(&wide_output),     ios_of(&wide_error),     ios_of(&wide_log)};
}

void RemoveStreams(RangeSet& kept) {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    GiveOwnBuffer(*file);
    _IO_doallocbuf(file);  // Or each child that used the file would leak a buffer.
    kept.Remove(Allocation(file));
    kept.Remove(Between(file->_IO_buf_base, file->_IO_buf_end));
    // ungetc's buffer is one of these two, and the other lies within the main buffer.
    kept.Remove(Between(file->_IO_save_base, file->_IO_save_end));
    kept.Remove(Between(file->_IO_read_base, file->_IO_read_end));
    if (file->_mode <= 0) continue;
    const auto* wide = &WideDataOf(*file);
    kept.Remove(Between(wide->buffer_begin, wide->buffer_end));
    kept.Remove(Between(wide->save_begin, wide->save_end));
    kept.Remove(Between(wide->read_begin, wide->read_end));
  }
  for (const std::ios* stream : StandardStreams()) {
    if (stream != nullptr) RemoveExtensions(*stream, kept);
  }
  for (const std::filebuf* buffer : StandardFileBuffers()) {
    kept.Remove(Allocation(buffer->_M_ext_buf));
    kept.Remove(Allocation(buffer->_M_buf));
  }
}

PrivateVector<ReadPosition> ReadPositions() {
  PrivateVector<ReadPosition> positions;
  const auto add = [&](const std::FILE& file, auto* const& next) {
    if (next == nullptr) return;
    const bool is_drained = file._fileno >= 0 && file._mode <= 0 && file._IO_read_ptr == file._IO_read_end;
    positions.push_back(
        {OpenFileOf(file), reinterpret_cast<const Address*>(&next), AddressOf(next), is_drained ? &file : nullptr});
  };
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == kClosed || __freadable(file) == 0 || (file->_flags & kWriting) != 0) continue;
    add(*file, file->_IO_read_ptr);
    if (file->_mode > 0) add(*file, WideDataOf(*file).read_position);
  }
  for (const std::filebuf* buffer : StandardFileBuffers()) {
    if ((buffer->_M_mode & std::ios::in) != 0) add(*buffer->_M_file._M_cfile, buffer->_M_in_cur);
  }
  return positions;
}

void NoteMovesInBuffers() {
  if (task.is_root()) return;
  for (const ReadPosition& at_fork : task.origin->read_positions) {
    if (at_fork.drained != nullptr && (at_fork.drained->_flags & kWriting) != 0) continue;
    // Closing a FILE clears its pointers, and it was looked at just before.
    if (*at_fork.place == at_fork.value || *at_fork.place == 0) continue;
    NoteMoveByReader(at_fork.opened);
    const SharedFile open = FileOpenedAt(at_fork.opened);
    if (IsPipe(open) && at_fork.drained == nullptr) NoteTookReadAhead(open->file());
  }
}

void DropWhatWasReadAhead(Moment opened) {
  // No seek could bring a pipe's bytes back.
  if (const SharedFile open = FileOpenedAt(opened); IsPipe(open) && HasPositionIn(open->file())) return;
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (OpenFileOf(*file) != opened) continue;
    __fpurge(file);
    file->_IO_read_base = file->_IO_read_ptr = file->_IO_read_end = file->_IO_buf_base;
    file->_flags &= ~_IO_EOF_SEEN;
    file->_offset = -1;
  }
  for (std::filebuf* buffer : StandardFileBuffers()) {
    if (OpenFileOf(*buffer->_M_file._M_cfile) == opened) buffer->_M_in_cur = buffer->_M_in_end;
  }
}

extern "C" {

[[gnu::weak]] int __real_fclose(std::FILE* file);
int __wrap_fclose(std::FILE* file) {
  NoteMovesInBuffers();
  ForgetMemoryStream(file);
  return __real_fclose(file);
}

// freopen keeps the stream's number. A child's must stay unused, so the stream is first given one of this task's.
#define REOPENS(name)                                                                          \
  [[gnu::weak]] std::FILE* __real_##name(const char* path, const char* mode, std::FILE* file); \
  std::FILE* __wrap_##name(const char* path, const char* mode, std::FILE* file) {              \
    NoteMovesInBuffers();                                                                      \
    if (IsChildsDescriptor(file->_fileno))                                                     \
      file->_fileno = std::max<int>(AddDescriptor({FindFile("/dev/null"), O_RDWR}), kClosed);  \
    return __real_##name(path, mode, file);                                                    \
  }
REOPENS(freopen)
REOPENS(freopen64)

}  // extern "C"
}  // namespace tine::guest
