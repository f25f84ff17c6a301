// What <filesystem> needs beyond system calls.
#include <fcntl.h>

#include <cstdint>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/linux/working_folder.h"
#include "toolchain/guest/wrap.h"

namespace tine::guest {
namespace {

using Word = std::uintptr_t;

constexpr std::uint16_t kOverwriteExisting = 2;  // Of std::filesystem::copy_options.

struct IfTargetExists {
  bool skip, update, overwrite;
};

// Returns whether it has taken the target away.
bool BeforeCopying(const char* from, const char* to, IfTargetExists choice) {
  const File source = Find(AT_FDCWD, from), target = Find(AT_FDCWD, to);
  if (!source.exists()) NoteSeenFree(source);
  if (source.exists() && !(choice.skip && target.exists())) CheckSizeIsKnown(source);
  // To copy /in/NAME to /out/NAME is to ask for an output, though the input shows there already.
  if (target.kind == FileKind::kInput && !target.is_read_only() && source.is_read_only() &&
      InputNameAt(source.path) == InputNameAt(target.path)) {
    RemoveName(target.path);
    return true;
  }
  // Writing gives a file no time, so an update would find that the target is new enough, and keep its old bytes.
  if (choice.update && target.exists()) {
    FailTask("copy_options::update_existing is not supported, since files have no times: use overwrite_existing");
  }
  return false;
}

}  // namespace

#define COPIES(name)                                                                                            \
  WRAP_IF_LINKED(bool, name, const char* from, const char* to, IfTargetExists choice, Word a, Word b, Word c) { \
    if (BeforeCopying(from, to, choice)) b = 0; /* What the caller knew of the target. */                       \
    const WithoutSizes scope;                   /* That of the target is of no use. */                          \
    const BlindLooks blind(choice.overwrite);                                                                   \
    return __real_##name(from, to, choice, a, b, c);                                                            \
  }
COPIES(_ZNSt10filesystem12do_copy_fileEPKcS1_NS_26copy_options_existing_fileEP4statS4_RSt10error_code)

// `copy` looks at its target by itself. A path begins with a pointer to its text.
#define COPIES_TREE(name)                                                                           \
  WRAP_IF_LINKED(void, name, const char* const* from, Word to, std::uint16_t options, Word error) { \
    const BlindLooks blind((options & kOverwriteExisting) != 0 && Find(AT_FDCWD, *from).exists());  \
    __real_##name(from, to, options, error);                                                        \
  }
COPIES_TREE(_ZNSt10filesystem4copyERKNS_7__cxx114pathES3_NS_12copy_optionsE)
COPIES_TREE(_ZNSt10filesystem4copyERKNS_7__cxx114pathES3_NS_12copy_optionsERSt10error_code)

// `exists` and its like call these, which give only a file's type and permissions.
#define GIVES_NO_SIZE(name)                           \
  WRAP_IF_LINKED(Word, name, Word path, Word error) { \
    const WithoutSizes scope;                         \
    return __real_##name(path, error);                \
  }
GIVES_NO_SIZE(_ZNSt10filesystem6statusERKNS_7__cxx114pathE)
GIVES_NO_SIZE(_ZNSt10filesystem6statusERKNS_7__cxx114pathERSt10error_code)
GIVES_NO_SIZE(_ZNSt10filesystem14symlink_statusERKNS_7__cxx114pathE)
GIVES_NO_SIZE(_ZNSt10filesystem14symlink_statusERKNS_7__cxx114pathERSt10error_code)

}  // namespace tine::guest
