#include "toolchain/guest/linux/missed_files.h"

#include <fcntl.h>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

constexpr std::size_t kMostLookedFor = 1024;
constinit Lazy<PrivateSet<PrivateString>> looked_for;

bool IsListed() { return ThisTest().role != abi::Test::Role::kNone; }

}  // namespace

void NoteUnread(std::string_view path) {
  if (IsListed()) Warn(path, abi::Warn::Kind::kUnread);
}

void NoteKept(std::string_view name) {
  if (IsListed()) Warn(name, abi::Warn::Kind::kKept);
}

void NoteLookedFor(std::string_view path) {
  if (task.is_root() && IsListed() && looked_for->size() < kMostLookedFor) looked_for->emplace(path);
}

void ReportLookedFor() {
  if (!looked_for.made()) return;
  for (const PrivateString& path : *looked_for) {
    if (!Find(AT_FDCWD, path.c_str()).exists()) NoteUnread(path);
  }
}

}  // namespace tine::guest
