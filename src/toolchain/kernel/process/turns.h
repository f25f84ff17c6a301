// Each address space is a process of the host's. Only the one that has the turn runs, and the others wait.
#pragma once

#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {

// Returns when this process has the turn again. If it has no space any more, it ends instead.
void PassTurn(AddressSpace& to);

// Has that space's process call `errand`, and then give the turn back.
void RunInProcessOf(AddressSpace& space, void (*errand)());

// Starts a process for `space`, with a copy of this one's memory. It joins the main loop when it is first passed the
// turn.
void ForkHostProcess(AddressSpace& space);

}  // namespace tine::kernel
