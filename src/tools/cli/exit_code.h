#pragma once

#include "base/error.h"

namespace tine {

enum class ExitCode : std::uint8_t { kOk = 0, kFailed = 1, kBadUsage = 2, kConflict = 3, kAborted = 4 };

// What the user gave us is bad usage. A fault in the world is never taken for the program's own failure.
inline ExitCode ExitCodeFor(const Error& error) {
  return error.kind == ErrorKind::kBadInput || error.kind == ErrorKind::kNotFound ? ExitCode::kBadUsage
                                                                                  : ExitCode::kAborted;
}

}  // namespace tine
