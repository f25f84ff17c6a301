// Where the clock starts, which follows only from the test's seed and, for the step `after`, from the step `before`.
#pragma once

namespace tine::kernel {

// Before any inode is made.
void StartClock();
// As a step ends by itself.
void PassClockOn();

}  // namespace tine::kernel
