// Copies the command's code, a block at a time and just before it first runs, so that data is never taken for code.
// The stack holds the command's own return addresses, and no flag or byte below the stack is changed.
//
// A tick is a direct jump that is taken to an address no higher than its own, or any indirect jump.
#pragma once

#include "toolchain/kernel/core/layout.h"

namespace tine::kernel {

// Writes the code for `pc` at the end of the cache, and returns where it starts. What cannot be run there becomes an
// exit to the kernel.
Address TranslateBlock(Address pc);
// For a debugger: the same for one instruction, even at a trap. It then leaves the cache, and nothing else leads to it.
Address TranslateLoneInstruction(Address pc);

}  // namespace tine::kernel
