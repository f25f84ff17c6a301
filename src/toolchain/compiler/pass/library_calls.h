#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Sends every use of a function in abi/marked_functions.h, call or address, to the wrapper that marks what it fills.
void RedirectLibraryCalls(llvm::Module& module);

// Before inlining: a call of one of the C++ library's must stay a call, since its inline body would call prebuilt code.
void KeepLibraryCalls(llvm::Module& module);

}  // namespace tine
