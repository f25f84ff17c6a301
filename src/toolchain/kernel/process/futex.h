#pragma once

#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

// As a thread of this space ends: marks the robust mutexes that it holds, and wakes whoever joins it.
void ReleaseFutexes(Thread& thread);

}  // namespace tine::kernel
