// C++ file streams, gzFiles and DIRs are ordinary memory, so two tasks that use one conflict. The report names its
// file.
#pragma once

#include <cstdio>

#include "abi/layout.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// What both tasks used, and the remedy. Empty if the conflict is in no such object.
PrivateString ExplainStreamConflict(bool (*conflicts_in)(abi::Range));

// As any FILE is closed.
void ForgetMemoryStream(const std::FILE* file);

}  // namespace tine::guest
