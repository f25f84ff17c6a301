// Each address space is a process of the host's. Whichever has the turn runs this loop, and the others wait.
#pragma once

#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {

[[noreturn]] void RunMainLoop();

// Starts a process for `space`, with a copy of this one's memory. It joins the loop when it is first given the turn.
void ForkHostProcess(AddressSpace& space);

}  // namespace tine::kernel
