// What an exception must destroy on its way out, such as a temporary string. Clang shares that code among a function's
// statements, which would tie them all together. So each call carries its own while the function is cut up.
#pragma once

#include "toolchain/compiler/skip/helpers.h"

namespace tine::skip {

bool CanDetachCleanups(llvm::Function& function);

// Makes each invoke a call. One that may throw gets as further operands a function that cleans up, and its arguments.
// The old code for that is left unreachable.
void DetachCleanups(llvm::Function& function, Helpers& helpers);

// Makes those invokes again, in whichever function they have come to be.
void RestoreCleanups(llvm::Function& function);

}  // namespace tine::skip
