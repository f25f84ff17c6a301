#pragma once

#include <sys/stat.h>

#include "base/fd.h"

namespace tine {

// What a file really takes, without its holes.
inline std::uint64_t AllocatedBytes(const Fd& file) {
  struct stat status{};
  fstat(file.get(), &status);
  return status.st_blocks * S_BLKSIZE;
}

}  // namespace tine
