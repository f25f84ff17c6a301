#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Makes a function that copies a block to a new one, and frees the old, say which bytes it copies: see
// guest/copied_bytes.h. A marked call of memcpy or memmove says so itself. Call it after inlining.
void ReportCopies(llvm::Function& function);

}  // namespace tine
