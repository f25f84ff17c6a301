// What <filesystem> needs beyond system calls. Each function has a line in link_flags.txt.
#include <unistd.h>

#include <cstdint>
#include <optional>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/library_objects.h"
#include "toolchain/guest/namesakes.h"

namespace tine::guest {
namespace {

using Word = std::uintptr_t;

constinit bool in_iterator = false;

struct InIterator {
  InIterator() { in_iterator = true; }
  ~InIterator() { in_iterator = false; }
};

struct IfTargetExists {
  bool skip, update, overwrite;
};

}  // namespace

extern "C" {

// A DIR is its position, which is each task's own. But a directory_iterator keeps its entry apart from its DIR, in
// memory that is merged, so that DIR must be merged too.
[[gnu::weak]] Word __real_fdopendir(int descriptor);
UNLESS_THE_PROGRAMS("__wrap_", "__real_", "__tine_scoped_", fdopendir);
Word __tine_scoped_fdopendir(int descriptor) {
  std::optional<LibraryObjects::Scope> scope;
  if (!in_iterator) scope.emplace();
  return __real_fdopendir(descriptor);
}

#define OPENS_FOLDERS(name)                                 \
  [[gnu::weak]] Word __real_##name(Word, Word, Word, Word); \
  Word __wrap_##name(Word a, Word b, Word c, Word d) {      \
    const InIterator scope;                                 \
    return __real_##name(a, b, c, d);                       \
  }
OPENS_FOLDERS(_ZNSt10filesystem7__cxx1118directory_iteratorC1ERKNS0_4pathENS_17directory_optionsEPSt10error_code)
OPENS_FOLDERS(_ZNSt10filesystem7__cxx1118directory_iteratorC2ERKNS0_4pathENS_17directory_optionsEPSt10error_code)
OPENS_FOLDERS(
    _ZNSt10filesystem7__cxx1128recursive_directory_iteratorC1ERKNS0_4pathENS_17directory_optionsEPSt10error_code)
OPENS_FOLDERS(
    _ZNSt10filesystem7__cxx1128recursive_directory_iteratorC2ERKNS0_4pathENS_17directory_optionsEPSt10error_code)
OPENS_FOLDERS(_ZNSt10filesystem7__cxx1128recursive_directory_iterator9incrementERSt10error_code)

// Files have no times, so an update would find that the target is new enough, and keep its old bytes.
#define COPIES(name)                                                                                                 \
  [[gnu::weak]] bool __real_##name(const char*, const char*, IfTargetExists, Word, Word, Word);                      \
  bool __wrap_##name(const char* from, const char* to, IfTargetExists choice, Word a, Word b, Word c) {              \
    if (choice.update && access(to, F_OK) == 0) {                                                                    \
      FailTask("copy_options::update_existing is not supported, since files have no times: use overwrite_existing"); \
    }                                                                                                                \
    return __real_##name(from, to, choice, a, b, c);                                                                 \
  }
COPIES(_ZNSt10filesystem12do_copy_fileEPKcS1_NS_26copy_options_existing_fileEP4statS4_RSt10error_code)

}  // extern "C"
}  // namespace tine::guest
