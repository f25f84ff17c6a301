// The errors that code must tell apart. Their wording may change from one release to the next; these numbers never do.
#pragma once

#include "base/error.h"

namespace tine {

// Only append. A node may be sent a code that it does not know: it then goes by the error's kind, and passes both on.
enum class ErrorCode : std::uint16_t {
  kNone = 0,
};

}  // namespace tine
