#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// The optimiser turns a static integer that only ever has two values into a flag of one byte, under the same name.
// Without debug information nobody could tell, and `tine peek` would show the flag. This forbids it. Call it first.
void KeepVariablesWhole(llvm::Module& module);

}  // namespace tine
