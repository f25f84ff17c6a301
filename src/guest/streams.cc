// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "guest/streams.h"

#include <stdio_ext.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdio>
#include <fstream>
#include <ostream>

#include "guest/gate.h"
#include "guest/malloc.h"
#include "guest/task.h"
#include "guest/text.h"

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

constinit std::array<char, 1024> stdin_buffer{};
constinit std::array<char, 4096> stdout_buffer{};

struct Listing {
  std::uint32_t depth;   // Of the task that made it.
  StreamParts left_out;  // By the last fork.
};

// Every basic_filebuf, open or not. A wide one differs only in members that are not used here.
constinit Lazy<PrivateMap<std::filebuf*, Listing>> filebufs;
constinit const void* plain_filebuf_vtable = nullptr;

const std::ptrdiff_t* VtableOf(const void* object) { return *static_cast<const std::ptrdiff_t* const*>(object); }

std::filebuf* FilebufHolding(std::__basic_file<char>* file) {
  return reinterpret_cast<std::filebuf*>(AddressOf(file) - offsetof(std::filebuf, _M_file));
}

// One that a child destroyed is still listed in its parent, which may have reused the memory.
bool StillExists(const std::filebuf* buffer) {
  if (VtableOf(buffer) == plain_filebuf_vtable) return true;
  for (const std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file == buffer->_M_file._M_cfile) return true;
  }
  return false;
}

Range Between(const void* begin, const void* end) { return {AddressOf(begin), AddressOf(end)}; }

// Empty unless `object` is on the heap.
Range Allocation(const void* object) {
  return {AddressOf(object), AddressOf(object) + AllocatedBytesAt(AddressOf(object))};
}

// The start of glibc's _IO_wide_data.
struct WideData {
  wchar_t* positions[6];
  wchar_t* buffer_begin;
  wchar_t* buffer_end;
};

// What iword, pword and register_callback have allocated.
void RemoveExtensions(const std::ios_base& stream, RangeSet& kept) {
  if (stream._M_word != stream._M_local_word) kept.Remove(Allocation(stream._M_word));
  for (const auto* callback = stream._M_callbacks; callback != nullptr; callback = callback->_M_next) {
    kept.Remove(Allocation(callback));
  }
}

void OnMade(std::filebuf* buffer) {
  Listing listing = {.depth = task.depth};
  // One that is made in the place of an inherited stream is as private as that was.
  if (task.former_streams.made()) {
    PrivateVector<FormerStream>& former = *task.former_streams;
    if (const auto old = std::ranges::find(former, AddressOf(buffer), &FormerStream::filebuf); old != former.end()) {
      listing = {.depth = 0, .left_out = old->parts};
      former.erase(old);
    }
  }
  filebufs->emplace(buffer, listing);
}

void OnDestroyed(std::filebuf* buffer) {
  const auto entry = filebufs->extract(buffer);
  if (entry && entry.mapped().depth < task.depth && task.origin->keeps_heap) {
    task.former_streams->push_back({AddressOf(buffer), entry.mapped().left_out});
  }
}

}  // namespace

void SetStandardBuffers() {
  std::setvbuf(stdin, stdin_buffer.data(), _IOFBF, stdin_buffer.size());
  std::setvbuf(stdout, stdout_buffer.data(), _IOFBF, stdout_buffer.size());
}

void FlushStreams() {
  if (filebufs.made()) {
    for (const auto& [buffer, listing] : *filebufs) {
      if (buffer->pptr() > buffer->pbase() && StillExists(buffer)) buffer->pubsync();
    }
  }
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    const bool wide = file->_mode > 0;
    if (file->_fileno != kClosed && (wide || file->_IO_write_ptr > file->_IO_write_base)) fflush_unlocked(file);
  }
  SendText();
}

void UnbufferOwnFiles() {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno >= 0 && __fwritable(file) != 0 && task.heap.Owns(AddressOf(file))) {
      std::setvbuf(file, nullptr, _IONBF, 0);
    }
  }
}

void RemoveStreams(RangeSet& kept) {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    _IO_doallocbuf(file);  // Or each child that used the file would leak a buffer.
    kept.Remove(Allocation(file));
    kept.Remove(Between(file->_IO_buf_base, file->_IO_buf_end));
    // ungetc's buffer is one of these two, and the other lies within the main buffer.
    kept.Remove(Between(file->_IO_save_base, file->_IO_save_end));
    kept.Remove(Between(file->_IO_read_base, file->_IO_read_end));
    if (file->_mode <= 0) continue;
    const auto* wide = reinterpret_cast<const WideData*>(file->_wide_data);
    kept.Remove(Between(wide->buffer_begin, wide->buffer_end));
  }
  const auto remove_extensions = [&](const auto* stream) {
    if (stream != nullptr && VtableOf(stream) != nullptr) RemoveExtensions(*stream, kept);
  };
  remove_extensions(&standard_input);
  remove_extensions(&wide_input);
  std::ranges::for_each(std::array{&standard_output, &standard_error, &standard_log}, remove_extensions);
  std::ranges::for_each(std::array{&wide_output, &wide_error, &wide_log}, remove_extensions);
  if (!filebufs.made()) return;
  std::erase_if(*filebufs, [](const auto& entry) { return !StillExists(entry.first); });
  for (auto& [buffer, listing] : *filebufs) {
    listing.left_out = PartsOfStream(buffer);
    for (const Range part : listing.left_out) kept.Remove(part);
    if (const Range ios = listing.left_out[kIosPart]; !ios.empty()) {
      RemoveExtensions(*reinterpret_cast<const std::ios_base*>(ios.begin), kept);
    }
    kept.Remove(Allocation(buffer->_M_ext_buf));
    const Address bytes = AddressOf(buffer->_M_buf);
    if (bytes == 0 || !buffer->is_open()) continue;  // Once closed, a buffer is the program's again.
    kept.Remove({bytes, bytes + (buffer->_M_buf_allocated ? AllocatedBytesAt(bytes) : buffer->_M_buf_size)});
  }
}

void ReplaceStream(const FormerStream& stream, std::span<const char> bytes) {
  auto* buffer = reinterpret_cast<std::filebuf*>(stream.filebuf);
  if (!filebufs->contains(buffer)) return;
  OnDestroyed(buffer);
  for (const Range part : stream.parts) {
    std::ranges::copy(bytes.first(part.size()), reinterpret_cast<char*>(part.begin));
    bytes = bytes.subspan(part.size());
  }
}

extern "C" {

// __basic_file's constructor, which every basic_filebuf calls unless it is being moved to.
void __real__ZNSt12__basic_fileIcEC1EP15pthread_mutex_t(std::__basic_file<char>* file, void* lock);
void __wrap__ZNSt12__basic_fileIcEC1EP15pthread_mutex_t(std::__basic_file<char>* file, void* lock) {
  __real__ZNSt12__basic_fileIcEC1EP15pthread_mutex_t(file, lock);
  if (plain_filebuf_vtable == nullptr) plain_filebuf_vtable = VtableOf(FilebufHolding(file));
  OnMade(FilebufHolding(file));
}

// basic_filebuf's move constructor.
void __real__ZNSt13basic_filebufIcSt11char_traitsIcEEC1EOS2_(std::filebuf* buffer, std::filebuf* from);
void __wrap__ZNSt13basic_filebufIcSt11char_traitsIcEEC1EOS2_(std::filebuf* buffer, std::filebuf* from) {
  __real__ZNSt13basic_filebufIcSt11char_traitsIcEEC1EOS2_(buffer, from);
  OnMade(buffer);
}

// __basic_file::open. It catches those that a joined child made, and those of the program's own classes.
void* __real__ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei(std::__basic_file<char>* file, const char* path,
                                                               int mode, int permissions);
void* __wrap__ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei(std::__basic_file<char>* file, const char* path,
                                                               int mode, int permissions) {
  OnMade(FilebufHolding(file));
  return __real__ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei(file, path, mode, permissions);
}

// __basic_file's destructor.
void __real__ZNSt12__basic_fileIcED1Ev(std::__basic_file<char>* file);
void __wrap__ZNSt12__basic_fileIcED1Ev(std::__basic_file<char>* file) {
  OnDestroyed(FilebufHolding(file));
  __real__ZNSt12__basic_fileIcED1Ev(file);
}

}  // extern "C"
}  // namespace tine::guest
