// The node finds a conflict, and knows only addresses and symbols. The runtime knows what lies there.
#pragma once

#include "toolchain/guest/task.h"

namespace tine::guest {

// After a join of that fork has reported a conflict. The reports of the children before it were never read, so the heap
// must not be used.
[[noreturn]] void EndInConflict(const Fork& fork, Address lowest);

}  // namespace tine::guest
