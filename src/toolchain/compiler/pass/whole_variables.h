#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// The optimiser turns a static integer that only ever has two values into a flag of one byte, splits a static struct or
// array into its members, and replaces a static pointer by the block that it points to, all under the variable's name.
// `tine peek` and conflict reports would take those for the variable. This forbids it. Call it before the optimiser,
// and only if HideUnreadVariables will follow.
void KeepVariablesWhole(llvm::Module& module);

// If nothing reads a static variable, the optimiser removes its stores, but for the sake of leak checkers may leave
// some of them, and the variable. This takes away its name and its location, so that no debugger shows a value that the
// program has replaced. Call it after the optimiser, and before marks make every address escape.
void HideUnreadVariables(llvm::Module& module);

}  // namespace tine
