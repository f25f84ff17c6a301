// What the runtime must know of a closure's captures, to tell who owns what: see guest/closures.h.
#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// These read code as clang wrote it, so call them before the optimiser.

// Makes the constructor of a kept closure show what its move left behind, and say which of its bytes own nothing: the
// move only copies them, and no destructor is given them.
void ReportClosure(llvm::Function& function);

// Makes code that gives a member's value away and resets the object, as `release()` does, say what it resets.
void ReportReleases(llvm::Function& function);

}  // namespace tine
