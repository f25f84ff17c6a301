#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Sends every use of a function in abi/marked_functions.h, call or address, to the wrapper that marks what it fills.
void RedirectLibraryCalls(llvm::Module& module);

}  // namespace tine
