// A gzFile that is being read is a position in a file, with what was read ahead. Like a FILE's, that is each task's
// own, so all that zlib allocates for one is left out of merges. Each function has a line in link_flags.txt.
#include <cstdint>
#include <optional>
#include <string_view>

#include "toolchain/guest/library_objects.h"

using Word = std::uintptr_t;
using tine::guest::LibraryObjects;

// The references are weak so that they draw nothing into a program.
#define OPENS(name)                                                                            \
  extern "C" [[gnu::weak]] void* __real_##name(Word file, const char* mode);                   \
  extern "C" void* __wrap_##name(Word file, const char* mode) {                                \
    std::optional<LibraryObjects::Scope> scope;                                                \
    if (std::string_view(mode).find_first_of("wa") == std::string_view::npos) scope.emplace(); \
    return __real_##name(file, mode);                                                          \
  }

// These allocate nothing for a file that is being written.
#define READS(name)                                                    \
  extern "C" [[gnu::weak]] Word __real_##name(Word, Word, Word, Word); \
  extern "C" Word __wrap_##name(Word a, Word b, Word c, Word d) {      \
    const LibraryObjects::Scope scope;                                 \
    return __real_##name(a, b, c, d);                                  \
  }

OPENS(gzopen)
OPENS(gzopen64)
OPENS(gzdopen)
READS(gzread)
READS(gzfread)
READS(gzgets)
READS(gzgetc)
READS(gzgetc_)
READS(gzungetc)
READS(gzdirect)
