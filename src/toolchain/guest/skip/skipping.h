// Decides, for a model that the compiler has cut into chunks, which of them may sleep. See abi/skipping.h.
#pragma once

namespace tine::guest {

// After memory has changed in some way that the program's code does not show, as at a join. Both sides of a fork go on
// from this too, so that each makes, and marks, every store that the ordinary build would.
void WakeAllLogic();

// A joined child has destroyed some model, which may have been this task's.
void AdoptEndOfModel();

}  // namespace tine::guest
