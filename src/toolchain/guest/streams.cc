// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/streams.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdio>
#include <fstream>
#include <ostream>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/own_buffers.h"
#include "toolchain/guest/stream_buffers.h"
#include "toolchain/guest/task.h"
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
[[gnu::weak]] extern const void* const narrow_filebuf_vtable[] asm("_ZTVSt13basic_filebufIcSt11char_traitsIcEE");

namespace tine::guest {
namespace {

constexpr int kClosed = -1;  // A stream from fmemopen or fopencookie has -2.

constinit std::array<char, 1024> stdin_buffer{};
constinit std::array<char, 4096> stdout_buffer{};

struct Listing {
  std::uint32_t depth;   // Of the task that made it.
  StreamParts left_out;  // By the last fork.
  Moment opened;         // Or made.
  Moment emptied;        // When an open last failed, or a join last closed it.
};

// Every basic_filebuf, open or not. A wide one differs only in members that are not used here.
constinit Lazy<PrivateMap<std::filebuf*, Listing>> filebufs;
constinit const void* plain_filebuf_vtable = nullptr;

// A filebuf asks its FILE only for the descriptor. Being constant, this one is the same in every task.
constexpr int kIsFile = 0x2000;  // glibc's _IO_IS_FILEBUF.
constexpr std::FILE kChildsFile = {._flags = kIsFile, ._fileno = kChildsDescriptor};

const std::ptrdiff_t* VtableOf(const void* object) { return *static_cast<const std::ptrdiff_t* const*>(object); }

std::filebuf* FilebufHolding(std::__basic_file<char>* file) {
  return reinterpret_cast<std::filebuf*>(AddressOf(file) - offsetof(std::filebuf, _M_file));
}

bool IsOpen(const std::FILE* wanted) {
  for (const std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file == wanted) return true;
  }
  return false;
}

// Of one that this task inherited, whose memory it cannot have reused. It is in no list if it came with a join.
bool IsStillOpen(const std::FILE* file) { return IsOpen(file) || (file != &kChildsFile && file->_fileno != kClosed); }

bool HasVtable(Address object) {
  return IsVariable(object) && Constants().Contains(*reinterpret_cast<const Address*>(object));
}

// What holds of any plain filebuf between calls, narrow or wide.
bool IsConsistent(const std::filebuf& buffer) {
  const Address file = AddressOf(buffer._M_file._M_cfile), begin = AddressOf(buffer._M_buf);
  if (file != 0 && file != AddressOf(&kChildsFile) && AllocatedBytesAt(file) == 0) return false;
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

// The memory of one that is listed may have been reused, with no destructor or after a child destroyed it.
bool StillExists(const std::filebuf* buffer) {
  if (VtableOf(buffer) == plain_filebuf_vtable) return IsConsistent(*buffer);
  const std::FILE* file = buffer->_M_file._M_cfile;
  return HasVtable(AddressOf(buffer)) && (file == &kChildsFile || IsOpen(file));
}

std::filebuf* FilebufAt(Address address) { return reinterpret_cast<std::filebuf*>(address); }

// One of another class is hard to know once it is closed, and closing it is no reason to merge it.
// Where one was destroyed, the bytes are the program's again.
bool IsSound(Address filebuf) {
  const std::filebuf* buffer = FilebufAt(filebuf);
  if (!filebufs->contains(FilebufAt(filebuf))) return false;
  return VtableOf(buffer) == plain_filebuf_vtable ? IsConsistent(*buffer) : HasVtable(filebuf);
}

constexpr ClaimKind kFileStream = {IsSound, [](Address filebuf) { filebufs->erase(FilebufAt(filebuf)); }};

StreamFile Describe(const std::filebuf* buffer, Address ios) {
  const std::uint32_t state = ios == 0 ? 0 : reinterpret_cast<const std::ios_base*>(ios)->_M_streambuf_state;
  return {AddressOf(buffer), ios, buffer->_M_file._M_cfile, static_cast<std::uint32_t>(buffer->_M_mode), state};
}

const StreamFile* Find(std::span<const StreamFile> streams, Address filebuf) {
  const auto found = std::ranges::lower_bound(streams, filebuf, {}, &StreamFile::filebuf);
  return found != streams.end() && found->filebuf == filebuf ? &*found : nullptr;
}

// Lets go of its file without closing it, and is left closed or on kChildsFile. It does not call the library, which
// would then be linked into every program.
void Detach(std::filebuf& buffer, bool open, std::uint32_t mode) {
  buffer._M_file._M_cfile = open ? const_cast<std::FILE*>(&kChildsFile) : nullptr;
  buffer._M_file._M_cfile_created = false;
  buffer._M_mode = static_cast<std::ios::openmode>(open ? mode : 0);
  buffer._M_reading = buffer._M_writing = buffer._M_pback_init = false;
  buffer._M_ext_next = buffer._M_ext_end = buffer._M_ext_buf;
  buffer._M_in_beg = buffer._M_in_cur = buffer._M_in_end = buffer._M_buf;
  buffer._M_out_beg = buffer._M_out_cur = buffer._M_out_end = nullptr;
  if (open && buffer._M_buf == nullptr) buffer._M_buf_size = 0;  // Unbuffered, until it is opened again.
}

// A stream that the child made may have taken an inherited one's file. The parent can go on writing there, if the other
// stream is gone. But what the child read is not in the parent's buffer, and two streams cannot own one file.
void DetachIfInherited(std::filebuf& buffer, std::span<const StreamFile> at_fork) {
  const std::FILE* file = buffer._M_file._M_cfile;
  if (file == nullptr || !buffer._M_file._M_cfile_created || task.heap.Owns(AddressOf(file))) return;
  const auto former = std::ranges::find(at_fork, file, &StreamFile::file);
  if (former == at_fork.end()) return;
  const bool is_shared = filebufs->contains(reinterpret_cast<std::filebuf*>(former->filebuf));
  if (!is_shared && (buffer._M_mode & std::ios::in) == 0) return;
  buffer._M_buf = buffer._M_ext_buf = nullptr;
  buffer._M_buf_allocated = false;
  buffer._M_ext_buf_size = 0;
  Detach(buffer, true, buffer._M_mode);
}

// Children of a later fork may each open it, as those of the first did.
void CloseIfAChilds(std::filebuf& buffer) {
  if (buffer._M_file._M_cfile == &kChildsFile) Detach(buffer, false, 0);
}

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

bool Claim(const std::filebuf* buffer, StreamParts& parts, RangeSet& kept, Claims& claims) {
  if (!StillExists(buffer)) return false;
  parts = PartsOfStream(buffer);
  const std::array handles = {AddressOf(buffer),
                              parts[0].begin,
                              parts[1].begin,
                              parts[2].begin,
                              AddressOf(&buffer->_M_state_cur),
                              AddressOf(&buffer->_M_state_last)};
  return claims.Add(kFileStream, AddressOf(buffer), parts, handles, kept);
}

void OnMade(std::filebuf* buffer) {
  NoteLibraryUse(AddressOf(buffer));
  Listing listing = {.depth = task.depth};
  // One that is made in the place of an inherited stream is as private as that was.
  if (task.former_streams.made()) {
    PrivateVector<FormerStream>& former = *task.former_streams;
    if (const auto old = std::ranges::find(former, AddressOf(buffer), &FormerStream::filebuf); old != former.end()) {
      listing = {.depth = 0, .left_out = old->parts};
      former.erase(old);
    }
  }
  filebufs->emplace(buffer, listing).first->second.opened = NextMoment();
}

void OnDestroyed(std::filebuf* buffer) {
  NoteLibraryUse(AddressOf(buffer));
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
  FlushOwnBuffers();
  if (filebufs.made()) {
    for (const auto& [buffer, listing] : *filebufs) {
      if (buffer->pptr() > buffer->pbase() && StillExists(buffer)) buffer->pubsync();
    }
  }
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == kClosed) continue;
    // Flushing one that is being read would drop what was pushed back.
    if (file->_IO_write_ptr > file->_IO_write_base || (file->_mode > 0 && __fpending(file) > 0)) fflush_unlocked(file);
  }
  FlushMappings();
  SendText();
}

void UnbufferOwnFiles() {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == kClosed || !task.heap.Owns(AddressOf(file))) continue;
    if (__fwritable(file) != 0) std::setvbuf(file, nullptr, _IONBF, 0);
    if (HidesParentsDescriptor(file->_fileno)) file->_fileno = kChildsDescriptor;
  }
}

void ForgetStandardPositions() {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == STDOUT_FILENO || file->_fileno == STDERR_FILENO) file->_offset = -1;
  }
}

bool HasStream(int descriptor) {
  for (const std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    if (file->_fileno == descriptor) return true;
  }
  return false;
}

std::uint64_t DigestOfReadPositions() {
  std::uint64_t digest = 0;
  const auto add = [&](const void* position) { digest = Scramble(digest + AddressOf(position)); };
  for (const std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    add(file->_IO_read_ptr);
    if (file->_mode > 0) add(reinterpret_cast<const WideData*>(file->_wide_data)->read_position);
  }
  if (!filebufs.made()) return digest;
  for (const auto& [buffer, listing] : *filebufs) add(buffer->gptr());
  return digest;
}

std::array<const std::ios*, 8> StandardStreams() {
  const auto ios_of = [](const auto* stream) -> const std::ios* {
    if (stream == nullptr || VtableOf(stream) == nullptr) return nullptr;
    return static_cast<const std::ios*>(static_cast<const std::ios_base*>(stream));
  };
  return {ios_of(&standard_input), ios_of(&standard_output), ios_of(&standard_error), ios_of(&standard_log),
          ios_of(&wide_input),     ios_of(&wide_output),     ios_of(&wide_error),     ios_of(&wide_log)};
}

PrivateVector<std::pair<Address, const std::ios*>> ForkedFileStreams() {
  PrivateVector<std::pair<Address, const std::ios*>> streams;
  if (!filebufs.made()) return streams;
  for (const auto& [buffer, listing] : *filebufs) {
    const Range ios = listing.left_out[kIosPart];
    if (ios.empty() || !StillExists(buffer)) continue;
    streams.emplace_back(AddressOf(buffer), reinterpret_cast<const std::ios*>(ios.begin));
  }
  return streams;
}

bool IsForkedFileStream(Address filebuf) { return filebufs->contains(reinterpret_cast<std::filebuf*>(filebuf)); }

PrivateVector<StreamFile> RemoveStreams(RangeSet& kept, Claims& claims) {
  for (std::FILE* file = _IO_list_all; file != nullptr; file = file->_chain) {
    GiveOwnBuffer(*file);
    _IO_doallocbuf(file);  // Or each child that used the file would leak a buffer.
    kept.Remove(Allocation(file));
    kept.Remove(Between(file->_IO_buf_base, file->_IO_buf_end));
    // ungetc's buffer is one of these two, and the other lies within the main buffer.
    kept.Remove(Between(file->_IO_save_base, file->_IO_save_end));
    kept.Remove(Between(file->_IO_read_base, file->_IO_read_end));
    if (file->_mode <= 0) continue;
    const auto* wide = reinterpret_cast<const WideData*>(file->_wide_data);
    kept.Remove(Between(wide->buffer_begin, wide->buffer_end));
    kept.Remove(Between(wide->save_begin, wide->save_end));
    kept.Remove(Between(wide->read_begin, wide->read_end));
  }
  for (const std::ios* stream : StandardStreams()) {
    if (stream != nullptr) RemoveExtensions(*stream, kept);
  }
  PrivateVector<StreamFile> streams;
  if (!filebufs.made()) return streams;
  for (auto entry = filebufs->begin(); entry != filebufs->end();) {
    auto& [buffer, listing] = *entry;
    entry = Claim(buffer, listing.left_out, kept, claims) ? std::next(entry) : filebufs->erase(entry);
  }
  for (const auto& [buffer, listing] : *filebufs) {
    if (const Range ios = listing.left_out[kIosPart]; !ios.empty()) {
      RemoveExtensions(*reinterpret_cast<const std::ios_base*>(ios.begin), kept);
    }
    // One that a joined child opened is not in the C library's list.
    if (const std::FILE* file = buffer->_M_file._M_cfile; file != nullptr && buffer->_M_file._M_cfile_created) {
      kept.Remove(Allocation(file));
      kept.Remove(Between(file->_IO_buf_base, file->_IO_buf_end));
    }
    kept.Remove(Allocation(buffer->_M_ext_buf));
    GiveOwnBuffer(*buffer);
    if (buffer->_M_buf_allocated) kept.Remove(Allocation(buffer->_M_buf));
    streams.push_back(Describe(buffer, listing.left_out[kIosPart].begin));
  }
  return streams;
}

PrivateVector<StreamFile> ChangedStreams(std::span<const StreamFile> at_fork, Moment forked) {
  PrivateVector<StreamFile> changed;
  if (!filebufs.made()) return changed;
  for (const auto& [buffer, listing] : *filebufs) {
    const StreamFile* before = Find(at_fork, AddressOf(buffer));
    if (before == nullptr) {
      if (!task.Keeps(AddressOf(buffer)) || !StillExists(buffer)) continue;
      DetachIfInherited(*buffer, at_fork);
      changed.push_back(Describe(buffer, 0));
      continue;
    }
    const StreamFile now = Describe(buffer, before->ios);
    const bool has_other_file = now.file != nullptr && now.file != before->file;
    const bool has_other_state = before->file == nullptr && now.state != before->state;
    // Its file has moved to another stream, or the child's last open of it failed.
    const bool was_emptied = now.file == nullptr && before->file != nullptr &&
                             (IsStillOpen(before->file) || listing.emptied > std::max(forked, listing.opened));
    if (has_other_file || has_other_state || was_emptied) changed.push_back(now);
  }
  return changed;
}

void AdoptStream(const StreamFile& changed, std::span<const StreamFile> at_fork, Moment forked) {
  auto* buffer = reinterpret_cast<std::filebuf*>(changed.filebuf);
  const StreamFile* before = Find(at_fork, changed.filebuf);
  // This task may never have made one itself.
  if (plain_filebuf_vtable == nullptr && VtableOf(buffer) == static_cast<const void*>(narrow_filebuf_vtable + 2))
    plain_filebuf_vtable = VtableOf(buffer);
  if (before == nullptr) return OnMade(buffer);
  const auto entry = filebufs->find(buffer);
  if (entry == filebufs->end() || entry->second.opened > forked) return;
  if (!IsSound(changed.filebuf)) return;  // A later child has destroyed it, and that is merged already.
  std::FILE* const file = buffer->_M_file._M_cfile;
  if (file != before->file && file != &kChildsFile && entry->second.emptied < forked) return;
  if (file != nullptr && buffer->_M_file._M_cfile_created) std::fclose(file);
  Detach(*buffer, changed.file != nullptr, changed.mode);
  if (changed.file == nullptr) entry->second.emptied = NextMoment();
  if (changed.ios == 0) return;
  reinterpret_cast<std::ios_base*>(changed.ios)->_M_streambuf_state = static_cast<std::ios::iostate>(changed.state);
}

void ListLateWrites(const StreamFile& changed, std::span<const StreamFile> at_fork,
                    PrivateVector<abi::LateWrite>& writes) {
  if (Find(at_fork, changed.filebuf) == nullptr) return;
  const auto add = [&](const auto* object) {
    writes.push_back({abi::LateWrite::kUnknown, Between(object, object + 1)});
  };
  add(FilebufAt(changed.filebuf));
  if (changed.ios != 0) add(&reinterpret_cast<const std::ios_base*>(changed.ios)->_M_streambuf_state);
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

// freopen keeps the stream's number. A child's must stay unused, so the stream is first given one of this task's.
#define REOPENS(name)                                                                          \
  [[gnu::weak]] std::FILE* __real_##name(const char* path, const char* mode, std::FILE* file); \
  std::FILE* __wrap_##name(const char* path, const char* mode, std::FILE* file) {              \
    if (IsChildsDescriptor(file->_fileno))                                                     \
      file->_fileno = std::max<int>(AddDescriptor({FindFile("/dev/null"), O_RDWR}), kClosed);  \
    return __real_##name(path, mode, file);                                                    \
  }
REOPENS(freopen)
REOPENS(freopen64)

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
  std::filebuf* buffer = FilebufHolding(file);
  OnMade(buffer);
  if (buffer->_M_buf_size == 0) buffer->_M_buf_size = BUFSIZ;
  const bool has_been_forked = !filebufs->at(buffer).left_out[0].empty();
  if (has_been_forked && !buffer->_M_buf_allocated) buffer->_M_buf = nullptr;  // See stream_buffers.h.
  void* opened = __real__ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei(file, path, mode, permissions);
  if (opened == nullptr) filebufs->at(buffer).emptied = NextMoment();
  return opened;
}

// basic_filebuf::open, narrow and wide.
#define OPENS(name)                                                                    \
  [[gnu::weak]] void* __real_##name(std::filebuf* buffer, const char* path, int mode); \
  void* __wrap_##name(std::filebuf* buffer, const char* path, int mode) {              \
    CloseIfAChilds(*buffer);                                                           \
    return __real_##name(buffer, path, mode);                                          \
  }
OPENS(_ZNSt13basic_filebufIcSt11char_traitsIcEE4openEPKcSt13_Ios_Openmode)
OPENS(_ZNSt13basic_filebufIwSt11char_traitsIwEE4openEPKcSt13_Ios_Openmode)

// __basic_file's destructor.
void __real__ZNSt12__basic_fileIcED1Ev(std::__basic_file<char>* file);
void __wrap__ZNSt12__basic_fileIcED1Ev(std::__basic_file<char>* file) {
  OnDestroyed(FilebufHolding(file));
  __real__ZNSt12__basic_fileIcED1Ev(file);
}

}  // extern "C"
}  // namespace tine::guest
