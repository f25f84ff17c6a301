// Decides, for a model that the compiler has cut into chunks, which of them may sleep. See abi/skipping.h.
#pragma once

namespace tine::guest {

// After memory has changed in some way that the program's code does not show, as at a join. A child starts with this
// too, so that it makes, and marks, every store that the ordinary build would.
void WakeAllLogic();

}  // namespace tine::guest
