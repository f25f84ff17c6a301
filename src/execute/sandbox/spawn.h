#pragma once

#include <sys/types.h>

#include <vector>

#include "base/fd.h"

namespace tine {

struct GivenFile {
  int number = 0;  // In the new process.
  const Fd& file;
};

// Starts the static program in `executable` as "tine-sandbox", with no environment and every signal blocked. Its cost
// does not grow with the node, whose page tables are not copied.
Result<pid_t> SpawnSandbox(ByteView executable, const std::vector<GivenFile>& files, bool own_session = false);

}  // namespace tine
