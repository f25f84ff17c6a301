#include "tools/signals/fst_files.h"

#include <sys/mman.h>

#include <string_view>
#include <utility>

namespace {

thread_local bool has_failed = false;

}  // namespace

bool tine::TakeFstFailure() { return std::exchange(has_failed, false); }

FILE* TineFstScratch() { return fdopen(memfd_create("fst", MFD_CLOEXEC), "w+b"); }

FILE* TineFstOpen(const char* path, const char* mode) {
  return std::string_view(path).ends_with(".fst") || mode[0] == 'r' ? fopen(path, mode) : TineFstScratch();
}

int TineFstClose(FILE* file) {
  has_failed |= ferror(file) != 0;
  const int closed = fclose(file);
  has_failed |= closed != 0;
  return closed;
}
