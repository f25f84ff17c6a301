// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/stream_conflicts.h"

#include <fstream>

#include "toolchain/guest/buffered_writers.h"
#include "toolchain/guest/file_buffers.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/namesakes.h"
#include "toolchain/guest/told_positions.h"

namespace tine::guest {
namespace {

Range BlockAt(Address object) { return {object, object + AllocatedBytesAt(object)}; }

constinit Lazy<PrivateSet<const std::FILE*>> memory_streams;

PrivateString Explain(const PrivateString& what) {
  return "both used " + what +
         ", which is ordinary memory: open it in each task, use a FILE or cout, or fork with .keep = tine::only(...)";
}

PrivateString Describe(const std::filebuf& buffer) {
  const std::FILE* file = buffer._M_file._M_cfile;
  if (file == nullptr || OpenedAt(file->_fileno) == Moment{})
    return "one C++ file stream that was not open at the fork";
  return "one C++ stream on " + FileOpenedAt(OpenedAt(file->_fileno))->file().Name();
}

// `descriptor` is -1 if the reader has opened the file itself.
Address NoteReader(Address reader, int descriptor) {
  if (reader == 0) return reader;
  OpenFile* open = FileOf(descriptor < 0 ? LatestDescriptor() : descriptor);
  if (open != nullptr) open->SetReader(reader);
  return reader;
}

Address NoteGzReader(Address reader, int descriptor, const char* mode) {
  if (NoteReader(reader, descriptor) == 0) return 0;
  const bool writes = !std::string_view(mode).contains('r');
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  NoteGzFile(reinterpret_cast<void*>(reader),
             writes ? OpenedAt(descriptor < 0 ? LatestDescriptor() : descriptor) : Moment{});
  return reader;
}

}  // namespace

PrivateString ExplainStreamConflict(bool (*conflicts_in)(Range)) {
  for (const std::filebuf* buffer : FileBuffers()) {
    if (conflicts_in({AddressOf(buffer), AddressOf(buffer) + sizeof(*buffer)}) ||
        (buffer->_M_buf_allocated && conflicts_in(BlockAt(AddressOf(buffer->_M_buf))))) {
      return Explain(Describe(*buffer));
    }
  }
  for (const OpenFile* open : OpenFiles()) {
    if (open->reader() == 0 || !conflicts_in(BlockAt(open->reader()))) continue;
    return Explain((open->file().kind == FileKind::kFolder ? "one DIR on " : "one gzFile on ") + open->file().Name());
  }
  for (const std::FILE* file : *memory_streams) {
    if (!conflicts_in(BlockAt(AddressOf(file)))) continue;
    return "both used one stream from open_memstream, which is ordinary memory, as its text is: open one in each task, "
           "use a file, or fork with .keep = tine::only(...)";
  }
  return {};
}

void ForgetMemoryStream(const std::FILE* file) {
  if (memory_streams.made()) memory_streams->erase(file);
}

// The references are weak so that they draw nothing into a program.
#define MAKES_READER(name, descriptor)                                        \
  extern "C" [[gnu::weak]] Address __real_##name(Address file, Address mode); \
  extern "C" Address __tine_noted_##name(Address file, Address mode) {        \
    return NoteReader(__real_##name(file, mode), descriptor);                 \
  }                                                                           \
  UNLESS_THE_PROGRAMS("__wrap_", "__real_", "__tine_noted_", name);
MAKES_READER(opendir, -1)
MAKES_READER(fdopendir, static_cast<int>(file))

#define MAKES_GZFILE(name, descriptor)                                            \
  extern "C" [[gnu::weak]] Address __real_##name(Address file, const char* mode); \
  extern "C" Address __wrap_##name(Address file, const char* mode) {              \
    const InGzopen scope;                                                         \
    return NoteGzReader(__real_##name(file, mode), descriptor, mode);             \
  }
MAKES_GZFILE(gzopen, -1)
MAKES_GZFILE(gzopen64, -1)
MAKES_GZFILE(gzdopen, static_cast<int>(file))

#define MAKES_MEMORY_STREAM(name)                                                \
  extern "C" [[gnu::weak]] std::FILE* __real_##name(Address text, Address size); \
  extern "C" std::FILE* __wrap_##name(Address text, Address size) {              \
    std::FILE* file = __real_##name(text, size);                                 \
    if (file != nullptr) memory_streams->insert(file);                           \
    return file;                                                                 \
  }
MAKES_MEMORY_STREAM(open_memstream)
MAKES_MEMORY_STREAM(open_wmemstream)

}  // namespace tine::guest
