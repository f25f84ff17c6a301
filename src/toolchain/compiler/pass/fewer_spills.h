#pragma once

#include <llvm/Analysis/AliasAnalysis.h>
#include <llvm/IR/Function.h>

namespace tine {

// The optimiser holds a signal's value in a variable from its first use to its last. A simulator has hundreds at once,
// so they are copied to the stack and back, though each has a place in its module. This stores a new value there as
// soon as the old one is no longer needed, and loads it again for a distant use. See journal/faster-models.md.
//
// After optimisation, for a function that has an EvaluatedModuleOf. It makes the same stores, so marks are unchanged.
void KeepSignalsInModule(llvm::Function& function, llvm::AAResults& aliases);

}  // namespace tine
