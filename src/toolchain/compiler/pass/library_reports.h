#pragma once

#include <llvm/IR/Function.h>
#include <llvm/IR/IRBuilder.h>

namespace tine {

// Adds a call of the runtime. That only notes the address, so the optimiser need assume nothing worse.
void Report(llvm::IRBuilder<>& builder, llvm::StringRef name, llvm::ArrayRef<llvm::Value*> arguments);

// These know functions by name, so call them before inlining.

// Makes the functions that fill a ctype facet's caches say which object they work on. Their stores are marked like
// the program's own, and the runtime must tell the two apart: see guest/claims.h.
void ReportLibraryUse(llvm::Function& function);

// Makes a vector or a string say that the buffer which it is about to free has moved to another: see guest/frees.cc.
void ReportMoves(llvm::Function& function);

}  // namespace tine
