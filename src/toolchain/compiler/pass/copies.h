#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Makes a function that copies a block to a new one, and frees the old, say which bytes it copies: see
// guest/copied_bytes.h. A marked call of memcpy or memmove says so itself. Call it after inlining.
void ReportCopies(llvm::Function& function);

// If such a function leaves the copying to one that it calls, it is given a clone of that, which ReportCopies will
// treat as its own. Call it first, and before the ticks are planned.
void CloneCopiers(llvm::Module& module);

}  // namespace tine
