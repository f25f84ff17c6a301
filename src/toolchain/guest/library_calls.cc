// The C library's functions that allocate for its own variables, or as they backtrack.
#include <cstdint>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/library_objects.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/namesakes.h"

using Word = std::uintptr_t;

// They all take at most six integers or pointers. The reference is weak so that it draws nothing into a program.
#define RUNS_WITHIN(Scope, name)                                                         \
  extern "C" [[gnu::weak]] Word __real_##name(Word, Word, Word, Word, Word, Word);       \
  extern "C" Word __tine_scoped_##name(Word a, Word b, Word c, Word d, Word e, Word f) { \
    const tine::guest::Scope scope;                                                      \
    return __real_##name(a, b, c, d, e, f);                                              \
  }                                                                                      \
  UNLESS_THE_PROGRAMS("__wrap_", "__real_", "__tine_scoped_", name);

#define KEEPS_WHAT_IT_ALLOCATES(name) RUNS_WITHIN(LibraryObjects::Scope, name)
KEEPS_WHAT_IT_ALLOCATES(setenv)
KEEPS_WHAT_IT_ALLOCATES(putenv)
KEEPS_WHAT_IT_ALLOCATES(tzset)
KEEPS_WHAT_IT_ALLOCATES(__tzset)
KEEPS_WHAT_IT_ALLOCATES(__tz_convert)
KEEPS_WHAT_IT_ALLOCATES(setlocale)
KEEPS_WHAT_IT_ALLOCATES(textdomain)
KEEPS_WHAT_IT_ALLOCATES(bindtextdomain)
KEEPS_WHAT_IT_ALLOCATES(bind_textdomain_codeset)
KEEPS_WHAT_IT_ALLOCATES(strerror_l)
KEEPS_WHAT_IT_ALLOCATES(__strerror_l)
KEEPS_WHAT_IT_ALLOCATES(strsignal)
KEEPS_WHAT_IT_ALLOCATES(fmemopen)
KEEPS_WHAT_IT_ALLOCATES(_nl_find_locale)
KEEPS_WHAT_IT_ALLOCATES(__gconv_find_transform)
KEEPS_WHAT_IT_ALLOCATES(_nl_find_domain)
KEEPS_WHAT_IT_ALLOCATES(dlsym)
KEEPS_WHAT_IT_ALLOCATES(dlerror)

extern "C" [[gnu::weak]] void* __real_dlopen(const char* file, int flags);
extern "C" void* __tine_scoped_dlopen(const char* file, int flags) {
  const tine::guest::LibraryObjects::Scope scope;
  if (file != nullptr) {
    tine::guest::Warn(
        tine::guest::PrivateString("dlopen cannot load the shared library ") + file +
        ": link its code into the program, as a static archive or, for DPI code, by giving its sources to verilator");
  }
  return __real_dlopen(file, flags);
}
UNLESS_THE_PROGRAMS("__wrap_", "__real_", "__tine_scoped_", dlopen);

#define BACKTRACKS(name) RUNS_WITHIN(CountedAllocations, name)
BACKTRACKS(fnmatch)
BACKTRACKS(re_compile_pattern)
BACKTRACKS(re_match)
BACKTRACKS(re_search)
