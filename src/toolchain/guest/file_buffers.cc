// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/file_buffers.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <fstream>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/wrap.h"

[[gnu::weak]] extern const char narrow_filebuf_vtable[] asm("_ZTVSt13basic_filebufIcSt11char_traitsIcEE");
[[gnu::weak]] extern const char wide_filebuf_vtable[] asm("_ZTVSt13basic_filebufIwSt11char_traitsIwEE");

namespace tine::guest {
namespace {

constinit Lazy<PrivateSet<std::filebuf*>> filebufs;

std::filebuf* FilebufHolding(std::__basic_file<char>* file) {
  return reinterpret_cast<std::filebuf*>(AddressOf(file) - offsetof(std::filebuf, _M_file));
}

bool HasVtable(Address object) {
  return IsVariable(object) && Constants().Contains(*reinterpret_cast<const Address*>(object));
}

// What holds of any plain filebuf between calls, narrow or wide.
bool IsConsistent(const std::filebuf& buffer) {
  const Address file = AddressOf(buffer._M_file._M_cfile), begin = AddressOf(buffer._M_buf);
  if (file != 0 && AllocatedBytesAt(file) == 0) return false;
  if (buffer._M_buf_allocated && AllocatedBytesAt(begin) < buffer._M_buf_size) return false;
  if (buffer._M_ext_buf != nullptr && buffer._M_ext_buf_size <= 0) return false;
  if (buffer.pptr() != nullptr && (file == 0 || buffer.pbase() == nullptr)) return false;
  const auto byte = [](const bool& flag) { return *reinterpret_cast<const unsigned char*>(&flag); };
  if (byte(buffer._M_reading) + byte(buffer._M_writing) > 1 || byte(buffer._M_buf_allocated) > 1) return false;
  if (const void* facet = buffer._M_codecvt; facet != nullptr && !HasVtable(AddressOf(facet))) return false;
  const auto is_position = [&](const char* position) {
    const Address at = AddressOf(position);  // It may be in the object itself, after a character was put back.
    return at == 0 || (begin != 0 && at - begin <= buffer._M_buf_size * sizeof(wchar_t)) ||
           at - AddressOf(&buffer) < sizeof(buffer);
  };
  return std::ranges::all_of(
      std::array{buffer.eback(), buffer.gptr(), buffer.egptr(), buffer.pbase(), buffer.pptr(), buffer.epptr()},
      is_position);
}

bool IsFile(const std::FILE& file) {
  constexpr unsigned kMagic = 0xFBAD;  // glibc's _IO_MAGIC.
  return static_cast<unsigned>(file._flags) >> 16 == kMagic && file._fileno >= 0;
}

// The memory of one that is listed may have been reused with no destructor, and flushing must not store there.
bool StillExists(const std::filebuf* buffer) {
  const Address file = AddressOf(buffer->_M_file._M_cfile);
  const Address vtable = *reinterpret_cast<const Address*>(buffer) - 2 * sizeof(void*);
  if (!HasVtable(AddressOf(buffer))) return false;
  if (vtable == AddressOf(narrow_filebuf_vtable) || vtable == AddressOf(wide_filebuf_vtable)) {
    return IsConsistent(*buffer);
  }
  return (LibraryData().Contains(file) || AllocatedBytesAt(file) != 0) && IsFile(*buffer->_M_file._M_cfile);
}

void NoteExistence(std::filebuf* buffer, bool exists) {
  if (exists ? !filebufs->insert(buffer).second : filebufs->erase(buffer) == 0) return;
  if (task.is_root() || !task.origin->keeps_heap || !task.Keeps(AddressOf(buffer))) return;
  // What a task both made and destroyed, or the reverse, is nothing to its parent.
  const auto [change, is_new] = task.changed_filebufs->emplace(AddressOf(buffer), exists);
  if (!is_new) task.changed_filebufs->erase(change);
}

}  // namespace

void FlushFileBuffers() {
  if (!filebufs.made()) return;
  for (std::filebuf* buffer : *filebufs) {
    if (MayFlush(buffer) && buffer->pptr() > buffer->pbase() && StillExists(buffer)) buffer->pubsync();
  }
}

PrivateVector<std::filebuf*> FileBuffers() {
  PrivateVector<std::filebuf*> all;
  if (filebufs.made()) std::ranges::copy_if(*filebufs, std::back_inserter(all), StillExists);
  return all;
}

PrivateVector<FileBufferChange> FileBufferChanges() {
  PrivateVector<FileBufferChange> changes;
  if (!task.changed_filebufs.made()) return changes;
  for (const auto& [filebuf, exists] : *task.changed_filebufs) changes.push_back({filebuf, exists ? 1U : 0U});
  return changes;
}

void AdoptFileBuffer(const FileBufferChange& change) {
  NoteExistence(reinterpret_cast<std::filebuf*>(change.filebuf), change.exists != 0);
}

// __basic_file's constructor, which every basic_filebuf calls unless it is being moved to.
WRAP(void, _ZNSt12__basic_fileIcEC1EP15pthread_mutex_t, std::__basic_file<char>* file, void* lock) {
  __real__ZNSt12__basic_fileIcEC1EP15pthread_mutex_t(file, lock);
  NoteExistence(FilebufHolding(file), true);
}

// basic_filebuf's move constructor.
WRAP(void, _ZNSt13basic_filebufIcSt11char_traitsIcEEC1EOS2_, std::filebuf* buffer, std::filebuf* from) {
  __real__ZNSt13basic_filebufIcSt11char_traitsIcEEC1EOS2_(buffer, from);
  NoteExistence(buffer, true);
}

// The wide one's.
WRAP_IF_LINKED(void, _ZNSt13basic_filebufIwSt11char_traitsIwEEC1EOS2_, std::filebuf* buffer, std::filebuf* from) {
  __real__ZNSt13basic_filebufIwSt11char_traitsIwEEC1EOS2_(buffer, from);
  NoteExistence(buffer, true);
}

// __basic_file::open. It catches those of the program's own classes.
WRAP(void*, _ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei, std::__basic_file<char>* file, const char* path,
     int mode, int permissions) {
  NoteExistence(FilebufHolding(file), true);
  return __real__ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei(file, path, mode, permissions);
}

// __basic_file's destructor.
WRAP(void, _ZNSt12__basic_fileIcED1Ev, std::__basic_file<char>* file) {
  NoteExistence(FilebufHolding(file), false);
  __real__ZNSt12__basic_fileIcED1Ev(file);
}

}  // namespace tine::guest
