#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// These know functions by name, so call them before inlining.

// Makes the inline functions of the C++ library's streams say which object they work on. Their stores are marked like
// the program's own, and the runtime must tell the two apart: see guest/claims.h.
void ReportLibraryUse(llvm::Function& function);

}  // namespace tine
