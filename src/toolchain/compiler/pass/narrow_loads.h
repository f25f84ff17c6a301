#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// The code generator loads four bytes in place of one or two, if they are aligned. A simulator has usually just stored
// the neighbouring signal, and the load then waits until that store has reached the cache. This keeps each load as
// narrow as it was written. See journal/overhead.md.
void KeepLoadsNarrow(llvm::Function& function);

}  // namespace tine
